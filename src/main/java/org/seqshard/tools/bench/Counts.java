package org.seqshard.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.synth.Cohort;

/** What a cluster answered for some samples. It can be compared with their text at any time. */
public record Counts(List<Count> all) {
  private static final String HEADER = "sample\tquestion\tfigure";
  private static final int QUESTION_SHOWN = 100;

  /** One sample's figure in one answer. */
  public record Count(int sample, Question question, long figure) {}

  private record Pass(int sample, String name) {}

  public void write(Path file) throws IOException {
    Stream<String> lines =
        all.stream().map(c -> Cohort.name(c.sample) + "\t" + c.question.text() + "\t" + c.figure);
    Files.write(file, Stream.concat(Stream.of(HEADER), lines).toList());
  }

  public static Counts read(List<Path> files) throws IOException {
    List<Count> all = new ArrayList<>();
    Lines.read(files, HEADER, "bench --counts", line -> all.add(parse(line)));
    return new Counts(all);
  }

  private static Count parse(String line) {
    List<String> cells = Splitter.on('\t').splitToList(line);
    int sample = Cohort.number(cells.getFirst());
    checkArgument(
        sample >= 0 && cells.size() == 3 && Question.TEXT.matcher(cells.get(1)).matches());
    return new Count(sample, Question.parse(cells.get(1)), Long.parseLong(cells.get(2)));
  }

  /** Makes each sample again for each pass, on all cores. Fails if there is nothing to compare. */
  public Verdict compare(Cohort cohort) {
    if (all.isEmpty()) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "Nothing was checked, because no census that selects a drawn sample was answered.");
    }
    var passes = all.stream().collect(groupingBy(c -> new Pass(c.sample, c.question.pass())));
    cohort.prepare();
    List<List<String>> wrong =
        InParallel.map(
            List.copyOf(passes.values()),
            Runtime.getRuntime().availableProcessors(),
            counts -> wrong(cohort, counts));
    return new Verdict(
        all.size(),
        all.stream().filter(count -> count.figure > 0).count(),
        all.stream().map(Count::sample).distinct().sorted().map(Cohort::name).toList(),
        wrong.stream().flatMap(List::stream).toList());
  }

  private static List<String> wrong(Cohort cohort, List<Count> counts) {
    int sample = counts.getFirst().sample;
    List<Question> questions = counts.stream().map(Count::question).distinct().toList();
    Map<Question, Long> right = new HashMap<>();
    try {
      for (long figure : questions.getFirst().figures(cohort.sample(sample), questions)) {
        right.put(questions.get(right.size()), figure);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return counts.stream()
        .filter(count -> right.getOrDefault(count.question, -1L) != count.figure)
        .map(
            count ->
                "%s has %d, not %d, for %s"
                    .formatted(
                        Cohort.name(sample),
                        right.get(count.question),
                        count.figure,
                        Ascii.truncate(count.question.text(), QUESTION_SHOWN, "...")))
        .toList();
  }
}
