package org.seqshard.ingest.commit;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.SampleEdits;
import org.seqshard.cluster.catalog.SampleMarks;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.ChangeRules;
import org.seqshard.common.engine.Dataset;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.wire.Addition;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.SampleEdit;
import org.seqshard.wire.SampleEffect;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.TrackRecord;
import org.seqshard.wire.Upload;

/** What a change comes to against one state: the records that start and end, and what to index. */
final class Revision {
  private final CatalogState state;
  private final Dataset stored;
  private final boolean replace;
  private final int generation;
  private final List<SampleRecord> started = new ArrayList<>();
  private final List<SampleEdit> edits = new ArrayList<>();
  private final List<Integer> ended = new ArrayList<>();
  private final List<Addition> additions = new ArrayList<>();
  private final Map<String, SampleEffect> effects = new HashMap<>();
  private int nextId;
  private long madeIn;

  /**
   * Throws if the change conflicts with what is stored.
   *
   * @param generation for new tracks; above that of every track ever committed
   * @param firstId for new samples
   */
  Revision(Change change, CatalogState state, int generation, int firstId) {
    this.state = state;
    this.stored = state.dataset();
    this.replace = change.replace();
    this.generation = generation;
    this.nextId = firstId;
    for (Change.Sample sample : change.samples()) {
      String genome = sample.genome();
      if (genome == null) {
        edit(sample, stored.sample(sample.name()));
      } else {
        put(sample, Receipts.parse(genome, FileKind.STAGED_GENOME));
      }
    }
    change.remove().forEach(this::remove);
    // The last record that is retained need not be the one that the removal ended.
    madeIn = Math.max(madeIn, SampleMarks.lastVersion(state, Set.copyOf(change.remove())));
  }

  /** The version that made it so, if the change finds nothing to do. */
  OptionalLong madeIn() {
    return altered().isEmpty() ? OptionalLong.of(madeIn) : OptionalLong.empty();
  }

  Map<String, SampleEffect> effects() {
    return effects;
  }

  /** The names of the samples that it does not leave as they are. */
  Set<String> altered() {
    return Set.copyOf(Maps.filterValues(effects, SampleMarks::alters).keySet());
  }

  List<Addition> additions() {
    return additions;
  }

  /** The first id that it leaves unused. */
  int nextId() {
    return nextId;
  }

  CommitVersion.Records records() {
    return CommitVersion.Records.newBuilder()
        .addAllStarted(started)
        .addAllEdits(edits)
        .addAllEnded(ended)
        .build();
  }

  CommitVersion.Builder toCommit() {
    return CommitVersion.newBuilder()
        .setParentVersion(state.version())
        .addAllStarted(started)
        .addAllEdits(edits)
        .addAllEnded(ended);
  }

  private void put(Change.Sample sample, Upload genome) {
    SampleRecord old = stored.find(sample.name()).orElse(null);
    if (old != null && !replace) {
      requireRepeat(sample, old, genome);
      madeIn = Math.max(madeIn, old.getAddedVersion());
      effects.put(sample.name(), SampleEffect.CONFIRMS_CONTENT);
    } else if (old != null && canKeepText(sample, old, genome)) {
      var record = old.toBuilder().clearTags().clearAttributes().clearTracks();
      SampleRecord next = describe(record, sample, old.getTracksMap());
      if (alters(next, old, SampleEffect.CONFIRMS_ALL)) {
        started.add(next);
      }
    } else {
      if (old != null) {
        ended.add(old.getId());
      }
      var record =
          SampleRecord.newBuilder()
              .setId(nextId++)
              .setName(sample.name())
              .setDigest(genome.getDigest())
              .setCut(genome.getCut())
              .setContigs(genome.getContigs())
              .setBases(genome.getBases());
      additions.add(Addition.newBuilder().setSample(record.getId()).setUpload(genome).build());
      started.add(describe(record, sample, Map.of()));
      effects.put(
          sample.name(), old == null ? SampleEffect.UNDOES_ALL : effect(old, started.getLast()));
    }
  }

  /** Two uploads of one genome may be cut differently, and a new track fits only its own cut. */
  private static boolean canKeepText(Change.Sample sample, SampleRecord old, Upload genome) {
    return old.getDigest().equals(genome.getDigest())
        && sample.tracks().entrySet().stream()
            .allMatch(track -> fits(old, track.getKey(), track.getValue()));
  }

  private static boolean fits(SampleRecord sample, String track, String receipt) {
    return isSame(sample.getTracksMap().get(track), receipt)
        || Receipts.parse(receipt, FileKind.STAGED_TRACK).getCut().equals(sample.getCut());
  }

  /**
   * Tracks and attributes that the sample has gained since do not stop a sheet from being a repeat.
   */
  private static void requireRepeat(Change.Sample sample, SampleRecord old, Upload genome) {
    if (!old.getDigest().equals(genome.getDigest())) {
      throw conflict(old, "another genome");
    }
    if (!Set.copyOf(old.getTagsList())
        .equals(Set.copyOf(Objects.requireNonNullElse(sample.tags(), List.of())))) {
      throw conflict(old, "other tags");
    }
    if (sample.attributes() != null
        && !old.getAttributesMap().entrySet().containsAll(sample.attributes().entrySet())) {
      throw conflict(old, "other attributes");
    }
    sample
        .tracks()
        .forEach(
            (name, receipt) -> {
              if (!isSame(old.getTracksMap().get(name), receipt)) {
                throw conflict(old, "no track \"" + name + "\" of this content");
              }
            });
  }

  private void edit(Change.Sample sample, SampleRecord old) {
    sample
        .tracks()
        .forEach(
            (name, receipt) -> {
              TrackRecord track = old.getTracksMap().get(name);
              if (track != null && !replace && !isSame(track, receipt)) {
                throw conflict(old, "another track \"" + name + "\"");
              }
            });
    SampleRecord edited = describe(old.toBuilder(), sample, old.getTracksMap());
    ChangeRules.checkEdit(old, edited);
    boolean onlyTags =
        sample.tracks().isEmpty() && (sample.attributes() == null || sample.attributes().isEmpty());
    if (alters(
        edited, old, onlyTags ? SampleEffect.CONFIRMS_TAGS : SampleEffect.CONFIRMS_CONTENT)) {
      edits.add(SampleEdits.between(old, edited));
      effects.put(old.getName(), onlyTags ? SampleEffect.EDITS_TAGS : asEdit(effect(old, edited)));
    }
  }

  private static SampleEffect asEdit(SampleEffect effect) {
    return switch (effect) {
      case ADDS_CONTENT -> SampleEffect.EDITS_BY_ADDING;
      case UNDOES_CONTENT -> SampleEffect.EDITS_CONTENT;
      default -> SampleEffect.EDITS_ALL;
    };
  }

  private SampleRecord describe(
      SampleRecord.Builder record, Change.Sample sample, Map<String, TrackRecord> oldTracks) {
    if (sample.tags() != null) {
      record.clearTags().addAllTags(sample.tags().stream().distinct().toList());
    }
    if (sample.attributes() != null) {
      record.putAllAttributes(sample.attributes());
    }
    new TreeMap<>(sample.tracks())
        .forEach(
            (name, receipt) -> {
              TrackRecord old = oldTracks.get(name);
              record.putTracks(
                  name, old != null && isSame(old, receipt) ? old : add(record, name, receipt));
            });
    return record.build();
  }

  private TrackRecord add(SampleRecord.Builder sample, String name, String receipt) {
    Upload upload = Receipts.parse(receipt, FileKind.STAGED_TRACK);
    if (!upload.getCut().equals(sample.getCut())) {
      throw new SeqshardException(
          ErrorCode.CONFLICT,
          "Track \"%s\" was uploaded for another genome than sample \"%s\" has. Nothing was changed."
              .formatted(name, sample.getName()));
    }
    additions.add(
        Addition.newBuilder()
            .setSample(sample.getId())
            .setTrack(name)
            .setGeneration(generation)
            .setUpload(upload)
            .build());
    return TrackRecord.newBuilder()
        .setGeneration(generation)
        .setRegions(upload.getRegions())
        .setLabelled(true)
        .setLongestRegion(upload.getLongestRegion())
        .setDigest(upload.getDigest())
        .build();
  }

  /** Notes the effect, too. */
  private boolean alters(SampleRecord record, SampleRecord old, SampleEffect ifSame) {
    boolean same = record.equals(old);
    if (same) {
      madeIn = Math.max(madeIn, old.getFromVersion());
    }
    effects.put(old.getName(), same ? ifSame : effect(old, record));
    return !same;
  }

  private static SampleEffect effect(SampleRecord old, SampleRecord next) {
    if (!old.getTagsList().equals(next.getTagsList())) {
      return SampleEffect.UNDOES_ALL;
    }
    boolean keepsAll =
        old.getId() == next.getId()
            && next.getAttributesMap().entrySet().containsAll(old.getAttributesMap().entrySet())
            && next.getTracksMap().entrySet().containsAll(old.getTracksMap().entrySet());
    return keepsAll ? SampleEffect.ADDS_CONTENT : SampleEffect.UNDOES_CONTENT;
  }

  /** A name that no retained version knows is taken for a typing error, not for a repeat. */
  private void remove(String name) {
    if (stored.find(name).isEmpty()
        && state.samples().stream().anyMatch(record -> record.getName().equals(name))) {
      effects.put(name, SampleEffect.CONFIRMS_ALL);
    } else {
      effects.put(name, SampleEffect.UNDOES_ALL);
      ended.add(stored.sample(name).getId());
    }
  }

  static boolean isSame(@Nullable TrackRecord track, String receipt) {
    Upload upload = Receipts.parse(receipt, FileKind.STAGED_TRACK);
    return track != null
        && List.of(upload.getDigest(), upload.getDigestAsWritten()).contains(track.getDigest());
  }

  private static SeqshardException conflict(SampleRecord old, String difference) {
    return new SeqshardException(
        ErrorCode.CONFLICT,
        "Sample \"%s\" is already stored, with %s. Use --replace to replace it. Nothing was changed."
            .formatted(old.getName(), difference));
  }
}
