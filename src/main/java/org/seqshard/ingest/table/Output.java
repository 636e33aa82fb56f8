package org.seqshard.ingest.table;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Holder;
import org.seqshard.wire.TaskResult;

/** What the stages so far have made for one range, and where that is. */
final class Output {
  /** By the keys of their tasks. */
  final Map<Long, TaskResult> results = new LinkedHashMap<>();

  final List<FileRef> files;
  List<FileRef> staged;

  /** These have the files, synced and claimed. */
  final Set<Holder> holders = new LinkedHashSet<>();

  /** These holders have the staged files too, and will hand the results to a later coordinator. */
  final Set<Holder> keepers = new LinkedHashSet<>();

  /** The holders that have fetched the range's own files too, with the fingerprint of those. */
  final Map<Holder, Long> filled = new HashMap<>();

  /**
   * The nodes that failed to copy it, each with the number of holders that it could choose from.
   */
  final Map<Holder, Integer> failed = new LinkedHashMap<>();

  final Set<Holder> copying = new HashSet<>();

  /** Whether a node has been told to spread the files, and which one until it answers. */
  boolean spread;

  @Nullable Holder spreader;
  @Nullable SeqshardException failure;

  /** Nothing yet. */
  Output() {
    this.files = List.of();
    this.staged = List.of();
  }

  /** The builder has all that came before, which was its input. */
  Output(Output before, long key, TaskResult result, Holder builder) {
    results.putAll(before.results);
    results.put(key, result);
    this.files = Stream.concat(before.files.stream(), result.getFilesList().stream()).toList();
    this.staged = Stream.concat(before.staged.stream(), result.getStagedList().stream()).toList();
    holders.add(builder);
    keepers.add(builder);
  }

  /** Returns the staged files, and forgets them and the results that name them. */
  List<FileRef> takeStaged() {
    List<FileRef> taken = staged;
    staged = List.of();
    results.values().removeIf(result -> result.getStagedCount() > 0);
    return taken;
  }

  List<FileRef> all() {
    return Stream.concat(files.stream(), staged.stream()).toList();
  }

  boolean isEmpty() {
    return files.isEmpty() && staged.isEmpty();
  }

  boolean isAt(Holder node) {
    return files.isEmpty() || holders.contains(node);
  }

  boolean isKept(Crew crew) {
    return isEmpty() || crew.live(keepers).size() >= crew.minCopies();
  }

  /** One that failed is tried again once there is another holder, since its link may be cut. */
  boolean mayCopyTo(Holder node) {
    return failed.getOrDefault(node, -1) < holders.size();
  }
}
