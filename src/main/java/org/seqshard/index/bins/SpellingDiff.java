package org.seqshard.index.bins;

import com.carrotsearch.hppc.IntIntHashMap;
import com.google.common.primitives.Ints;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;

/**
 * Codes a bin's {@link Spelling} against that of a like bin. An indel changes one distance, and so
 * mostly one byte. Each step copies some of the template, and what is left of it ends the spelling.
 *
 * <pre>
 * number  twice the bytes to copy; then a byte that replaces the template's next. Or
 * number  twice the bytes to copy, plus one; then a blob of new bytes, and a number: the place in
 *         the template at which to go on
 * </pre>
 *
 * Not thread-safe.
 */
public final class SpellingDiff {
  /** So many equal bytes show where a spelling rejoins the template. */
  private static final int ANCHOR_BYTES = Integer.BYTES;

  private final byte[] template;
  private final IntIntHashMap anchors = new IntIntHashMap(0);

  public SpellingDiff(byte[] template) {
    this.template = template;
  }

  /** Empty if the spelling is the template. */
  public byte[] encode(byte[] spelling) {
    var out = new ByteWriter();
    for (int at = 0, place = 0; ; ) {
      int same = Arrays.mismatch(spelling, at, spelling.length, template, place, template.length);
      if (same < 0) {
        return out.toArray();
      }
      at += same;
      place += same;
      if (rejoinsSoon(spelling, at, place)) {
        out.number(2L * same).raw(MemorySegment.ofArray(spelling).asSlice(at, 1));
        at++;
        place++;
      } else {
        int end = at;
        while (end < spelling.length && placeOf(spelling, end) < 0) {
          end++;
        }
        place = end < spelling.length ? placeOf(spelling, end) : template.length;
        out.number(2L * same + 1).blob(Arrays.copyOfRange(spelling, at, end)).number(place);
        at = end;
      }
    }
  }

  /** Whether a differing byte stands for one of the template's, as the bytes after it suggest. */
  private boolean rejoinsSoon(byte[] spelling, int at, int place) {
    int left = Math.min(spelling.length - at, template.length - place);
    int equal = 0;
    for (int i = 1; i < Math.min(left, 2 * ANCHOR_BYTES); i++) {
      equal += spelling[at + i] == template[place + i] ? 1 : 0;
    }
    return left > 0 && equal >= Math.min(left / 2 - 1, ANCHOR_BYTES);
  }

  private int placeOf(byte[] spelling, int at) {
    if (anchors.isEmpty()) {
      for (int place = template.length - ANCHOR_BYTES; place >= 0; place--) {
        anchors.put(anchor(template, place), place);
      }
    }
    return at + ANCHOR_BYTES > spelling.length
        ? -1
        : anchors.getOrDefault(anchor(spelling, at), -1);
  }

  private static int anchor(byte[] bytes, int at) {
    return Ints.fromBytes(bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]);
  }

  public byte[] apply(MemorySegment diff) {
    var out = new ByteWriter();
    MemorySegment source = MemorySegment.ofArray(template);
    long place = 0;
    for (var in = new ByteReader(diff, 0); in.hasMore(); ) {
      long step = in.number();
      out.raw(source.asSlice(place, step / 2));
      if (step % 2 == 0) {
        out.raw(in.raw(1));
        place += step / 2 + 1;
      } else {
        out.raw(in.raw(in.number() - 1));
        place = in.number();
      }
    }
    return out.raw(source.asSlice(place)).toArray();
  }
}
