package org.seqshard.ingest.build;

import com.google.common.collect.Streams;
import java.util.List;
import org.seqshard.wire.FileList;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;

/** The files that a build has made for a range. So far only their builder has them. */
record BuiltFiles(Range range, String builder, List<FileRef> files) {
  static List<BuiltFiles> of(List<Range> ranges, String builder, List<FileList> files) {
    return Streams.zip(
            ranges.stream(),
            files.stream(),
            (range, made) -> new BuiltFiles(range, builder, made.getFilesList()))
        .toList();
  }
}
