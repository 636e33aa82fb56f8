import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;
import org.seqshard.common.Disk;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.regions.RegionReader;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.sheet.SampleSheet;
import org.seqshard.index.bins.BinRecords;
import org.seqshard.index.bins.DeltaFasta;
import org.seqshard.index.bins.Directory;
import org.seqshard.index.bins.GenomeStager;
import org.seqshard.index.bins.LandmarkTable;
import org.seqshard.index.bins.StagedGenome;
import org.seqshard.index.delta.Template;
import org.seqshard.index.delta.TemplateIndex;
import org.seqshard.index.delta.TemplatePages;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.regions.TrackStager;
import org.seqshard.index.spill.Spill;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.FileStore;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.FileKind;

/**
 * One thread's CPU seconds and the bytes of each step from a FASTA file to a builder's bins.
 *
 * <p>Arguments: a sheet; or bases, samples and "whole" or "fragmented" for a synthetic cohort.
 */
public final class StageCosts {
  private static final int RADIUS = 16_384;
  private static final int HALO = 10_000;
  private static final int RANGES = 64;

  private final LandmarkTable guide = new LandmarkTable();
  private final FileStore store;
  private Template kept = Template.NONE;
  private long lapStart;

  private StageCosts(Path folder) {
    this.store = FileStore.scratch(folder);
  }

  public static void main(String[] args) throws IOException {
    List<SampleInput> samples =
        args.length == 1
            ? SampleSheet.read(Path.of(args[0])).samples()
            : new Cohort(
                    new CohortSpec(
                        1, Long.parseLong(args[0]), 23, args[2].equals("fragmented"), false))
                .samples(0, Integer.parseInt(args[1]));
    Path folder = Files.createTempDirectory("stage-costs");
    try {
      new StageCosts(folder).run(samples);
    } finally {
      Disk.delete(folder);
    }
  }

  private void run(List<SampleInput> samples) throws IOException {
    try (var words = new Spill(store.folder());
        var own = new Spill(store.folder());
        InputStream first = samples.getFirst().fasta().open()) {
      MemorySegment template = DeltaFasta.found(first, "first", words, own);
      lap("template", template.byteSize());
      var index = new TemplateIndex(Template.of(template));
      try (FileOutput out = store.create(FileKind.TEMPLATE)) {
        out.write(template);
        kept = Template.in(store.open(out.finish()));
      }
      lap("index", "");
      for (SampleInput sample : samples.subList(1, samples.size())) {
        System.out.printf("%n%s: ", sample.name());
        run(sample, template, index);
      }
      System.out.println();
    }
  }

  private void run(SampleInput sample, MemorySegment template, TemplateIndex index)
      throws IOException {
    var checksum = new CRC32C();
    try (InputStream in = sample.fasta().open()) {
      lap("open", "");
      byte[] buffer = new byte[1 << 16];
      for (int read = in.read(buffer); read >= 0; read = in.read(buffer)) {
        checksum.update(buffer, 0, read);
      }
    }
    lap("read", checksum.getValue());
    try (var pieces = new Spill(store.folder());
        InputStream in = sample.fasta().open()) {
      boolean related = DeltaFasta.code(in, "", index, pieces);
      lap("read and code", related ? pieces.size() : "unrelated");
      if (related) {
        var sent = new ByteArrayInputStream(pieces.read().toArray(ValueLayout.JAVA_BYTE));
        var source = new GenomeStager.Source(GenomeStager.Form.PACKED, sent, "", kept);
        var staged = GenomeStager.stage(source, RADIUS, guide, store);
        lap(
            "stage",
            staged.file().getBytes()
                + ", "
                + HexFormat.of().formatHex(staged.digest().toByteArray(), 0, 4));
        var genome = new StagedGenome(store.open(staged.file()));
        decode(genome, template);
        stageTracks(sample, Directory.read(genome.directory()));
      }
    }
  }

  private void decode(StagedGenome genome, MemorySegment template) {
    long fetched = 0;
    for (int low = 0; low < Candidate.KEYS; low += Candidate.KEYS / RANGES) {
      MemorySegment slice = genome.slice(low, low + Candidate.KEYS / RANGES);
      var pages = new TemplatePages(template.byteSize());
      BinRecords.addPages(slice, pages);
      long[] ends = pages.stretches();
      var stretches = new MemorySegment[ends.length / 2];
      for (int i = 0; i < ends.length; i += 2) {
        stretches[i / 2] = template.asSlice(ends[i], ends[i + 1] - ends[i]);
        fetched += ends[i + 1] - ends[i];
      }
      for (var records = new BinRecords(slice, pages.template(List.of(stretches)));
          records.hasNext(); ) {
        var _ = records.next();
      }
    }
    lap("decode", fetched);
  }

  private void stageTracks(SampleInput sample, Directory directory) throws IOException {
    for (var track : sample.tracks().entrySet()) {
      byte[] text;
      try (InputStream in = track.getValue().file().open()) {
        text = in.readAllBytes();
      }
      lap("read " + track.getKey(), text.length);
      try (var stager = new TrackStager(directory.bins(), HALO, store)) {
        var contigs = ContigLengths.of(sample.name(), directory.lengths());
        RegionReader.read(
            new ByteArrayInputStream(text),
            track.getValue().file().name(),
            track.getValue().options(),
            contigs,
            stager);
        lap("stage it", stager.finish().file().getBytes());
      }
    }
  }

  private void lap(String step, Object result) {
    long now = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    System.out.printf("%s %.2f s (%s); ", step, (now - lapStart) / 1e9, result);
    lapStart = now;
  }
}
