package org.seqshard.tools.synth;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;

/** Writes synthetic samples as files with a sample sheet. */
public final class CohortFiles {
  private CohortFiles() {}

  /** Writes samples from to to - 1 into the folder, on all cores, and returns the sheet's path. */
  public static Path write(Cohort cohort, int from, int to, Path folder) throws IOException {
    Files.createDirectories(folder);
    List<SampleInput> samples = cohort.samples(from, to);
    try {
      samples.parallelStream().flatMap(CohortFiles::files).forEach(file -> copy(file, folder));
    } catch (UncheckedIOException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
    List<String> lines = new ArrayList<>();
    lines.add("sample\ttags\tfasta\ttrack:" + String.join("\ttrack:", Cohort.TRACKS));
    for (SampleInput sample : samples) {
      String names = String.join("\t", files(sample).map(InputFile::name).toList());
      lines.add(sample.name() + "\t" + String.join(",", sample.tags()) + "\t" + names);
    }
    return Files.write(folder.resolve("samples.tsv"), lines);
  }

  private static Stream<InputFile> files(SampleInput sample) {
    return Stream.concat(
        Stream.of(sample.fasta()),
        Cohort.TRACKS.stream().map(t -> Objects.requireNonNull(sample.tracks().get(t)).file()));
  }

  private static void copy(InputFile file, Path folder) {
    try (InputStream bytes = file.open()) {
      Files.copy(bytes, folder.resolve(file.name()), StandardCopyOption.REPLACE_EXISTING);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
