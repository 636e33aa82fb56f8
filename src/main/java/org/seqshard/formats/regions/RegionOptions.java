package org.seqshard.formats.regions;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Strand;
import org.seqshard.common.Suggestion;
import org.seqshard.formats.text.Refusal;

/**
 * How to read a region file.
 *
 * @param format null to tell it from the content
 * @param aliases from a contig's name in the file to its name in the sample
 * @param allowances what to do with rows that would otherwise be refused
 * @param type the one feature type to keep; null for all
 * @param promoters if set, each gene is replaced by its promoter
 * @param column the genotype column of a VCF, or {@link #ALL_SITES}; null to tell it from the file
 */
public record RegionOptions(
    @Nullable RegionFormat format,
    Map<String, String> aliases,
    Set<Allowance> allowances,
    @Nullable String type,
    @Nullable Promoters promoters,
    @Nullable String column) {

  public static final String ALL_SITES = "none";

  public static final RegionOptions DEFAULT =
      new RegionOptions(null, Map.of(), Set.of(), null, null, null);

  private static final List<String> NAMES =
      List.of(
          "format",
          "alias",
          "aliases",
          "absent",
          "unstranded",
          "overhang",
          "type",
          "promoters",
          "column");

  /** An option that is {@code refuse} unless it is set to its one other value. */
  public enum Allowance {
    SKIP_ABSENT("absent", "skip"),
    SKIP_UNSTRANDED("unstranded", "skip"),
    CLIP_OVERHANG("overhang", "clip");

    private final String option;
    private final String value;

    Allowance(String option, String value) {
      this.option = option;
      this.value = value;
    }

    private static Allowance named(String option) {
      return Stream.of(values()).filter(a -> a.option.equals(option)).findAny().orElseThrow();
    }

    private String spelling() {
      return option + "=" + value;
    }
  }

  /** The bases either side of a gene's first base, in the gene's direction. */
  public record Promoters(long upstream, long downstream) {
    public static final Promoters USUAL = new Promoters(2000, 200);

    /** May lie past either end of the contig. */
    Row of(Row gene) {
      boolean plus = gene.strand() == Strand.PLUS;
      long head = plus ? gene.start() : gene.end();
      return new Row(
          gene.chrom(),
          head - (plus ? upstream : downstream),
          head + (plus ? downstream : upstream),
          gene.strand(),
          gene.name(),
          gene.score(),
          "promoter",
          gene.attributes());
    }
  }

  /** Reads what {@link #encode} wrote. */
  public static RegionOptions decode(String encoded) {
    try {
      return DEFAULT.with(
          Splitter.on('&')
              .omitEmptyStrings()
              .splitToStream(encoded)
              .map(option -> URLDecoder.decode(option, UTF_8))
              .toList());
    } catch (Refusal | IllegalArgumentException bad) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, "Bad track options: " + bad.getMessage());
    }
  }

  /** The options in a form that is safe in a URL's query or a header; empty for the defaults. */
  public String encode() {
    var options = new StringJoiner("&");
    if (format != null) {
      options.add("format=" + format.spelling());
    }
    allowances.forEach(allowance -> options.add(allowance.spelling()));
    if (column != null) {
      options.add("column=" + URLEncoder.encode(column, UTF_8));
    }
    if (type != null) {
      options.add("type=" + URLEncoder.encode(type, UTF_8));
    }
    if (promoters != null) {
      options.add("promoters=" + promoters.upstream + ":" + promoters.downstream);
    }
    aliases.forEach(
        (from, to) -> options.add("alias=" + URLEncoder.encode(from + "\t" + to, UTF_8)));
    return options.toString();
  }

  /** These options, changed by others that are each written {@code name=value}. */
  public RegionOptions with(List<String> options) {
    RegionFormat newFormat = format;
    Map<String, String> newAliases = new TreeMap<>(aliases);
    Set<Allowance> newAllowances = new TreeSet<>(allowances);
    String newColumn = column;
    Map<String, String> given = new HashMap<>();
    String newType = type;
    Promoters newPromoters = promoters;
    for (String option : options) {
      String[] sides = option.split("=", 2);
      String value = sides.length > 1 ? sides[1] : "";
      if (!sides[0].equals("alias")) {
        requireOnce(given, sides[0], option);
      }
      switch (sides[0]) {
        case "format" ->
            newFormat =
                RegionFormat.spelled(value)
                    .orElseThrow(() -> bad(option, String.join(", ", RegionFormat.spellings())));
        case "alias" -> {
          String[] names = value.split(value.contains("\t") ? "\t" : "=", 2);
          require(names.length == 2, option, "alias=NAME_IN_FILE=NAME_IN_FASTA");
          requireOnce(given, "alias " + names[0], "alias=" + names[0] + "=" + names[1]);
          newAliases.put(names[0], names[1]);
        }
        case "absent", "unstranded", "overhang" -> {
          Allowance allowance = Allowance.named(sides[0]);
          if (value.equals("refuse")) {
            newAllowances.remove(allowance);
          } else {
            require(
                value.equals(allowance.value),
                option,
                allowance.spelling() + " or " + sides[0] + "=refuse");
            newAllowances.add(allowance);
          }
        }
        case "column" -> {
          require(!value.isEmpty(), option, "a genotype column's name, or column=none");
          newColumn = value;
        }
        case "type" -> {
          require(!value.isEmpty(), option, "a feature type, such as type=gene");
          newType = value;
        }
        case "promoters" -> newPromoters = promoters(option, value);
        default ->
            throw new Refusal(
                "%s is not a track option.%s"
                    .formatted(Refusal.quote(sides[0]), Suggestion.didYouMean(sides[0], NAMES)));
      }
    }
    return new RegionOptions(
        newFormat,
        Collections.unmodifiableMap(newAliases),
        Collections.unmodifiableSet(newAllowances),
        newType,
        newPromoters,
        newColumn);
  }

  private static void requireOnce(Map<String, String> given, String key, String option) {
    String earlier = given.put(key, option);
    if (earlier != null && !earlier.equals(option)) {
      throw new Refusal(
          "options %s and %s contradict each other. Keep one."
              .formatted(Refusal.quote(earlier), Refusal.quote(option)));
    }
  }

  private static Promoters promoters(String option, String value) {
    if (value.isEmpty()) {
      return Promoters.USUAL;
    }
    require(value.matches("\\d{1,12}:\\d{1,12}"), option, "promoters=UPSTREAM:DOWNSTREAM");
    String[] bases = value.split(":", 2);
    return new Promoters(Long.parseLong(bases[0]), Long.parseLong(bases[1]));
  }

  private static void require(boolean holds, String option, String expected) {
    if (!holds) {
      throw bad(option, expected);
    }
  }

  private static Refusal bad(String option, String expected) {
    return new Refusal("option %s should be %s.".formatted(Refusal.quote(option), expected));
  }
}
