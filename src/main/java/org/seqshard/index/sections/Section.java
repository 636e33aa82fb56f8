package org.seqshard.index.sections;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.store.StoredFile;

/**
 * The blocks of one file that belong together, such as one track's regions.
 *
 * @param number tells a track's sections apart
 * @param notes what holds for all its blocks
 * @param entriesAt where its directory is, which has an entry for each block, by family
 */
public record Section(
    StoredFile file, String track, int number, ByteString notes, long entriesAt, int blocks) {
  /** Of files that {@link SectionWriter} wrote. The files' order has no effect. */
  public static List<Section> allOf(List<StoredFile> files) {
    List<Section> sections = new ArrayList<>();
    for (StoredFile file :
        files.stream().sorted(Comparator.comparing(file -> file.ref().getName())).toList()) {
      for (ByteReader in = trailer(file); in.hasMore(); ) {
        sections.add(
            new Section(
                file,
                in.text(),
                in.smallNumber(),
                ByteString.copyFrom(requireNonNull(in.blob())),
                in.number(),
                in.smallNumber()));
      }
    }
    return sections;
  }

  /** The part of a file that lists its sections. */
  public static ByteReader trailer(StoredFile file) {
    long sectionsAt = file.readLong(file.size() - Long.BYTES);
    return new ByteReader(file.read(sectionsAt, file.size() - Long.BYTES - sectionsAt), 0);
  }
}
