package org.seqshard.index.text;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.store.StoredFile;

/** A file that {@link PartFileWriter} wrote. For one request, on one thread. */
final class PartFile {
  private static final Comparator<StoredFile> BY_NAME =
      Comparator.comparing(file -> file.ref().getName());

  private final StoredFile file;
  private final Packed keys;
  private final Packed labels;
  private final List<String> labelNames;
  private final Packed starts;

  private PartFile(StoredFile file) {
    this.file = file;
    long trailer = file.size() - Long.BYTES;
    Part directory = new Part(file, file.readLong(trailer), trailer);
    keys = directory.column(0);
    labels = directory.column(1);
    starts = directory.column(3);
    labelNames = new Names(directory, 4).all();
  }

  /** In order of name, so that the same files always give the same rows in the same order. */
  static List<PartFile> open(List<StoredFile> files) {
    List<StoredFile> sorted = new ArrayList<>(files);
    sorted.sort(BY_NAME);
    List<PartFile> opened = new ArrayList<>(sorted.size());
    for (StoredFile file : sorted) {
      opened.add(new PartFile(file));
    }
    return opened;
  }

  /** The least key from this one up that any of the files has, or {@link Candidate#KEYS}. */
  static int nextKey(List<PartFile> files, int from) {
    int next = Candidate.KEYS;
    for (PartFile file : files) {
      int entry = file.firstEntry(from);
      if (entry < file.keys.size()) {
        next = Math.min(next, file.keys.getInt(entry));
      }
    }
    return next;
  }

  /** One more than the greatest key. */
  int endKey() {
    return keys.getInt(keys.size() - 1) + 1;
  }

  /** Labels by number. */
  List<String> labels() {
    return labelNames;
  }

  /** The first entry of the directory whose family has at least this key. */
  int firstEntry(int key) {
    return keys.floor(0, keys.size(), key - 1L) + 1;
  }

  boolean isOf(int entry, int key) {
    return entry < keys.size() && keys.get(entry) == key;
  }

  int label(int entry) {
    return labels.getInt(entry);
  }

  Part part(int entry) {
    return new Part(file, starts.get(entry), starts.get(entry + 1));
  }
}
