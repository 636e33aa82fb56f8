package org.seqshard.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Strings by number, in two columns of a part: where each ends, and their UTF-8. Not thread-safe.
 */
public final class Names {
  private final Packed ends;
  private final Packed bytes;
  private final @Nullable String[] decoded;

  public Names(Part part, int firstColumn) {
    ends = part.column(firstColumn);
    bytes = part.column(firstColumn + 1);
    decoded = new String[ends.size()];
  }

  List<String> all() {
    List<String> names = new ArrayList<>(decoded.length);
    for (int number = 0; number < decoded.length; number++) {
      names.add(get(number));
    }
    return names;
  }

  public String get(int number) {
    String name = decoded[number];
    if (name == null) {
      int from = ends.listStart(number);
      byte[] utf8 = new byte[ends.getInt(number) - from];
      for (int i = 0; i < utf8.length; i++) {
        utf8[i] = (byte) bytes.get(from + i);
      }
      name = new String(utf8, UTF_8);
      decoded[number] = name;
    }
    return name;
  }

  /** Numbers strings in the order in which they first come. */
  static final class Writer {
    private final LongArrayList ends;
    private final LongArrayList bytes;
    private final Map<String, Integer> numbers = new HashMap<>();

    Writer(PartWriter part) {
      ends = part.numbers();
      bytes = part.numbers();
    }

    int number(String name) {
      int number = numbers.computeIfAbsent(name, _ -> ends.size());
      if (number == ends.size()) {
        for (byte b : name.getBytes(UTF_8)) {
          bytes.add(b);
        }
        ends.add(bytes.size());
      }
      return number;
    }
  }
}
