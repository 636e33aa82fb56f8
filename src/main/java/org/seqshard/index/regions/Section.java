package org.seqshard.index.regions;

import java.util.ArrayList;
import java.util.List;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.store.StoredFile;

/**
 * The blocks of one file that hold one track's regions, or its labels.
 *
 * @param entriesAt where its directory is, which has an entry for each block, by family
 */
record Section(StoredFile file, String track, boolean labels, long entriesAt, int blocks) {
  /** Of a file that {@link RegionWriter} wrote. */
  static List<Section> allOf(StoredFile file) {
    long sectionsAt = file.readLong(file.size() - Long.BYTES);
    var in = new ByteReader(file.read(sectionsAt, file.size() - Long.BYTES - sectionsAt), 0);
    List<Section> sections = new ArrayList<>();
    while (in.hasMore()) {
      sections.add(new Section(file, in.text(), in.number() == 1, in.number(), in.smallNumber()));
    }
    return sections;
  }
}
