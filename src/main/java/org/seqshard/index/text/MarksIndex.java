package org.seqshard.index.text;

import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/** The MARKS files of a bin range, read as one. For one request, on one thread. */
public final class MarksIndex {
  private final List<PartFile> files;

  public MarksIndex(List<StoredFile> files) {
    this.files = PartFile.open(files);
  }

  /** A track's latest marks by family key. Finding them reads only the files' directories. */
  public IntFunction<Marks> of(String track) {
    int[] labels = new int[files.size()];
    for (int i = 0; i < labels.length; i++) {
      labels[i] = files.get(i).labels().indexOf(track);
    }
    return key -> {
      PartFile latest = null;
      int latestEntry = 0;
      int edition = 0;
      for (int i = 0; i < labels.length; i++) {
        PartFile file = files.get(i);
        for (int entry = file.firstEntry(key); file.isOf(entry, key); entry++) {
          if (file.label(entry) == labels[i] && file.edition(entry) > edition) {
            latest = file;
            latestEntry = entry;
            edition = file.edition(entry);
          }
        }
      }
      return latest == null ? Marks.NONE : new Marks(latest.part(latestEntry), edition);
    };
  }

  /** Writes the marks of the families from the low key up to the high one into one file. */
  public Optional<FileRef> merge(int lowKey, int highKey, FileStore store) {
    SortedSet<String> tracks = new TreeSet<>();
    files.forEach(file -> tracks.addAll(file.labels()));
    try (var out = new PartFileWriter(store, FileKind.MARKS)) {
      int key = PartFile.nextKey(files, lowKey);
      for (; key < highKey; key = PartFile.nextKey(files, key + 1)) {
        for (String track : tracks) {
          Marks marks = of(track).apply(key);
          if (marks.part != null) {
            out.copy(key, track, marks.edition, marks.part);
          }
        }
      }
      return out.finish();
    }
  }
}
