package org.seqshard.upkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

class MergePolicyTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void thousandBatchesLeaveFewFilesAndRewriteEachByteFewTimes(long seed) {
    var random = new Random(seed);
    List<FileRef> files = new ArrayList<>();
    long loaded = 0;
    long rewritten = 0;
    for (int batch = 0; batch < 1000; batch++) {
      files.add(file("load " + batch, 1L << random.nextInt(10, 22)));
      loaded += files.getLast().getBytes();
      List<FileRef> inputs = MergePolicy.LOADING.choose(files);
      if (files.removeAll(inputs)) {
        files.add(file("merge " + batch, inputs.stream().mapToLong(FileRef::getBytes).sum()));
        rewritten += files.getLast().getBytes();
      }
      assertTrue(files.size() <= 12, files::toString);
    }
    assertTrue(rewritten <= 10 * loaded, rewritten / loaded + " times");
  }

  @Test
  void smallLoadLeavesALargeFileAlone() {
    List<FileRef> small = List.of(file("a", 1000), file("b", 2000));
    List<FileRef> all = List.of(file("large", 100 << 20), small.get(1), small.get(0));

    assertEquals(small, MergePolicy.QUIET.choose(all));
  }

  @Test
  void hourlyBatchJoinsAllTheTextOnlyOnAnIdleNode() {
    List<FileRef> text =
        Stream.of(file("batch", 2 << 20), file("cohort", 90 << 20))
            .map(file -> file.toBuilder().setKind(FileKind.TEXT).build())
            .toList();

    assertEquals(List.of(), MergePolicy.SERVING.choose(text));
    assertEquals(text, MergePolicy.QUIET.choose(text));
  }

  private static FileRef file(String name, long bytes) {
    return FileRef.newBuilder().setName(name).setBytes(bytes).build();
  }
}
