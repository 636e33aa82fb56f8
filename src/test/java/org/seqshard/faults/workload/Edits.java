package org.seqshard.faults.workload;

import static org.seqshard.tools.synth.Cohort.GENE;
import static org.seqshard.tools.synth.Cohort.PEAK;
import static org.seqshard.tools.synth.Cohort.PROMOTER;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.seqshard.faults.history.Edit;
import org.seqshard.faults.history.Edit.Kind;
import org.seqshard.faults.history.Sample;
import org.seqshard.tools.synth.Cohort;

/** Draws the edits of one writer, whose samples no other touches, but for a contested one. */
final class Edits {
  private static final int FEWEST_SAMPLES = 4;
  private static final int MOST_SAMPLES = 12;
  private static final String EXTRA = "extra";
  private static final Map<String, String> USUAL_TRACKS =
      Map.of(PROMOTER, PROMOTER, GENE, GENE, PEAK, PEAK);

  /** Stays for the whole run with every tag and track, so that no query names an unknown one. */
  static final Edit FOUNDING =
      new Edit(
          "founding",
          Kind.LOAD,
          List.of(
              new Sample(
                      "first", 0, Cohort.TAGS.stream().map(Cohort.Tag::name).toList(), USUAL_TRACKS)
                  .withTrack(EXTRA, GENE)));

  private static final Sample CONTESTED = new Sample("contested", 1, List.of("new"), USUAL_TRACKS);

  /** Brings the one sample that several writers change. */
  static final Edit CONTEST = new Edit("contest", Kind.LOAD, List.of(CONTESTED));

  private final String writer;
  private final SplittableRandom random;
  private final Map<String, Sample> stored = new TreeMap<>();
  private final List<Edit> untouchedLoads = new ArrayList<>();
  private final List<String> removedNames = new ArrayList<>();
  private int drawn;

  Edits(String writer, SplittableRandom random) {
    this.writer = writer;
    this.random = random;
  }

  /** The edit before it must have been made. */
  Edit next() {
    Edit edit = draw();
    edit.applyTo(stored);
    untouchedLoads.removeIf(load -> !stored.values().containsAll(load.samples()));
    if (edit.kind() == Kind.LOAD) {
      untouchedLoads.add(edit);
    } else if (edit.kind() == Kind.REMOVE) {
      edit.samples().forEach(sample -> removedNames.add(sample.name()));
    }
    return edit;
  }

  /** Differs from whatever is stored, so a try that is made twice shows as a version too many. */
  Edit retagContested() {
    return new Edit(nextName(), Kind.RETAG, List.of(CONTESTED.withTags(List.of(nextName()))));
  }

  private Edit draw() {
    int dice = stored.size() < FEWEST_SAMPLES ? 0 : random.nextInt(10);
    if (dice < 4 && stored.size() < MOST_SAMPLES) {
      var batch = Stream.generate(() -> fresh(freeName())).limit(1 + random.nextInt(3));
      return new Edit(nextName(), Kind.LOAD, batch.toList());
    }
    if (dice == 4 && !untouchedLoads.isEmpty()) {
      return new Edit(
          untouchedLoads.getFirst().id(), Kind.REPEAT, untouchedLoads.getFirst().samples());
    }
    return switch (dice) {
      case 5 -> ofSome(Kind.REPLACE, sample -> fresh(sample.name()));
      case 4, 6 -> ofSome(Kind.RETAG, sample -> sample.withTags(tags()));
      case 7, 8 -> ofSome(Kind.TRACK, Edits::withOtherExtra);
      default -> ofSome(Kind.REMOVE, sample -> sample);
    };
  }

  private Edit ofSome(Kind kind, UnaryOperator<Sample> change) {
    List<Sample> samples = new ArrayList<>(stored.values());
    Collections.shuffle(samples, random);
    return new Edit(
        nextName(), kind, samples.stream().limit(1 + random.nextInt(3)).map(change).toList());
  }

  private static Sample withOtherExtra(Sample sample) {
    return sample.withTrack(EXTRA, GENE.equals(sample.tracks().get(EXTRA)) ? PEAK : GENE);
  }

  private Sample fresh(String name) {
    return new Sample(name, random.nextInt(1, 1 << 20), tags(), USUAL_TRACKS);
  }

  /** The first is new, so that a retag always changes something. */
  private List<String> tags() {
    return random.nextBoolean() ? List.of(nextName()) : List.of(nextName(), "treated");
  }

  private String freeName() {
    return !removedNames.isEmpty() && random.nextBoolean() ? removedNames.removeLast() : nextName();
  }

  private String nextName() {
    return writer + drawn++;
  }
}
