package org.seqshard.tools.bench.peers;

import com.google.common.math.Quantiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.seqshard.tools.bench.Census;

/** The jobs as they are done with bowtie and bedtools, on the files that synth wrote. */
record Baseline(Shell shell, List<String> samples) {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int CENSUS_CORES = Math.min(16, CORES);
  private static final int JOIN_ROUNDS = 5;

  /** Debian's bowtie is a Python script, whose start-up would be most of a census. */
  private static final String BOWTIE = "$(type -P bowtie-align-s || echo bowtie)";

  /** Returns the CPU seconds. */
  double buildIndexes() throws IOException {
    return shell.forEach(samples, CORES, "bowtie-build -q $1.fa $1").cpuSeconds();
  }

  long indexBytes() throws IOException {
    try (Stream<Path> files = Files.list(shell.folder())) {
      return files
          .filter(file -> file.toString().endsWith(".ebwt"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }

  /** Writes each sample's hits to a file, and returns the CPU seconds. */
  double search(List<String> motifs) throws IOException {
    Files.write(
        shell.folder().resolve("motifs.fa"),
        motifs.stream().map(motif -> ">" + motif + "\n" + motif).toList());
    String bowtie = BOWTIE + " --quiet -f -v 2 -a --suppress 5,6,7,8 -x $1 motifs.fa > $1.hits";
    return shell.forEach(samples, CORES, bowtie).cpuSeconds();
  }

  /** The last search's hits as sample, motif, strand, chrom and start. */
  Stream<String> hits() {
    return samples.stream().flatMap(sample -> hitsOf(sample).map(hit -> sample + "\t" + hit));
  }

  /** The last search's hits as sample and count. */
  Stream<String> counts() {
    return samples.stream()
        .map(sample -> sample + "\t" + hitsOf(sample).count())
        .filter(row -> !row.endsWith("\t0"));
  }

  private Stream<String> hitsOf(String sample) {
    try {
      return Files.readAllLines(shell.folder().resolve(sample + ".hits")).stream();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Prints sample and count for each sample that has hits. */
  Shell.Run census(Census census) throws IOException {
    return shell.forEach(
        samples,
        CENSUS_CORES,
        """
        %s --mm --quiet -v 2 -a -x $1 -c %s |
          awk -F '\\t' -v OFS='\\t' '{print $3, $4, $4 + %d}' |
          bedtools intersect -u -f 1 -a stdin -b $1.%s.bed |
          awk -v sample=$1 'END {if (NR) print sample "\\t" NR}'"""
            .formatted(BOWTIE, census.motif(), census.motif().length(), census.track()));
  }

  /**
   * Puts all samples' regions of a track in one sorted file, so that bedtools starts only once.
   * Returns their number.
   */
  long gather(String track) throws IOException {
    String script =
        """
        awk -v OFS='\\t' '{split(FILENAME, name, "."); print name[1] ":" $1, $2, $3}' *.%1$s.bed |
          sort -k1,1 -k2,2n | tee %1$s.all | wc -l"""
            .formatted(track);
    return Long.parseLong(shell.run(script).output().strip());
  }

  /**
   * Counts the overlapping pairs of two gathered tracks, and returns the CPU seconds of one run.
   */
  double join(String left, String right) throws IOException {
    List<Double> seconds = new ArrayList<>();
    for (int round = 0; round < JOIN_ROUNDS; round++) {
      String bedtools =
          "bedtools intersect -sorted -c -a %s.all -b %s.all > pairs".formatted(left, right);
      seconds.add(shell.run(bedtools).cpuSeconds());
    }
    return Quantiles.median().compute(seconds);
  }

  /** The last join's pairs as sample and count. */
  Stream<String> pairCounts() throws IOException {
    String sum =
        "awk -F '[:\\t]' '$NF {n[$1] += $NF} END {for (s in n) print s \"\\t\" n[s]}' pairs";
    return shell.run(sum).output().lines();
  }
}
