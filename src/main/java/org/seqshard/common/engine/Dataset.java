package org.seqshard.common.engine;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Suggestion;
import org.seqshard.common.columns.TextTable;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.TrackChoice;

/** The samples, tags and tracks of one version. Immutable; every set returned is a fresh copy. */
public final class Dataset {
  /** Release 0.1.0 gave labels to the names of no larger track. */
  private static final int ALWAYS_LABELLED_REGIONS = 1 << 17;

  private final long version;
  private final List<SampleRecord> samples;
  private final Map<String, SampleRecord> byName = new HashMap<>();
  private final Map<String, BitSet> byTag = new TreeMap<>();
  private final Map<String, Track> tracks = new TreeMap<>();
  private final BitSet all = new BitSet();
  private final TextTable names;

  /**
   * A track across the samples that have it.
   *
   * @param labelled whether all their regions can be looked up by name
   * @param mostCovered no sample has a greater share of its bases in the regions; may be over 1
   */
  public record Track(
      TrackChoice choice, long regions, boolean labelled, long longestRegion, double mostCovered) {}

  /** Takes from the records those that hold at the version. */
  public Dataset(long version, List<SampleRecord> records) {
    this.version = version;
    this.samples =
        records.stream()
            .filter(r -> r.getFromVersion() <= version)
            .filter(r -> r.getUntilVersion() == 0 || version < r.getUntilVersion())
            .sorted(Comparator.comparingInt(SampleRecord::getId))
            .toList();
    int ids = samples.isEmpty() ? 0 : samples.getLast().getId() + 1;
    List<String> nameById = new ArrayList<>(Collections.nCopies(ids, ""));
    Map<String, List<SampleRecord>> holders = new HashMap<>();
    for (SampleRecord sample : samples) {
      all.set(sample.getId());
      byName.put(sample.getName(), sample);
      nameById.set(sample.getId(), sample.getName());
      for (String tag : sample.getTagsList()) {
        byTag.computeIfAbsent(tag, _ -> new BitSet()).set(sample.getId());
      }
      for (String track : sample.getTracksMap().keySet()) {
        holders.computeIfAbsent(track, _ -> new ArrayList<>()).add(sample);
      }
    }
    holders.forEach((track, holding) -> tracks.put(track, summarize(track, holding)));
    this.names = new TextTable(nameById);
  }

  private static Track summarize(String track, List<SampleRecord> holders) {
    var choice = TrackChoice.newBuilder().setTrack(track);
    long regions = 0;
    boolean labelled = true;
    long longest = 0;
    double covered = 0;
    for (SampleRecord sample : holders) {
      var record = sample.getTracksOrThrow(track);
      TrackHolders.add(choice, sample.getId(), record.getGeneration());
      regions += record.getRegions();
      labelled &= record.getLabelled() || record.getRegions() <= ALWAYS_LABELLED_REGIONS;
      longest = Math.max(longest, record.getLongestRegion());
      double bases = (double) record.getRegions() * record.getLongestRegion();
      covered = Math.max(covered, bases / Math.max(1, sample.getBases()));
    }
    return new Track(choice.build(), regions, labelled, longest, covered);
  }

  /** A sample set as scans carry it. */
  public static ByteString toBytes(BitSet ids) {
    return ByteString.copyFrom(ids.toByteArray());
  }

  public static BitSet toIds(ByteString bytes) {
    return BitSet.valueOf(bytes.asReadOnlyByteBuffer());
  }

  public long version() {
    return version;
  }

  /** In order of id. */
  public List<SampleRecord> samples() {
    return samples;
  }

  /** Sample names by id. */
  public TextTable names() {
    return names;
  }

  public BitSet allIds() {
    return (BitSet) all.clone();
  }

  public Set<String> tagNames() {
    return Collections.unmodifiableSet(byTag.keySet());
  }

  public Set<String> trackNames() {
    return Collections.unmodifiableSet(tracks.keySet());
  }

  public Optional<SampleRecord> find(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  /** Like {@link #tagged} and {@link #track}, refuses an unknown name and suggests the nearest. */
  public SampleRecord sample(String name) {
    return known("sample", name, byName);
  }

  public BitSet tagged(String tag) {
    return (BitSet) known("tag", tag, byTag).clone();
  }

  public Track track(String name) {
    return known("track", name, tracks);
  }

  private <T> T known(String kind, String name, Map<String, T> values) {
    T value = values.get(name);
    if (value == null) {
      throw unknown(kind, name, values.keySet());
    }
    return value;
  }

  /** The error for a name that this version lacks. It suggests the nearest of the known ones. */
  public SeqshardException unknown(String kind, String name, Collection<String> known) {
    return new SeqshardException(
        ErrorCode.UNKNOWN_NAME,
        "Version %d has no %s \"%s\".%s"
            .formatted(version, kind, name, Suggestion.didYouMean(name, known)));
  }
}
