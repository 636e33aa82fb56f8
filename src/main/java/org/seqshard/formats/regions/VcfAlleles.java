package org.seqshard.formats.regions;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.seqshard.formats.text.Refusal;

/** The types of a VCF record's ALT alleles. */
final class VcfAlleles {
  static final String BLOCK = "REF_BLOCK";
  static final String MIXED = "MIXED";

  private static final Pattern LETTERS = Pattern.compile("(?i)[ACGTURYSWKMBDHVNX]++");
  private static final Pattern INSERTED_CONTIG = Pattern.compile("(?i)[ACGTN]*+<[^<>]++>[ACGTN]*+");

  private VcfAlleles() {}

  /** DUP for {@code <DUP:TANDEM>}; empty for an allele that is no symbol. */
  static String symbol(String allele) {
    return allele.startsWith("<") && allele.endsWith(">")
        ? allele.substring(1, allele.length() - 1).split(":", 2)[0]
        : "";
  }

  static String type(String ref, String allele) {
    if (allele.equals("<*>") || allele.equals("<NON_REF>") || allele.equals(".")) {
      return BLOCK;
    } else if (allele.startsWith("<") && allele.endsWith(">")) {
      return symbol(allele);
    } else if (allele.equals("*")) {
      return "OVERLAP";
    } else if (allele.contains("[") || allele.contains("]") || allele.contains(".")) {
      return "BND";
    } else if (allele.equals("-") || INSERTED_CONTIG.matcher(allele).matches()) {
      // MAF and ANNOVAR write a dash for a deletion of all of REF.
      return "INDEL";
    } else if (!LETTERS.matcher(allele).matches()) {
      throw new Refusal(
          "ALT %s is neither bases, nor a symbol such as <DEL>, nor a breakend."
              .formatted(Refusal.quote(allele)));
    } else if (allele.length() != ref.length()) {
      return "INDEL";
    }
    return ref.length() == 1 ? "SNV" : "MNV";
  }

  /** The type of several alleles together. */
  static String type(Collection<String> types) {
    Set<String> distinct = new LinkedHashSet<>(types);
    if (distinct.size() > 1) {
      distinct.remove(BLOCK);
    }
    return distinct.size() == 1 ? distinct.iterator().next() : MIXED;
  }
}
