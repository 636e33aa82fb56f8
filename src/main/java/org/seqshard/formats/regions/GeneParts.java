package org.seqshard.formats.regions;

import com.google.common.primitives.Ints;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.common.WorkMemory;
import org.seqshard.formats.text.Refusal;

/**
 * Passes on each gene's first part, which alone has a promoter. In GFF3 the rows of one ID on one
 * contig are one feature, and the part that starts it may come last. So genes wait here.
 */
final class GeneParts {
  private static final long MOST_WAITING_BYTES = 16 << 20;

  /** What tells genes apart beside their IDs, each by the attributes that may give it. */
  private static final List<List<String>> LABELS =
      List.of(List.of("Name", "gene_name", "gene"), List.of("locus_tag"), List.of("gene_id"));

  /**
   * One row of a gene.
   *
   * @param length that of its contig
   * @param wraps whether its promoter goes over the origin
   */
  record Part(Row row, long length, boolean wraps, long line) {}

  private record Gene(
      Part first, Map<String, String> labels, long start, long end, int parts, boolean numbered) {}

  /** A row with more labels may show that two with fewer are of one gene, so it comes first. */
  private static final Comparator<Part> MOST_LABELS_FIRST =
      Comparator.<Part>comparingInt(part -> -labels(part.row).size())
          .thenComparing(part -> labels(part.row).toString())
          .thenComparingLong(part -> part.row.start())
          .thenComparingLong(part -> part.row.end());

  private final PartsById arrived = new PartsById(MOST_LABELS_FIRST, this::take);
  private final SequencedMap<String, Gene> waiting = new LinkedHashMap<>();

  /** Finds a waiting gene that is not the first of its ID by any one of its labels. */
  private final Map<String, String> keysByLabel = new HashMap<>();

  private final SeenNames seen = new SeenNames();
  private final String fileName;
  private final Predicate<String> isCircular;
  private final Consumer<Part> out;
  private final WorkMemory.Peak memory = new WorkMemory.Peak();
  private long waitingBytes;

  GeneParts(String fileName, Predicate<String> isCircular, Consumer<Part> out) {
    this.fileName = fileName;
    this.isCircular = isCircular;
    this.out = out;
  }

  void add(Part part) {
    arrived.add(keyOfId(part), part);
  }

  private static String keyOfId(Part part) {
    String id = identity(part.row.attributes());
    return id == null ? "line " + part.line : part.row.chrom() + "\t" + id;
  }

  private void take(Part part) {
    try {
      file(part);
    } catch (Refusal refusal) {
      throw refusal.at(fileName, part.line);
    }
  }

  private void file(Part part) {
    Row row = part.row;
    String id = identity(row.attributes());
    String key = keyOfId(part);
    if (differingLabel(waiting.get(key), row) != null) {
      key =
          labelKeys(row, labels(row))
              .map(keysByLabel::get)
              .filter(other -> other != null && differingLabel(waiting.get(other), row) == null)
              .findFirst()
              .orElse(key);
    }
    Gene gene = waiting.get(key);
    for (String label = differingLabel(gene, row);
        label != null;
        label = differingLabel(gene, row)) {
      key += "\t" + label;
      gene = waiting.get(key);
    }
    if (gene != null) {
      waitingBytes -= gene.first.row.bytes();
      gene = joined(gene, part);
    } else if (id == null || seen.add(key)) {
      gene = new Gene(part, labels(row), row.start(), row.end(), 1, number(row) != null);
    } else {
      throw new Refusal(
          "%s has another row more than 16 MiB of genes earlier. Sort the file by position."
              .formatted(Refusal.quote(id)));
    }
    waiting.put(key, gene);
    if (!key.equals(keyOfId(part))) {
      String own = key;
      labelKeys(row, gene.labels).forEach(label -> keysByLabel.putIfAbsent(label, own));
    }
    waitingBytes += gene.first.row.bytes();
    memory.reach(waitingBytes);
    while (waitingBytes > MOST_WAITING_BYTES) {
      passOn();
    }
  }

  void finish() {
    arrived.finish();
    while (!waiting.isEmpty()) {
      passOn();
    }
  }

  /** A GTF's ids name copies too, so they tell only where the rows say that they are parts. */
  private static @Nullable String identity(Map<String, String> attributes) {
    return firstOf(
        attributes,
        Stream.of("ID", "transcript_id", "gene_id").limit(attributes.containsKey("part") ? 3 : 1));
  }

  /** Annotations that were joined use each other's IDs, for genes with other names or tags. */
  private static @Nullable String differingLabel(@Nullable Gene gene, Row row) {
    if (gene != null && !isFurtherPart(gene, row)) {
      for (var label : labels(row).entrySet()) {
        if (!gene.labels.getOrDefault(label.getKey(), label.getValue()).equals(label.getValue())) {
          return label.toString();
        }
      }
    }
    return null;
  }

  /** Numbered parts may each have labels of their own. */
  private static boolean isFurtherPart(Gene gene, Row row) {
    Integer first = number(gene.first.row);
    Integer number = number(row);
    return first != null && number != null && !number.equals(first);
  }

  private static Stream<String> labelKeys(Row row, Map<String, String> labels) {
    return labels.entrySet().stream()
        .map(label -> row.chrom() + "\t" + identity(row.attributes()) + "\t" + label);
  }

  private static Map<String, String> labels(Row row) {
    Map<String, String> labels = new LinkedHashMap<>();
    for (List<String> keys : LABELS) {
      String value = firstOf(row.attributes(), keys.stream());
      if (value != null) {
        labels.put(keys.getFirst(), value);
      }
    }
    return labels;
  }

  private static @Nullable String firstOf(Map<String, String> attributes, Stream<String> keys) {
    return keys.map(attributes::get)
        .filter(value -> value != null && Fields.optional(value) != null)
        .findFirst()
        .orElse(null);
  }

  /** NCBI writes part=1 or part=1/3, in the order of transcription. */
  private static @Nullable Integer number(Row row) {
    return Ints.tryParse(row.attributes().getOrDefault("part", "").split("/", 2)[0]);
  }

  private static Gene joined(Gene gene, Part part) {
    Row first = gene.first.row;
    Row row = part.row;
    Integer firstNumber = number(first);
    Integer number = number(row);
    boolean earlier;
    boolean numbered = false;
    boolean repeated = row.start() == first.start() && row.end() == first.end();
    if (gene.numbered
        && firstNumber != null
        && number != null
        && (repeated || !number.equals(firstNumber))) {
      numbered = true;
      earlier = number < firstNumber;
    } else if (row.strand() != first.strand()) {
      throw unclear(row, "on both strands");
    } else {
      earlier = row.strand() == Strand.PLUS ? row.start() < first.start() : row.end() > first.end();
    }
    Map<String, String> labels = labels(row);
    labels.putAll(gene.labels);
    return new Gene(
        earlier ? part : gene.first,
        labels,
        Math.min(gene.start, row.start()),
        Math.max(gene.end, row.end()),
        gene.parts + 1,
        numbered);
  }

  private void passOn() {
    var oldest = waiting.pollFirstEntry();
    Gene gene = oldest.getValue();
    Part first = gene.first;
    if (!keysByLabel.isEmpty()) {
      labelKeys(first.row, gene.labels)
          .forEach(label -> keysByLabel.remove(label, oldest.getKey()));
    }
    waitingBytes -= first.row.bytes();
    if (gene.parts > 1
        && !gene.numbered
        && isCircular.test(first.row.chrom())
        && gene.end - gene.start > first.length / 2) {
      throw unclear(first.row, "that may lie either side of the origin").at(fileName, first.line);
    }
    out.accept(first);
  }

  private static Refusal unclear(Row row, String where) {
    return new Refusal(
        ("%s has rows %s, so its start is unclear. Number them with part=1, part=2 and so on, or"
                + " give each gene its own ID.")
            .formatted(Refusal.quote(String.valueOf(identity(row.attributes()))), where));
  }
}
