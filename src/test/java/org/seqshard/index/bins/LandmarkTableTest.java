package org.seqshard.index.bins;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.seqshard.index.bins.Guide.NOWHERE;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LandmarkTableTest {
  private final LandmarkTable table = new LandmarkTable(30);

  @Test
  void newTextIsLearnedButVariantsOfKnownTextAreNot() {
    assertArrayEquals(all(10, 2), propose(range(0, 10), 2));

    assertEquals(0, table.unknown(new int[] {0, 50, 51, 3}).length);
    assertArrayEquals(range(1, 9), table.unknown(range(9, 18)));
    assertArrayEquals(new int[] {2, NOWHERE, NOWHERE, 2}, propose(new int[] {0, 50, 51, 3}, 4));
    assertArrayEquals(new int[] {2, 6, 6, 6, 6, 6, 6, 6, 6}, propose(range(9, 18), 6));
  }

  @Test
  void genomeOfFewLandmarksIsLearned() {
    assertArrayEquals(all(2, 2), propose(range(0, 2), 2));
    assertArrayEquals(all(2, 2), propose(range(0, 2), 4));
  }

  @Test
  void fullTableForgetsTheOldAndLearnsTheNew() {
    assertArrayEquals(all(30, 2), propose(range(0, 30), 2));
    assertArrayEquals(all(10, 4), propose(range(30, 40), 4));

    assertArrayEquals(all(10, 4), propose(range(30, 40), 6));
    assertArrayEquals(all(10, 6), propose(range(0, 10), 6));
  }

  private int[] propose(int[] landmarks, int home) {
    return table.homes(landmarks, all(landmarks.length, home));
  }

  private static int[] range(int from, int to) {
    return IntStream.range(from, to).toArray();
  }

  private static int[] all(int count, int home) {
    int[] homes = new int[count];
    Arrays.fill(homes, home);
    return homes;
  }
}
