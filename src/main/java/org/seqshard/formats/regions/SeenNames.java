package org.seqshard.formats.regions;

import com.carrotsearch.hppc.LongHashSet;
import com.google.common.hash.Hashing;

/** At least the latest 262,144 names of a file, in a few MB however long the file is. */
final class SeenNames {
  private static final int LATEST = 1 << 18;

  private LongHashSet newer = new LongHashSet();
  private LongHashSet older = new LongHashSet();

  /** False if it was there. */
  boolean add(String name) {
    if (newer.size() == LATEST) {
      older = newer;
      newer = new LongHashSet();
    }
    long hash = Hashing.sipHash24().hashUnencodedChars(name).asLong();
    return !older.contains(hash) && newer.add(hash);
  }
}
