package org.seqshard.formats.sheet;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.seqshard.formats.text.Refusal;

/**
 * Which columns of a motif list hold the letters and the names. Headers alone mislead: a guide's
 * name is often under "sgRNA", and a factor's under "motif". So the cells are looked at too.
 *
 * @param name -1 if there is none
 */
record MotifColumns(int letters, int name) {
  static final Pattern LETTERS = Pattern.compile("(?i)[ACGTURYSWKMBDHVN]++");
  static final Pattern PLAIN = Pattern.compile("(?i)[ACGTUN]++");
  static final Pattern BASES = Pattern.compile("(?i)[ACGTUN]{4,}+");

  private static final Predicate<String> MOTIF = named("motif");
  private static final Predicate<String> PAM = named("(.*[ _.-])?pam[ _.-]?(seq(uence)?)?");
  private static final Predicate<String> OF_LETTERS =
      named(
          "motif|(.*[ _.-])?seq(uence)?|(s?g|cr|s[hi])?[rd]na|guide|(proto)?spacer|primer|probe|oligo"
              + "|barcode|pattern|consensus");

  private static final Predicate<String> OF_GENES =
      named("(.*[ _.-])?(gene|symbol|factor|tf|protein)([ _.-]?(name|symbol|id))?");
  private static final Predicate<String> OF_LABELS =
      named("(.*[ _.-]|sample)?(name|id|label|sample)s?");
  private static final int LONGEST_GENE_OF_LETTERS = 8;
  private static final int LONGEST_WORD = 12;

  /** Most telling first. */
  private static final List<Predicate<String>> OF_NAMES =
      Stream.of(
              "name", "id", "(motif|guide|s?grna|primer|probe|oligo|seq(uence)?)[ _.-]?(id|name)?")
          .map(MotifColumns::named)
          .toList();

  private static Predicate<String> named(String pattern) {
    return Pattern.compile(pattern, Pattern.CASE_INSENSITIVE).asMatchPredicate();
  }

  /** Whether a cell could be a motif, though not as a header's word for one, such as gRNA. */
  static boolean mayBeMotif(String cell) {
    return cell.length() > 2 && LETTERS.matcher(cell).matches() && !OF_LETTERS.test(cell);
  }

  static boolean namesLetters(String title) {
    return OF_LETTERS.test(title);
  }

  static boolean namesNames(String title) {
    return OF_LABELS.test(title) || OF_GENES.test(title);
  }

  /** Words such as "human" have IUPAC letters, but degenerate motifs are written in capitals. */
  static boolean isNoWord(String letters) {
    return PLAIN.matcher(letters).matches()
        || letters.equals(letters.toUpperCase(Locale.ROOT))
        || letters.length() > LONGEST_WORD;
  }

  /** Empty if the first row is no header. */
  static Optional<MotifColumns> of(List<String> header, List<List<String>> rows) {
    List<Integer> named = columns(header, column -> OF_LETTERS.test(header.get(column)));
    if (named.isEmpty() || header.stream().anyMatch(BASES.asMatchPredicate())) {
      return Optional.empty();
    }
    named = preferring(named, column -> mostHold(rows, column, MotifColumns::looksLikeLetters));
    named = preferring(named, column -> !PAM.test(header.get(column)));
    int letters = preferring(named, column -> MOTIF.test(header.get(column))).getFirst();
    int name =
        OF_NAMES.stream()
            .flatMap(names -> columns(header, column -> names.test(header.get(column))).stream())
            .filter(column -> column != letters)
            .findFirst()
            .orElse(-1);
    var chosen = new MotifColumns(letters, name);
    for (int other = 0; other < header.size(); other++) {
      if (chosen.isRival(other, header, rows)) {
        throw new Refusal(
            ("columns %s and %s both hold letters. Keep the one to search, or call it motif and"
                    + " give the list a column called name.")
                .formatted(Refusal.quote(header.get(letters)), Refusal.quote(header.get(other))));
      }
    }
    return Optional.of(chosen);
  }

  private boolean isRival(int other, List<String> header, List<List<String>> rows) {
    String own = header.get(letters);
    String title = header.get(other);
    if (PAM.test(title)
        || rows.stream().allMatch(row -> cell(row, other).equalsIgnoreCase(cell(row, letters)))) {
      return false;
    }
    if (MOTIF.test(own)
        && !MOTIF.test(title)
        && name >= 0
        && header.get(name).equalsIgnoreCase("name")) {
      return false;
    }
    if (OF_LETTERS.test(title)) {
      return mostHold(rows, other, MotifColumns::looksLikeLetters);
    }
    return other != name
        && !holdsGenes(other, title, rows)
        && mostHold(rows, other, cell -> cell.length() > 3 && mayBeMotif(cell) && isNoWord(cell));
  }

  /** KRAS and many other genes are spelled with IUPAC letters. */
  private boolean holdsGenes(int other, String title, List<List<String>> rows) {
    return OF_GENES.test(title)
        || longest(rows, other) <= Math.min(LONGEST_GENE_OF_LETTERS, longest(rows, letters) / 2);
  }

  private static int longest(List<List<String>> rows, int column) {
    return rows.stream()
        .map(row -> cell(row, column))
        .filter(LETTERS.asMatchPredicate())
        .mapToInt(String::length)
        .max()
        .orElse(0);
  }

  /** A slip of a finger must not pass a column over for another. */
  private static boolean looksLikeLetters(String cell) {
    long bases = cell.chars().filter(c -> "ACGTUacgtu".indexOf(c) >= 0).count();
    return LETTERS.matcher(cell).matches()
        || (cell.length() > 5 && cell.length() - bases <= 2 && !cell.contains("_"));
  }

  private static boolean mostHold(List<List<String>> rows, int column, Predicate<String> test) {
    List<String> filled =
        rows.stream().map(row -> cell(row, column)).filter(cell -> !cell.isEmpty()).toList();
    return !filled.isEmpty() && 2 * filled.stream().filter(test).count() >= filled.size();
  }

  private static List<Integer> columns(List<String> header, IntPredicate test) {
    return IntStream.range(0, header.size()).filter(test).boxed().toList();
  }

  private static List<Integer> preferring(List<Integer> columns, Predicate<Integer> good) {
    return columns.stream().anyMatch(good) ? columns.stream().filter(good).toList() : columns;
  }

  static String cell(List<String> cells, int column) {
    return column >= 0 && column < cells.size() ? cells.get(column) : "";
  }
}
