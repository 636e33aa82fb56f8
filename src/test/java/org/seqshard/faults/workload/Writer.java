package org.seqshard.faults.workload;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.Outcome;
import org.seqshard.faults.history.Edit;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.Failure;
import org.seqshard.faults.history.Recorder;
import org.seqshard.faults.history.Sample;
import org.seqshard.formats.sheet.Amendment;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.ingest.purge.PurgeReport;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Loader;
import org.seqshard.tools.client.Progress;
import org.seqshard.tools.client.SentSamples;

/** Changes the data through the code that the command line uses. */
record Writer(Session session, SentSamples notes, CopyCounter copies) {
  /** A sender of so many genomes sends them as deltas, if they have 260 kb or more. */
  private static final int MANY_GENOMES = 50;

  /** Runs the edit again, as the docs advise, until it is acknowledged or found to be wrong. */
  boolean settle(Edit edit) {
    Recorder recorder = session.recorder();
    for (int run = 0; !Thread.currentThread().isInterrupted(); run++) {
      long start = recorder.now();
      // A later run may only learn of what an earlier one made.
      Set<String> dead = run == 0 && edit.kind() == Edit.Kind.LOAD ? copies.deadNodes() : Set.of();
      try {
        long version = send(edit).version();
        recorder.add(new Event.Changed(start, recorder.now(), edit, version, null));
        session.newest().accumulate(version);
        copies.count(start, dead, version);
        return true;
      } catch (SeqshardException e) {
        recorder.add(new Event.Changed(start, recorder.now(), edit, null, Failure.of(e)));
        if (e.code().httpStatus() == 400) {
          return false;
        }
        sleepUninterruptibly(Duration.ofMillis(500));
      }
    }
    return false;
  }

  private Outcome send(Edit edit) {
    Client client = session.client();
    List<SampleInput> files = edit.samples().stream().map(session.genomes()::files).toList();
    return switch (edit.kind()) {
      case LOAD, REPEAT -> load(edit, files, false);
      case REPLACE -> load(edit, files, true);
      case TRACK ->
          Loader.amend(
              client,
              files.stream().map(s -> new Amendment(s.name(), null, Map.of(), s.tracks())).toList(),
              true,
              Progress.SILENT);
      case RETAG ->
          client.commit(
              new Change(
                  files.stream()
                      .map(s -> new Change.Sample(s.name(), null, s.tags(), null, null))
                      .toList(),
                  false,
                  null));
      case REMOVE ->
          client.commit(
              new Change(null, false, edit.samples().stream().map(Sample::name).toList()));
    };
  }

  /** Half the edits pose as a part of a long sheet. A second run resumes from the notes. */
  private Outcome load(Edit edit, List<SampleInput> files, boolean replace) {
    int genomes = edit.id().hashCode() % 2 == 0 ? MANY_GENOMES : files.size();
    try (var loader = new Loader(session.client(), genomes, Progress.SILENT, notes)) {
      return loader.batch(files).commit(replace);
    }
  }

  /** Returns what is left to do. */
  List<String> purge(int waitSeconds) {
    Recorder recorder = session.recorder();
    long start = recorder.now();
    try {
      Call call = Call.post("/v1/purge").with("wait", waitSeconds);
      PurgeReport report = session.client().settle(call, PurgeReport.class);
      recorder.add(
          new Event.Purged(start, recorder.now(), report.version(), report.endedVersions(), null));
      return report.problems();
    } catch (SeqshardException e) {
      recorder.add(new Event.Purged(start, recorder.now(), null, List.of(), Failure.of(e)));
      return List.of(e.getMessage());
    }
  }
}
