package org.seqshard.index.marks;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.seqshard.common.engine.TrackHolders;
import org.seqshard.wire.TrackChoice;

/**
 * Contents of tracks, sorted into layers that each have one generation of a sample at most. A
 * sample's second generation of a track is in that track's second layer, and so on.
 */
public final class TrackLayers {
  /** By track and layer, each sample's generation. */
  private final Map<String, List<SortedMap<Integer, Integer>>> tracks = new TreeMap<>();

  /** Returns the content's layer, which is the same each time. */
  public int add(String track, int sample, int generation) {
    List<SortedMap<Integer, Integer>> layers =
        tracks.computeIfAbsent(track, _ -> new ArrayList<>());
    for (int layer = 0; ; layer++) {
      if (layer == layers.size()) {
        layers.add(new TreeMap<>());
      }
      if (layers.get(layer).computeIfAbsent(sample, _ -> generation) == generation) {
        return layer;
      }
    }
  }

  /** Track by track and layer by layer, with ascending runs. */
  List<TrackChoice> all() {
    List<TrackChoice> all = new ArrayList<>();
    tracks.forEach(
        (track, layers) -> {
          for (SortedMap<Integer, Integer> layer : layers) {
            var runs = TrackChoice.newBuilder().setTrack(track);
            layer.forEach((sample, generation) -> TrackHolders.add(runs, sample, generation));
            all.add(runs.build());
          }
        });
    return all;
  }
}
