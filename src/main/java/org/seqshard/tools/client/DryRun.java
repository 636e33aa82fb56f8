package org.seqshard.tools.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.regions.RegionSummary;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;

/** Reads a batch's files as a node would, with no cluster. */
public final class DryRun {
  private DryRun() {}

  /** The first problem of every file that has one. */
  public static List<String> problems(List<SampleInput> samples, Progress progress) {
    Loader.checkLimits(samples.stream().map(SampleFiles::of));
    int threads = Runtime.getRuntime().availableProcessors();
    return InParallel.map(samples, threads, sample -> problems(sample, progress)).stream()
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private static List<String> problems(SampleInput sample, Progress progress) {
    List<String> problems = new ArrayList<>();
    ContigLengths contigs = ContigLengths.ANY;
    try {
      contigs = ContigLengths.of(sample.name(), sample.readFasta(FastaSink.NOWHERE));
    } catch (SeqshardException e) {
      problems.add(e.getMessage());
    } catch (IOException e) {
      problems.add(WatchedFile.unreadable(sample.fasta(), e).getMessage());
    }
    for (TrackInput track : sample.tracks().values()) {
      try {
        var pileups = new Pileups();
        RegionSummary summary = track.read(contigs, pileups::count);
        pileups.refuseAny(track, contigs);
        Remarks.on(sample.name(), track.file(), summary.regions(), summary.skipped())
            .forEach(progress::remark);
      } catch (SeqshardException e) {
        problems.add(e.getMessage());
      } catch (IOException e) {
        problems.add(WatchedFile.unreadable(track.file(), e).getMessage());
      }
    }
    progress.sent(Loader.bytes(List.of(sample)));
    return problems;
  }
}
