import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.seqshard.formats.text.InputFile;
import org.seqshard.index.bins.BinRecords;
import org.seqshard.index.bins.GenomeStager;
import org.seqshard.index.bins.LandmarkTable;
import org.seqshard.index.bins.StagedGenome;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.range.BinRangeBuilder;
import org.seqshard.index.store.FileStore;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

/**
 * How much text a cohort shares at each bin radius. With the program's jars on the class path:
 *
 * <pre>java BinRadii.java 4096,16384 whole|fragmented|FASTA...</pre>
 *
 * The first two are 64 synthetic genomes of 10 Mb.
 */
public class BinRadii {
  record Sample(int id, BinRecords bins) {}

  public static void main(String[] args) throws Exception {
    List<InputFile> genomes = new ArrayList<>();
    if (args[1].matches("whole|fragmented")) {
      var cohort =
          new Cohort(new CohortSpec(1, 10_000_000, 2, args[1].equals("fragmented"), false));
      cohort.samples(0, 64).forEach(sample -> genomes.add(sample.fasta()));
    } else {
      for (int i = 1; i < args.length; i++) {
        genomes.add(InputFile.of(Path.of(args[i])));
      }
    }
    for (String radius : args[0].split(",")) {
      measure(genomes, Integer.parseInt(radius));
    }
  }

  static void measure(List<InputFile> genomes, int radius) throws Exception {
    var store = FileStore.scratch(Files.createTempDirectory("radii"));
    var waiting = new PriorityQueue<Sample>(Comparator.comparingInt(s -> s.bins().nextKey()));
    var guide = new LandmarkTable();
    long bases = 0;
    for (InputFile genome : genomes) {
      try (InputStream in = genome.open()) {
        var staged =
            GenomeStager.stage(GenomeStager.Source.text(in, genome.name()), radius, guide, store);
        bases += staged.bases();
        var bins =
            new BinRecords(new StagedGenome(store.open(staged.file())).slice(0, Candidate.KEYS));
        waiting.add(new Sample(waiting.size(), bins));
      }
    }
    long[] dictionary = {0};
    long bins = 0;
    Set<Integer> families = new HashSet<>();
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    try (var builder = new BinRangeBuilder(List.of(), store, (_, _, _, n) -> dictionary[0] += n)) {
      for (; !waiting.isEmpty(); bins++) {
        Sample next = waiting.remove();
        families.add(next.bins().nextKey());
        builder.add(next.id(), next.bins().next());
        if (next.bins().hasNext()) {
          waiting.add(next);
        }
      }
      long textBytes = builder.finish(List.of()).getFirst().getBytes();
      long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
      System.out.printf(
          "radius %6d: %5d bins a sample, %5d families, dictionary %.2f genomes, TEXT %.4f bytes a base, tiling %.1f ns a base%n",
          radius,
          bins / genomes.size(),
          families.size(),
          (double) dictionary[0] * genomes.size() / bases,
          (double) textBytes / bases,
          (double) nanos / bases);
    }
    store.names().forEach(store::delete);
    Files.delete(store.folder());
  }
}
