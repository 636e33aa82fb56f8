package org.seqshard;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

/** Other programs that tests compare with. */
public final class Tools {
  private Tools() {}

  /** Skips the test if they are missing, except under {@code .ci/run}, which installs them. */
  public static void assumeInstalled(boolean installed, String names) {
    String missing = names + " is not installed";
    assertTrue(installed || System.getenv("SEQSHARD_TEST_ALL_TOOLS") == null, missing);
    assumeTrue(installed, missing);
  }
}
