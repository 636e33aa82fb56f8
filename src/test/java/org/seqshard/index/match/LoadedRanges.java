package org.seqshard.index.match;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.seqshard.common.Region;
import org.seqshard.common.engine.TrackHolders;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.marks.TrackLayers;
import org.seqshard.index.match.RandomGenomes.Genome;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.range.BinRangeBuilder;
import org.seqshard.index.range.BinRangeFiles;
import org.seqshard.index.regions.StagedTrack;
import org.seqshard.index.regions.TrackSlice;
import org.seqshard.index.regions.TrackStager;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.text.NewText;
import org.seqshard.index.text.TextIndex;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.TrackChoice;

/** Bin ranges that are built, merged and split as a cluster would, beside what was put in them. */
final class LoadedRanges {
  record Track(String name, int sample, int generation, List<Region> regions) {}

  /** Text that is sought with so many mismatches more than a query allows. */
  private record Piece(int key, int offset, long[] bases, int length, int slack) {}

  final class Pieces implements NewText {
    @Override
    public void piece(int key, int offset, long[] bases, int length) {
      pieces.add(new Piece(key, offset, bases.clone(), length, slack));
    }

    @Override
    public void variant(int key, int offset, long[] bases, int length) {
      pieces.add(new Piece(key, offset, bases.clone(), length, 0));
    }

    @Override
    public int slack() {
      return slack;
    }
  }

  final Map<Integer, Genome> genomes = new TreeMap<>();
  final List<Track> tracks = new ArrayList<>();

  private final FileStore store;
  private final int halo;
  private final int slack;
  private final TreeMap<Integer, List<FileRef>> filesByLowKey = new TreeMap<>();
  private final List<Piece> pieces = new ArrayList<>();

  LoadedRanges(FileStore store, int halo, int slack) {
    this.slack = slack;
    this.store = store;
    this.halo = halo;
    filesByLowKey.put(0, new ArrayList<>());
  }

  /** One build. A track replaces any that its sample has of the same name. */
  void load(Map<Integer, Genome> batch, List<Track> newTracks) {
    genomes.putAll(batch);
    Map<Track, StagedTrack> staged = new HashMap<>();
    for (Track track : newTracks) {
      tracks.removeIf(old -> old.sample == track.sample && old.name.equals(track.name));
      tracks.add(track);
      try (var stager = new TrackStager(genomes.get(track.sample).bins(), halo, store)) {
        track.regions.forEach(stager);
        staged.put(track, new StagedTrack(store.open(stager.finish().file())));
      }
    }
    List<Map.Entry<Integer, BinText>> bins = new ArrayList<>();
    batch.forEach(
        (id, genome) -> genome.bins().forEach(bin -> bins.add(Map.entry(id, genome.text(bin)))));
    bins.sort(Comparator.comparingInt(bin -> bin.getValue().bin().key()));
    filesByLowKey.forEach(
        (low, files) -> {
          int high = high(low);
          try (var builder = new BinRangeBuilder(store.open(files), store, new Pieces())) {
            for (var bin : bins) {
              if (bin.getValue().bin().key() >= low && bin.getValue().bin().key() < high) {
                builder.add(bin.getKey(), bin.getValue());
              }
            }
            files.addAll(
                builder.finish(
                    newTracks.stream()
                        .map(
                            t ->
                                new TrackSlice(
                                    t.name, t.sample, t.generation, staged.get(t).slice(low, high)))
                        .toList()));
          }
        });
  }

  /** Forgets what the builds told of their text, and asks the files for it, stretch by stretch. */
  void describe(Random random) {
    pieces.clear();
    for (BinRange range : open()) {
      TextIndex text = range.text();
      for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
        for (int from = 0, to; from < text.family(key).dictionary().length(); from = to) {
          to = from + 1 + random.nextInt(500);
          text.family(key).describe(from, to, new Pieces());
        }
      }
    }
  }

  private int high(int low) {
    Integer next = filesByLowKey.higherKey(low);
    return next == null ? Candidate.KEYS : next;
  }

  void remove(int sample) {
    genomes.remove(sample);
    tracks.removeIf(track -> track.sample == sample);
  }

  void mergeSome(Random random) {
    filesByLowKey.forEach(
        (low, files) -> {
          List<FileRef> chosen = files.stream().filter(_ -> random.nextInt(3) > 0).toList();
          chosen.forEach(files::remove);
          files.addAll(merged(chosen, low, high(low)));
          Collections.shuffle(files, random);
        });
  }

  void split(int key) {
    int low = filesByLowKey.floorKey(key);
    int high = high(low);
    List<FileRef> files = filesByLowKey.get(low);
    filesByLowKey.put(low, merged(files, low, key));
    filesByLowKey.put(key, merged(files, key, high));
  }

  private List<FileRef> merged(List<FileRef> files, int low, int high) {
    List<FileRef> merged = new ArrayList<>();
    for (FileKind kind : files.stream().map(FileRef::getKind).distinct().toList()) {
      var ofKind = store.open(files.stream().filter(file -> file.getKind() == kind).toList());
      BinRangeFiles.merge(ofKind, low, high, genomes::containsKey, this::retains, store)
          .ifPresent(merged::add);
    }
    return merged;
  }

  void rebuild() {
    var holders = new TrackLayers();
    tracks.forEach(t -> holders.add(t.name, t.sample, t.generation));
    pieces.clear();
    filesByLowKey.replaceAll(
        (_, files) ->
            BinRangeFiles.rebuild(
                store.open(files), ids(), this::retains, holders, store, new Pieces()));
  }

  private boolean retains(String name, int sample, int generation) {
    return tracks.stream()
        .anyMatch(t -> t.name.equals(name) && t.sample == sample && t.generation == generation);
  }

  BitSet ids() {
    var ids = new BitSet();
    genomes.keySet().forEach(ids::set);
    return ids;
  }

  TrackChoice choice(String name) {
    Map<Integer, BitSet> holders = new HashMap<>();
    for (Track track : tracks) {
      if (track.name.equals(name)) {
        holders.computeIfAbsent(track.generation, _ -> new BitSet()).set(track.sample);
      }
    }
    var choice = TrackChoice.newBuilder().setTrack(name);
    holders.forEach(
        (generation, ids) -> ids.stream().forEach(id -> TrackHolders.add(choice, id, generation)));
    return choice.build();
  }

  List<BinRange> open() {
    return filesByLowKey.values().stream().map(files -> BinRange.open(store.open(files))).toList();
  }

  long indexedBases() {
    return pieces.stream().mapToLong(Piece::length).sum();
  }

  /** What a suffix array of the pieces may give: every whole window that fits, and some others. */
  long[] candidates(List<Pattern> patterns, Random random) {
    var found = LongStream.builder();
    for (int pattern = 0; pattern < patterns.size(); pattern++) {
      var probe = patterns.get(pattern).probe();
      for (Piece piece : pieces) {
        for (int at = 0; at + Bases.WINDOW <= piece.length; at++) {
          if (probe.mismatches(Bases.window(piece.bases, at))
              <= probe.maxMismatches() + piece.slack) {
            found.add(Candidate.of(piece.key, piece.offset + at, pattern));
          }
        }
        if (random.nextInt(4) == 0) {
          int offset = piece.offset + random.nextInt(200);
          found.add(Candidate.of(piece.key + random.nextInt(2), offset, pattern));
        }
      }
    }
    return found.build().sorted().toArray();
  }
}
