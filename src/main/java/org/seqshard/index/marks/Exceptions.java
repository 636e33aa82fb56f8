package org.seqshard.index.marks;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.seqshard.index.sections.Section;
import org.seqshard.wire.TrackChoice;

/**
 * Takes the result of {@link Marks#findExceptions}, among the samples and generations that a scan
 * reads of one track. Each bitmap is as long as that of the samples. For one thread.
 */
public final class Exceptions {
  // What one block says, of any sample and generation. Empty between blocks.
  long[] anyListed = {};
  long[] anyFitting = {};
  long[] anyUnsure = {};

  private final long[] listed;
  private final long[] fitting;
  private final long[] unsure;
  private boolean hasUnsure;

  private final Generations shown;
  private final long[] samples;

  /** By a section's notes, which are the same in most ranges. */
  private final Map<ByteString, long[]> visible = new HashMap<>();

  public Exceptions(TrackChoice choice, long[] samples) {
    this.shown = new Generations(choice);
    this.samples = samples;
    this.listed = new long[samples.length];
    this.fitting = new long[samples.length];
    this.unsure = new long[samples.length];
  }

  /** The exceptions, if all were asked for. */
  public long[] listed() {
    return listed;
  }

  /** Those that have a mark which fits. */
  public long[] fitting() {
    return fitting;
  }

  /** Those that must be tested by position, even if a mark fits. */
  public long[] unsure() {
    return unsure;
  }

  public boolean areAllSure() {
    return !hasUnsure;
  }

  void clear() {
    Arrays.fill(listed, 0);
    Arrays.fill(fitting, 0);
    Arrays.fill(unsure, 0);
    hasUnsure = false;
  }

  /** Takes over what a block says of its visible samples. */
  void keep(
      long[] shownIds, int firstSample, int lastSample, boolean listsAll, boolean mayBeUnsure) {
    int from = firstSample / Long.SIZE;
    int to = lastSample / Long.SIZE + 1;
    move(anyFitting, shownIds, from, to, fitting);
    if (listsAll) {
      move(anyListed, shownIds, from, to, listed);
    }
    if (mayBeUnsure) {
      move(anyUnsure, shownIds, from, to, unsure);
      hasUnsure |= Arrays.stream(unsure).anyMatch(word -> word != 0);
    }
  }

  private static void move(long[] any, long[] shownIds, int from, int to, long[] kept) {
    for (int word = from; word < Math.min(to, kept.length); word++) {
      kept[word] |= any[word] & shownIds[word];
    }
    Arrays.fill(any, from, to, 0);
  }

  /** Also makes room for every sample of the section. */
  long[] visibleIn(Section section) {
    return visible.computeIfAbsent(section.notes(), _ -> findVisible(section));
  }

  private long[] findVisible(Section section) {
    long[] ids = shown.sharedWith(Generations.holders(section));
    for (int word = 0; word < ids.length; word++) {
      ids[word] &= word < samples.length ? samples[word] : 0;
    }
    if (ids.length > anyListed.length) {
      anyListed = new long[ids.length];
      anyFitting = new long[ids.length];
      anyUnsure = new long[ids.length];
    }
    return ids;
  }
}
