package org.seqshard.index.marks;

import java.util.Arrays;
import java.util.IdentityHashMap;
import org.seqshard.index.sections.Section;
import org.seqshard.wire.TrackChoice;

/**
 * Takes the result of {@link Marks#findExceptions}, among the samples and generations that a scan
 * reads of one track. Each bitmap is at least as long as that of the samples. For one thread.
 */
public final class Exceptions {
  long[] listed;
  long[] fitting;
  long[] unsure;

  private final Generations shown;
  private final long[] samples;
  private final IdentityHashMap<Section, long[]> visible = new IdentityHashMap<>();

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

  void clear() {
    Arrays.fill(listed, 0);
    Arrays.fill(fitting, 0);
    Arrays.fill(unsure, 0);
  }

  /** Long enough for every sample of the section, as the three bitmaps are afterwards. */
  long[] visibleIn(Section section) {
    return visible.computeIfAbsent(section, this::findVisible);
  }

  private long[] findVisible(Section section) {
    long[] ids = shown.sharedWith(Generations.holders(section));
    for (int word = 0; word < ids.length; word++) {
      ids[word] &= word < samples.length ? samples[word] : 0;
    }
    if (ids.length > listed.length) {
      listed = Arrays.copyOf(listed, ids.length);
      fitting = Arrays.copyOf(fitting, ids.length);
      unsure = Arrays.copyOf(unsure, ids.length);
    }
    return ids;
  }
}
