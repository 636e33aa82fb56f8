package org.seqshard.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.io.IOUtils;
import org.seqshard.formats.text.Spool;

/** Sorts BED6 lines on this machine's disk, since a node sorts only what fits in its heap. */
final class SortedBed {
  static final long RUN_CHARS = 8 << 20;

  private static final Comparator<Line> ORDER =
      Comparator.comparing(Line::chrom)
          .thenComparingLong(Line::start)
          .thenComparingLong(Line::end)
          .thenComparing(line -> line.name.equals("."))
          .thenComparing(Line::name)
          .thenComparing(Line::strand)
          .thenComparing(Line::text);

  private final long runChars;
  private final List<Line> lines = new ArrayList<>();
  private final Spool runs = new Spool();
  private long chars;

  private record Line(String chrom, long start, long end, String name, String strand, String text) {
    static Line of(String text) {
      List<String> cells = Splitter.on('\t').splitToList(text);
      return new Line(
          cells.get(0),
          Long.parseLong(cells.get(1)),
          Long.parseLong(cells.get(2)),
          cells.get(3),
          cells.get(5),
          text);
    }
  }

  SortedBed(long runChars) throws IOException {
    this.runChars = runChars;
  }

  void add(String line) throws IOException {
    lines.add(Line.of(line));
    chars += line.length();
    if (chars > runChars) {
      lines.sort(ORDER);
      String run = Integer.toString(runs.parts().size());
      for (Line sorted : lines) {
        byte[] bytes = (sorted.text + "\n").getBytes(UTF_8);
        runs.append(run, bytes, 0, bytes.length);
      }
      lines.clear();
      chars = 0;
    }
  }

  boolean isEmpty() {
    return lines.isEmpty() && runs.parts().isEmpty();
  }

  void writeTo(OutputStream out) throws IOException {
    lines.sort(ORDER);
    List<Iterator<Line>> sorted = new ArrayList<>(List.of(lines.iterator()));
    for (String run : runs.parts()) {
      sorted.add(
          Iterators.transform(IOUtils.lineIterator(runs.part(run, run).open(), UTF_8), Line::of));
    }
    Writer writer = new BufferedWriter(new OutputStreamWriter(out, UTF_8));
    for (Iterator<Line> all = Iterators.mergeSorted(sorted, ORDER); all.hasNext(); ) {
      writer.append(all.next().text).append('\n');
    }
    writer.flush();
  }
}
