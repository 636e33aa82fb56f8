package org.seqshard.index.regions;

import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.rows.FieldBytes;
import org.seqshard.rows.Row;
import org.seqshard.wire.Field;

/** A region of a list as a row. */
final class RegionRow extends Row {
  private static final int FIELDS = Field.values().length;

  /** A power of two. Samples repeat the same few names, which are thus decoded once a block. */
  private static final int CACHED_PER_FIELD = 64;

  private final long[] cachedAt = new long[FIELDS * CACHED_PER_FIELD];
  private final @Nullable Block[] cachedIn = new Block[cachedAt.length];
  private final @Nullable Object[] cached = new Object[cachedAt.length];
  private final TrackLists track;
  private final RegionList list;
  private int region;

  /** A row of whichever list the track is at. */
  RegionRow(TrackLists track) {
    this.track = track;
    this.list = track.list();
  }

  void moveTo(int region, long start, long end) {
    this.region = region;
    this.start = start;
    this.end = end;
    this.strand = Strand.ofCode(list.strand(region));
  }

  @Override
  public @Nullable Object value(Field field) {
    return switch (field) {
      case TRACK -> track.name();
      case CHROM -> decode(field, list.block(), list.chromAt());
      case NAME, TYPE, SCORE, ATTRIBUTES ->
          decode(field, list.block(), list.detailAt(StoredRegion.DETAILS.indexOf(field), region));
      default -> super.value(field);
    };
  }

  private @Nullable Object decode(Field field, Block block, long at) {
    if (field == Field.ATTRIBUTES) {
      // These can be too large to keep many of.
      return FieldBytes.decode(field, block.pool.blob(at));
    }
    int slot = field.getNumber() * CACHED_PER_FIELD + (int) (at % CACHED_PER_FIELD);
    if (cachedAt[slot] != at || cachedIn[slot] != block) {
      cachedAt[slot] = at;
      cachedIn[slot] = block;
      cached[slot] = FieldBytes.decode(field, block.pool.blob(at));
    }
    return cached[slot];
  }
}
