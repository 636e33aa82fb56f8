package org.seqshard.faults;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.SeqshardException;
import org.seqshard.faults.history.ReferenceText;
import org.seqshard.faults.workload.DrawnQuestions;
import org.seqshard.faults.workload.Questions;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;

/** Compares a sound cluster with the reference, on drawn queries by every way of searching. */
record Comparison(Client client, List<SampleInput> samples, @Nullable String version) {
  private static final int SAMPLES_TO_DRAW_FROM = 8;

  /** Prints each difference, and returns their number. */
  int differences(int queries, SplittableRandom random) {
    List<SampleInput> some = new ArrayList<>(samples);
    Collections.shuffle(some, random);
    var questions = new DrawnQuestions(some.stream().limit(SAMPLES_TO_DRAW_FROM).toList(), random);
    Iterator<String> repeats = questions.repeats(some.getFirst().tags()).iterator();
    int differences = 0;
    int withRows = 0;
    try (var reference = new ReferenceText(samples)) {
      for (int i = 0; i < queries; i++) {
        String sql = i % 3 == 2 ? repeats.next() : questions.next();
        Multiset<String> expected = lines(() -> reference.tsv(sql));
        withRows += expected.size() > 1 ? 1 : 0;
        for (String search : Questions.SEARCHES) {
          Call call = Client.queryCall(sql).with("search", search).with("version", version);
          Multiset<String> got = lines(() -> client.send(call).text());
          if (!got.equals(expected)) {
            differences++;
            System.out.printf(
                "DIFFERS by %s: %s%n  lacks %s%n  has too %s%n",
                search, sql, beyond(expected, got), beyond(got, expected));
          }
        }
      }
    }
    System.out.printf("%d queries, %d with rows, %d differences%n", queries, withRows, differences);
    return differences;
  }

  private static Multiset<String> lines(Supplier<String> answer) {
    try {
      return HashMultiset.create(answer.get().lines().toList());
    } catch (SeqshardException e) {
      return HashMultiset.create(List.of(e.code() + ": " + e.getMessage()));
    }
  }

  private static String beyond(Multiset<String> all, Multiset<String> others) {
    Multiset<String> rest = Multisets.difference(all, others);
    return rest.size() + " lines: " + Iterables.toString(Iterables.limit(rest, 3));
  }
}
