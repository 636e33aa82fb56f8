package org.seqshard.formats.regions;

import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.seqshard.common.Suggestion;
import org.seqshard.formats.text.Refusal;

/** Which rows of one file a track takes, by their types. */
final class RowChoice {
  private static final int MOST_SUGGESTED_TYPES = 100;

  /** Ensembl's GFF3 tells apart what its GTF calls genes. */
  private static final Pattern GENE = Pattern.compile("(.*_)?gene");

  private static final Pattern PIECE = Pattern.compile("(?i)CDS|exon|intron|.*UTR|.*_codon");

  private final RegionOptions options;
  private final Set<String> otherTypes = new TreeSet<>();
  private final SeenNames transcripts = new SeenNames();
  private boolean hasWanted;
  private boolean leftSome;

  RowChoice(RegionOptions options) {
    this.options = options;
  }

  boolean matches(Row row, RegionFormat format) {
    if (options.type() != null) {
      return options.type().equals(row.type());
    }
    return options.promoters() == null
        || !RegionReader.isGff(format)
        || (row.type() != null && GENE.matcher(row.type()).matches());
  }

  /** The file has the type, though perhaps only in another sample's calls. */
  void noteWanted() {
    hasWanted = true;
  }

  /** Is asked once about each row. */
  boolean takes(Row row, RegionFormat format) {
    if (!matches(row, format)) {
      leftSome = true;
      if (row.type() != null && otherTypes.size() < MOST_SUGGESTED_TYPES) {
        otherTypes.add(row.type());
      }
      return false;
    }
    if (options.promoters() != null && row.type() != null && PIECE.matcher(row.type()).matches()) {
      refuseSecondPiece(row);
    }
    return true;
  }

  /** A bacterial CDS starts its gene, but the later pieces of a spliced one have no promoter. */
  private void refuseSecondPiece(Row row) {
    String transcript =
        Stream.of("transcript_id", "Parent", "ID")
            .map(row.attributes()::get)
            .filter(id -> id != null && Fields.optional(id) != null)
            .findFirst()
            .orElse(null);
    if (transcript != null && !transcripts.add(row.chrom() + "\t" + transcript)) {
      throw new Refusal(
          ("%s has several rows of type %s, and each would get a promoter. Use the type of whole"
                  + " genes or transcripts, such as type=transcript or type=mRNA.")
              .formatted(Refusal.quote(transcript), row.type()));
    }
  }

  void requireSome() {
    if (hasWanted || !leftSome) {
      return;
    }
    if (options.type() == null) {
      throw new Refusal(
          ("no row has type \"gene\", from which promoters are made; the file has %s. The option"
                  + " type may name another whose rows are whole genes or transcripts.")
              .formatted(otherTypes.stream().limit(10).map(Refusal::quote).toList()));
    }
    String type = Objects.requireNonNull(options.type());
    throw new Refusal(
        "no row has type %s.%s"
            .formatted(Refusal.quote(type), Suggestion.didYouMean(type, otherTypes)));
  }
}
