package org.seqshard.index.text;

import java.util.List;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.store.StoredFile;

/** The TEXT files of a bin range, read as one. For one request, on one thread. */
public final class TextIndex {
  private final List<PartFile> files;

  public TextIndex(List<StoredFile> files) {
    this.files = PartFile.open(files);
  }

  /** The least family key from this one up, or {@link Candidate#KEYS} if there is none. */
  public int nextFamily(int fromKey) {
    return PartFile.nextKey(files, fromKey);
  }

  /** One more than the greatest family key. */
  public int endKey() {
    int end = 0;
    for (PartFile file : files) {
      end = Math.max(end, file.endKey());
    }
    return end;
  }

  /** Reads only the files' directories. Empty for a family that the range does not hold. */
  public FamilyText family(int key) {
    var family = new FamilyText(key);
    for (PartFile file : files) {
      for (int entry = file.firstEntry(key); file.isOf(entry, key); entry++) {
        family.add(file.labels().get(file.label(entry)), file.part(entry));
      }
    }
    return family;
  }
}
