package org.seqshard.faults.verdict;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.seqshard.faults.history.Genomes;
import org.seqshard.faults.history.ReferenceText;
import org.seqshard.faults.history.Rows;
import org.seqshard.faults.history.Sample;

/** The reference, over every form that any sample ever had, each under its number as a name. */
final class Oracle implements AutoCloseable {
  private final List<Sample> forms;
  private final ReferenceText reference;

  /** One query's header and each sample's rows. */
  record Parts(Rows header, Map<Sample, Rows> bySample) {
    Rows answer(Collection<Sample> samples) {
      return samples.stream()
          .map(sample -> bySample.getOrDefault(sample, Rows.NONE))
          .reduce(header, Rows::plus);
    }
  }

  Oracle(Genomes genomes, List<Sample> forms) {
    this.forms = forms;
    this.reference =
        new ReferenceText(
            IntStream.range(0, forms.size())
                .mapToObj(i -> genomes.files(forms.get(i), Integer.toString(i)))
                .toList());
  }

  Parts run(String query) {
    List<String> lines = reference.tsv(query).lines().toList();
    Map<Sample, Rows> bySample = new HashMap<>();
    for (String line : lines.subList(1, lines.size())) {
      int tab = line.indexOf('\t');
      Sample sample = forms.get(Integer.parseInt(line, 0, tab, 10));
      bySample.merge(sample, Rows.of(Stream.of(sample.name() + line.substring(tab))), Rows::plus);
    }
    return new Parts(Rows.of(lines.stream().limit(1)), bySample);
  }

  @Override
  public void close() {
    reference.close();
  }
}
