package org.seqshard.faults.history;

import com.google.common.hash.Hashing;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

/** Makes the files of a run's samples. One genome in four is a draft with text of its own. */
public record Genomes(Cohort related, Cohort strangers, @Nullable RoughCohort rough) {
  public Genomes(Event.Began run) {
    this(
        new Cohort(new CohortSpec(run.seed(), run.bases(), 2, false, false)),
        new Cohort(new CohortSpec(run.seed(), run.bases(), 2, true, true)),
        run.rough() ? new RoughCohort(run.seed(), Math.toIntExact(run.bases())) : null);
  }

  public SampleInput files(Sample sample, String name) {
    SampleInput made = made(sample.genome());
    Map<String, TrackInput> tracks = new TreeMap<>();
    sample.tracks().forEach((track, source) -> tracks.put(track, made.tracks().get(source)));
    return new SampleInput(name, sample.tags(), Map.of(), made.fasta(), tracks);
  }

  private SampleInput made(int genome) {
    if (genome % 4 == 3) {
      return strangers.sample(genome);
    }
    return rough == null ? related.sample(genome) : rough.sample(genome);
  }

  public SampleInput files(Sample sample) {
    return files(sample, sample.name());
  }

  /** Of headers and letters, wherever the lines break. */
  public static String digest(String fasta) {
    return Hashing.sha256().hashUnencodedChars(fasta.replace("\n", "")).toString();
  }
}
