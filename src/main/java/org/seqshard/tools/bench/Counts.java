package org.seqshard.tools.bench;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.synth.Cohort;

/** What a cluster answered for some samples. It can be compared with their text at any time. */
public record Counts(List<Count> all) {
  private static final String HEADER = "sample\ttrack\tmotif\thits";
  private static final Pattern LINE =
      Pattern.compile("S\\d{5,7}\t(promoter|gene)\t[ACGT]{24}\t\\d{1,9}");

  /** One sample's hits in the answer to one census. */
  public record Count(int sample, String track, String motif, int hits) {}

  private record Pass(int sample, String track) {}

  public void write(Path file) throws IOException {
    Stream<String> lines =
        all.stream()
            .map(c -> Cohort.name(c.sample) + "\t" + c.track + "\t" + c.motif + "\t" + c.hits);
    Files.write(file, Stream.concat(Stream.of(HEADER), lines).toList());
  }

  public static Counts read(List<Path> files) throws IOException {
    List<Count> all = new ArrayList<>();
    for (Path file : files) {
      int number = 0;
      for (String line : Files.readAllLines(file)) {
        number++;
        if (LINE.matcher(line).matches()) {
          List<String> cells = Splitter.on('\t').splitToList(line);
          int hits = Integer.parseInt(cells.get(3));
          all.add(new Count(Cohort.number(cells.get(0)), cells.get(1), cells.get(2), hits));
        } else if (!line.equals(HEADER)) {
          throw new SeqshardException(
              ErrorCode.BAD_INPUT, file + ":" + number + ": this is not a line of bench --counts.");
        }
      }
    }
    return new Counts(all);
  }

  /** Makes each sample again for each track, on all cores. Fails if there is nothing to compare. */
  public Verdict compare(Cohort cohort) {
    if (all.isEmpty()) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "Nothing was checked, because no census that selects a drawn sample was answered.");
    }
    var passes = all.stream().collect(groupingBy(count -> new Pass(count.sample, count.track)));
    List<List<String>> wrong =
        InParallel.map(
            List.copyOf(passes.entrySet()),
            Runtime.getRuntime().availableProcessors(),
            pass -> wrong(cohort, pass.getKey(), pass.getValue()));
    return new Verdict(
        all.size(),
        all.stream().filter(count -> count.hits > 0).count(),
        wrong.stream().flatMap(List::stream).toList());
  }

  private static List<String> wrong(Cohort cohort, Pass pass, List<Count> counts) {
    List<String> motifs = counts.stream().map(Count::motif).distinct().toList();
    Map<String, Integer> right = new HashMap<>();
    try {
      for (int hits : CensusCounter.count(cohort.sample(pass.sample), pass.track, motifs)) {
        right.put(motifs.get(right.size()), hits);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return counts.stream()
        .filter(count -> right.getOrDefault(count.motif, -1) != count.hits)
        .map(
            count ->
                "%s has %d hits of %s in a %s, not %d"
                    .formatted(
                        Cohort.name(pass.sample),
                        right.get(count.motif),
                        count.motif,
                        pass.track,
                        count.hits))
        .toList();
  }
}
