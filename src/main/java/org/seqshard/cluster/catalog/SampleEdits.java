package org.seqshard.cluster.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.seqshard.wire.SampleEdit;
import org.seqshard.wire.SampleRecord;

/** An edit travels as what differs, so its command is no larger than its request. */
public final class SampleEdits {
  private SampleEdits() {}

  /** The edited record differs only in its tags, and in attributes and tracks that it has. */
  public static SampleEdit between(SampleRecord old, SampleRecord edited) {
    var edit =
        SampleEdit.newBuilder()
            .setSample(old.getId())
            .putAllAttributes(newIn(edited.getAttributesMap(), old.getAttributesMap()))
            .putAllTracks(newIn(edited.getTracksMap(), old.getTracksMap()));
    if (!edited.getTagsList().equals(old.getTagsList())) {
      edit.setRetags(true).addAllTags(edited.getTagsList());
    }
    return edit.build();
  }

  private static <V> Map<String, V> newIn(Map<String, V> edited, Map<String, V> old) {
    return Maps.filterEntries(edited, entry -> !entry.getValue().equals(old.get(entry.getKey())));
  }

  /**
   * The records that start, and after them those that the edits make, each made when it is read.
   */
  static Iterable<SampleRecord> added(
      Draft draft, List<SampleRecord> started, List<SampleEdit> edits) {
    Map<Integer, SampleEdit> open = new HashMap<>(Maps.uniqueIndex(edits, SampleEdit::getSample));
    List<Supplier<SampleRecord>> edited = new ArrayList<>();
    for (SampleRecord old : draft.samples.records()) {
      SampleEdit edit = old.getUntilVersion() == 0 ? open.remove(old.getId()) : null;
      if (edit != null) {
        edited.add(() -> apply(edit, old));
      }
    }
    Draft.require(open.isEmpty(), "%d of the samples are gone.", open.size());
    return Iterables.concat(started, Iterables.transform(edited, Supplier::get));
  }

  private static SampleRecord apply(SampleEdit edit, SampleRecord old) {
    return old.toBuilder()
        .clearTags()
        .addAllTags(edit.getRetags() ? edit.getTagsList() : old.getTagsList())
        .putAllAttributes(edit.getAttributesMap())
        .putAllTracks(edit.getTracksMap())
        .build();
  }
}
