package org.seqshard.index.text;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.store.StoredFile;

/**
 * The {@link Excerpt}s that have been made of one set of TEXT files. None is dropped to make room
 * for another, so text that outgrows the heap's share costs what it would without them. The
 * collector may take them all back. Thread-safe: a race may lose an excerpt, which is then made
 * again.
 */
public final class Excerpts {
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 8;
  private static final long BYTES_AT_ONCE = 1 << 18;

  /** Those of a set in use go too in the end, since other repeats may be asked for by then. */
  private static final Cache<List<String>, Excerpts> BY_FILES =
      Caffeine.newBuilder()
          .expireAfterAccess(Duration.ofMinutes(1))
          .expireAfterWrite(Duration.ofHours(1))
          .softValues()
          .scheduler(Scheduler.systemScheduler())
          .executor(Runnable::run)
          .build();

  private final Map<Integer, @Nullable Excerpt[]> byFamily = new ConcurrentHashMap<>();
  private final AtomicLong bytes = new AtomicLong();

  private Excerpts() {}

  public static Excerpts of(List<StoredFile> textFiles) {
    List<String> names = textFiles.stream().map(file -> file.ref().getName()).toList();
    return BY_FILES.get(names, _ -> new Excerpts());
  }

  /** How many bytes a request may take for excerpts before it asks again. */
  public static long room() {
    long room = MOST_BYTES;
    for (Excerpts excerpts : BY_FILES.asMap().values()) {
      room -= excerpts.bytes.get();
    }
    return Math.min(room, BYTES_AT_ONCE);
  }

  /** A family's table, for {@link #first}. */
  public @Nullable Excerpt @Nullable [] cells(int key) {
    return byFamily.get(key);
  }

  /** The first of the cell that has an offset, for {@link #find}. */
  public static @Nullable Excerpt first(@Nullable Excerpt @Nullable [] cells, int offset) {
    int cell = offset / Excerpt.CELL;
    return cells != null && cell < cells.length ? cells[cell] : null;
  }

  /** The one that has an offset, if it has been made. */
  public static @Nullable Excerpt find(@Nullable Excerpt first, int offset) {
    Excerpt excerpt = first;
    while (excerpt != null && !excerpt.has(offset)) {
      excerpt = excerpt.next;
    }
    return excerpt;
  }

  public boolean has(int key, int offset) {
    return find(first(cells(key), offset), offset) != null;
  }

  /** Makes the one that has an offset of the dictionary, and returns the bytes taken. */
  public long make(int key, int offset, ExcerptWriter writer) {
    long taken = byFamily.containsKey(key) ? 0 : (long) Integer.BYTES * writer.cells();
    @Nullable Excerpt[] cells = byFamily.computeIfAbsent(key, _ -> new Excerpt[writer.cells()]);
    Excerpt made = writer.write(offset, first(cells, offset));
    cells[offset / Excerpt.CELL] = made;
    taken += made.bytes();
    bytes.addAndGet(taken);
    return taken;
  }
}
