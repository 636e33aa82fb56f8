package org.seqshard.common.columns;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Strings by number, shared by many rows and batches so that each is encoded once. Thread-safe. */
public final class TextTable {
  private final List<String> texts;
  private final Map<Object, Object> byEncoding = new ConcurrentHashMap<>(1);

  public TextTable(List<String> texts) {
    this.texts = List.copyOf(texts);
  }

  public List<String> texts() {
    return texts;
  }

  public String text(int code) {
    return texts.get(code);
  }

  /** All the texts in some other form, which the table keeps for later calls with an equal one. */
  @SuppressWarnings("unchecked") // Each value was made by its key.
  public <T> T encoded(Function<? super List<String>, T> encoding) {
    return (T) byEncoding.computeIfAbsent(encoding, _ -> encoding.apply(texts));
  }
}
