package org.seqshard.index.spill;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.PriorityQueue;
import org.seqshard.common.WorkMemory;

/** A stable external merge sort of byte records by two numbers, in some 16 MiB of heap. */
public final class RecordSorter implements AutoCloseable {
  private static final int RUN_BYTES = 1 << 22;
  private static final int RUN_RECORDS = 1 << 17;

  private static final int RECORD_BYTES = 32;

  private final WorkMemory.Peak memory = new WorkMemory.Peak();
  private final LongArrayList majors = new LongArrayList();
  private final LongArrayList minors = new LongArrayList();
  private final IntArrayList payloadStarts = IntArrayList.from(0);
  private final ByteWriter payloads = new ByteWriter();
  private final LongArrayList runStarts = LongArrayList.from(0);
  private final Spill runs;

  public RecordSorter(Path folder) {
    this.runs = new Spill(folder);
  }

  public void add(long major, long minor, MemorySegment payload) {
    memory.reach((long) RECORD_BYTES * majors.size() + 2 * (payloads.size() + payload.byteSize()));
    majors.add(major);
    minors.add(minor);
    int end = (int) payloads.raw(payload).segment().byteSize();
    payloadStarts.add(end);
    if (end > RUN_BYTES || majors.size() == RUN_RECORDS) {
      writeRun();
    }
  }

  /** Every record, by major key, then minor key, then order of arrival. Add none afterwards. */
  public Cursor sorted() {
    writeRun();
    MemorySegment all = runs.read();
    var cursor = new Cursor();
    for (int i = 0; i + 1 < runStarts.size(); i++) {
      var reader = new ByteReader(all.asSlice(0, runStarts.get(i + 1)), runStarts.get(i));
      cursor.enqueue(new Run(i, reader));
    }
    return cursor;
  }

  /** Reads sorted records, until the sorter is closed. */
  public static final class Cursor {
    private final PriorityQueue<Run> heads = new PriorityQueue<>();
    private long major;
    private long minor;
    private MemorySegment payload = MemorySegment.NULL;

    private Cursor() {}

    /** Moves to the next record; false at the end. */
    public boolean next() {
      Run run = heads.poll();
      if (run == null) {
        return false;
      }
      major = run.major;
      minor = run.minor;
      payload = run.reader.raw(run.reader.number());
      enqueue(run);
      return true;
    }

    private void enqueue(Run run) {
      if (run.reader.hasMore()) {
        run.major = run.reader.number();
        run.minor = run.reader.number();
        heads.add(run);
      }
    }

    public long major() {
      return major;
    }

    public long minor() {
      return minor;
    }

    public MemorySegment payload() {
      return payload;
    }
  }

  private void writeRun() {
    long[] major = majors.buffer;
    long[] minor = minors.buffer;
    int[] order =
        IndirectSort.mergesort(
            0, majors.size(), (a, b) -> compare(major[a], minor[a], major[b], minor[b]));
    var record = new ByteWriter();
    MemorySegment bytes = payloads.segment();
    for (int i : order) {
      int length = payloadStarts.get(i + 1) - payloadStarts.get(i);
      record.clear().number(major[i]).number(minor[i]).number(length);
      runs.write(record.raw(bytes.asSlice(payloadStarts.get(i), length)).segment());
    }
    runStarts.add(runs.size());
    majors.clear();
    minors.clear();
    payloadStarts.resize(1);
    payloads.clear();
  }

  private static int compare(long majorA, long minorA, long majorB, long minorB) {
    return majorA != majorB ? Long.compare(majorA, majorB) : Long.compare(minorA, minorB);
  }

  @Override
  public void close() {
    runs.close();
  }

  private static final class Run implements Comparable<Run> {
    private final int age;
    private final ByteReader reader;
    private long major;
    private long minor;

    Run(int age, ByteReader reader) {
      this.age = age;
      this.reader = reader;
    }

    @Override
    public int compareTo(Run other) {
      int order = compare(major, minor, other.major, other.minor);
      return order != 0 ? order : Integer.compare(age, other.age);
    }
  }
}
