package org.seqshard.formats.regions;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Suggestion;
import org.seqshard.formats.text.Refusal;

/** Finds a sample's own calls among the genotype columns of a VCF file. */
final class Genotypes {
  private static final Splitter COLONS = Splitter.on(':');
  private static final Splitter ALLELES = Splitter.onPattern("[/|]").omitEmptyStrings();
  private static final int FIRST_SAMPLE = 9;
  private static final int MOST_NAMES_SHOWN = 5;
  private static final String ADVICE =
      " Give the track the option column=NAME, or column=none for all sites.";

  private final @Nullable String wanted;
  private final String sample;
  private @Nullable String header;
  private long columns;

  /** The sample's place among the genotype columns, or -1 for all sites. */
  private int place = -1;

  Genotypes(@Nullable String wanted, String sample) {
    this.wanted = wanted;
    this.sample = sample;
  }

  void noteHeader(String line) {
    if (header != null && !header.equals(line)) {
      throw new Refusal("a second header names other columns. Merge VCF files with bcftools.");
    }
    header = line;
    Iterable<String> names = Iterables.skip(Cells.TABS.split(line.stripTrailing()), FIRST_SAMPLE);
    columns = Iterables.size(names);
    if (RegionOptions.ALL_SITES.equals(wanted) || (wanted == null && columns == 0)) {
      return;
    }
    String name = wanted == null ? sample : wanted;
    place = wanted == null && columns == 1 ? 0 : Iterables.indexOf(names, name::equals);
    if (place < 0) {
      List<String> some = ImmutableList.copyOf(Iterables.limit(names, MOST_NAMES_SHOWN));
      throw new Refusal(
          "none of the file's %d genotype columns %s is named %s.%s"
                  .formatted(
                      columns,
                      some.stream().map(Refusal::quote).toList(),
                      Refusal.quote(name),
                      Suggestion.didYouMean(name, some))
              + ADVICE);
    }
    if (Iterables.frequency(names, name) > 1) {
      throw new Refusal(
          "several genotype columns are named %s. Rename or delete all but one."
              .formatted(Refusal.quote(name)));
    }
  }

  /**
   * The sample's cell of a record; null if all sites are loaded.
   *
   * @param cells all the record's genotype columns, unsplit
   */
  @Nullable String cellOf(String cells) {
    if (place < 0) {
      if (!RegionOptions.ALL_SITES.equals(wanted) && (wanted != null || !cells.isEmpty())) {
        throw new Refusal("no #CHROM line names the genotype columns." + ADVICE);
      }
      return null;
    }
    long found = cells.isEmpty() ? 0 : 1 + cells.chars().filter(c -> c == '\t').count();
    if (found != columns) {
      throw new Refusal(
          "the record has %d genotype columns, but the header has %d.".formatted(found, columns));
    }
    return Iterables.get(Cells.TABS.split(cells), place);
  }

  /** A cell's value of one FORMAT key; null if the record has no such key. */
  static @Nullable String field(String keys, String cell, String key) {
    int field = Iterables.indexOf(COLONS.split(keys), key::equals);
    return field < 0 ? null : Iterables.get(COLONS.split(cell), field, ".");
  }

  static String call(String keys, String cell) {
    String call = field(keys, cell, "GT");
    if (call == null) {
      throw new Refusal(
          "the record has no GT, so it does not say who has the variant. For all sites, give the"
              + " track the option column=none.");
    }
    return call;
  }

  /** The ALT alleles in a call, from 0. */
  static BitSet carried(String call, int alleles) {
    var carried = new BitSet();
    for (String allele : ALLELES.split(call)) {
      long number = allele.equals(".") ? 0 : Fields.position("GT", allele);
      if (number > alleles) {
        throw new Refusal("GT %s names an allele that ALT lacks.".formatted(Refusal.quote(call)));
      }
      if (number > 0) {
        carried.set((int) number - 1);
      }
    }
    return carried;
  }
}
