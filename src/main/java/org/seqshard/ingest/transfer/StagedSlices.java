package org.seqshard.ingest.transfer;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.seqshard.index.bins.BinRecords;
import org.seqshard.index.delta.Template;
import org.seqshard.index.delta.TemplatePages;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.regions.TrackSlice;
import org.seqshard.wire.Addition;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.Range;
import org.seqshard.wire.TemplateRef;
import org.seqshard.wire.Upload;

/**
 * What a batch's uploads hold for one bin range, pulled from either holder of each, with the
 * stretches of their templates that its bins copy. All is readable until this is closed.
 */
public final class StagedSlices implements AutoCloseable {
  /** Keeps a request and the head of its reply small. */
  private static final int STRETCH_ENDS_A_CALL = 1 << 15;

  private final List<Parts.Pulled> pulled = new ArrayList<>();
  private final List<GenomeSlice> genomes = new ArrayList<>();
  private final List<TrackSlice> tracks = new ArrayList<>();
  private final SortedMap<Integer, MemorySegment> directories = new TreeMap<>();
  private final Map<TemplateRef, Template> templates = new HashMap<>();

  private record GenomeSlice(int sample, Upload upload, MemorySegment records) {}

  private record SampleBins(int sample, BinRecords records) {}

  /** Throws the last holder's failure if none has an upload to give. */
  public StagedSlices(Range range, List<Addition> additions, Parts parts) {
    try {
      pullSlices(range, additions, parts);
      genomes.stream()
          .filter(slice -> slice.upload().hasTemplate())
          .collect(groupingBy(slice -> slice.upload().getTemplate()))
          .forEach((file, users) -> templates.put(file, pullTemplate(file, users, parts)));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private void pullSlices(Range range, List<Addition> additions, Parts parts) {
    List<Parts.Want> wants = new ArrayList<>();
    additions.stream()
        .collect(groupingBy(addition -> Uploads.holders(addition.getUpload())))
        .forEach(
            (holders, own) -> {
              var request = PartsRequest.newBuilder();
              request
                  .getUploadsBuilder()
                  .setLow((int) range.getLow().getKey())
                  .setHigh((int) range.getHigh().getKey())
                  .addAllAdditions(own);
              wants.add(new Parts.Want(holders, request.build()));
            });
    pulled.add(parts.pull(wants));
    for (int i = 0; i < wants.size(); i++) {
      Iterator<MemorySegment> reply = pulled.getLast().of(i).iterator();
      for (Addition addition : wants.get(i).request().getUploads().getAdditionsList()) {
        add(addition, reply.next(), reply.next());
      }
    }
  }

  private void add(Addition addition, MemorySegment slice, MemorySegment directory) {
    int sample = addition.getSample();
    if (!addition.getTrack().isEmpty()) {
      tracks.add(new TrackSlice(addition.getTrack(), sample, addition.getGeneration(), slice));
    } else if (slice.byteSize() > 0) {
      genomes.add(new GenomeSlice(sample, addition.getUpload(), slice));
    }
    if (directory.byteSize() > 0) {
      directories.put(sample, directory);
    }
  }

  private Template pullTemplate(TemplateRef file, List<GenomeSlice> users, Parts parts) {
    var pages = new TemplatePages(file.getBytes());
    users.forEach(slice -> BinRecords.addPages(slice.records(), pages));
    List<String> holders =
        new ArrayList<>(
            users.stream()
                .flatMap(slice -> Uploads.holders(slice.upload()).stream())
                .distinct()
                .toList());
    List<Parts.Want> wants = new ArrayList<>();
    for (List<Long> ends : Lists.partition(Longs.asList(pages.stretches()), STRETCH_ENDS_A_CALL)) {
      var request = PartsRequest.newBuilder();
      request.getStretchesBuilder().setTemplate(file.getName()).addAllEnds(ends);
      Collections.shuffle(holders);
      wants.add(new Parts.Want(List.copyOf(holders), request.build()));
    }
    Parts.Pulled stretches = parts.pull(wants);
    pulled.add(stretches);
    return pages.template(
        IntStream.range(0, wants.size()).mapToObj(stretches::of).flatMap(List::stream).toList());
  }

  /** Gives each bin with its sample, by key and then by sample. */
  public void forEachBin(ObjIntConsumer<BinText> action) {
    var waiting =
        new PriorityQueue<>(
            Comparator.<SampleBins>comparingInt(bins -> bins.records().nextKey())
                .thenComparingInt(SampleBins::sample));
    for (GenomeSlice slice : genomes) {
      Template template = templates.getOrDefault(slice.upload().getTemplate(), Template.NONE);
      waiting.add(new SampleBins(slice.sample(), new BinRecords(slice.records(), template)));
    }
    while (!waiting.isEmpty()) {
      SampleBins next = waiting.remove();
      action.accept(next.records().next(), next.sample());
      if (next.records().hasNext()) {
        waiting.add(next);
      }
    }
  }

  public List<TrackSlice> tracks() {
    return tracks;
  }

  /** By sample. */
  public SortedMap<Integer, MemorySegment> directories() {
    return directories;
  }

  @Override
  public void close() {
    pulled.forEach(Parts.Pulled::close);
  }
}
