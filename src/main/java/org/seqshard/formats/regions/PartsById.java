package org.seqshard.formats.regions;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.seqshard.common.WorkMemory;
import org.seqshard.formats.regions.GeneParts.Part;

/** Gathers the nearby rows of each ID, and passes them on in an order that is not the file's. */
final class PartsById {
  private static final long MOST_WAITING_BYTES = 4 << 20;

  private final SequencedMap<String, List<Part>> waiting = new LinkedHashMap<>();
  private final WorkMemory.Peak memory = new WorkMemory.Peak();
  private final Comparator<Part> order;
  private final Consumer<Part> out;
  private long waitingBytes;

  PartsById(Comparator<Part> order, Consumer<Part> out) {
    this.order = order;
    this.out = out;
  }

  void add(String id, Part part) {
    waiting.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(part);
    waitingBytes += part.row().bytes();
    memory.reach(waitingBytes);
    while (waitingBytes > MOST_WAITING_BYTES) {
      passOn();
    }
  }

  void finish() {
    while (!waiting.isEmpty()) {
      passOn();
    }
  }

  private void passOn() {
    List<Part> parts = waiting.pollFirstEntry().getValue();
    parts.sort(order);
    for (Part part : parts) {
      waitingBytes -= part.row().bytes();
      out.accept(part);
    }
  }
}
