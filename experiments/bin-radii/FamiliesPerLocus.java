import com.carrotsearch.hppc.LongHashSet;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.seqshard.index.bins.BinRecords;
import org.seqshard.index.bins.GenomeStager;
import org.seqshard.index.bins.Guide;
import org.seqshard.index.bins.LandmarkTable;
import org.seqshard.index.bins.StagedGenome;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.store.FileStore;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

/**
 * In how many families a cohort of 50 Mb genomes stores a single-copy 32-mer of its first sample,
 * flanks included. With the program's jars on the class path:
 *
 * <pre>java FamiliesPerLocus.java whole|fragmented SAMPLES KEEPERS NODES</pre>
 *
 * The samples take turns at the nodes, and the nodes are dealt to keepers that do not know of each
 * other. With no keeper, each sample is cut by its own anchors.
 */
public class FamiliesPerLocus {
  public static void main(String[] args) throws IOException {
    var cohort = new Cohort(new CohortSpec(1, 50_000_000, 5, args[0].equals("fragmented"), false));
    int samples = Integer.parseInt(args[1]);
    var keepers = Stream.generate(LandmarkTable::new).limit(Integer.parseInt(args[2])).toList();
    var nodes = Stream.generate(LandmarkTable::new).limit(Integer.parseInt(args[3])).toList();
    IntFunction<Guide> guides =
        sample -> {
          int node = sample % nodes.size();
          return keepers.isEmpty()
              ? new LandmarkTable()
              : asking(nodes.get(node), keepers.get(node % keepers.size()));
        };

    Map<Long, Set<Integer>> families = new HashMap<>();
    var repeated = new LongHashSet();
    var seen = new LongHashSet();
    for (BinText text : bins(cohort, 0, guides.apply(0))) {
      int flank = (int) (text.bin().start() - text.bin().textStart());
      int end = (int) (text.bin().end() - text.bin().textStart());
      probes(text, flank, end, probe -> (seen.add(probe) ? seen : repeated).add(probe));
    }
    seen.removeAll(repeated);
    for (long probe : seen.toArray()) {
      families.put(probe, ConcurrentHashMap.newKeySet());
    }

    int done = 0;
    for (int upTo : IntStream.of(64, 200, 1000, 3000, 9000).filter(n -> n <= samples).toArray()) {
      IntStream.range(done, upTo)
          .parallel()
          .forEach(
              sample -> {
                for (BinText text : bins(cohort, sample, guides.apply(sample))) {
                  probes(
                      text,
                      0,
                      text.length(),
                      probe -> families.getOrDefault(probe, new HashSet<>()).add(text.bin().key()));
                }
              });
      done = upTo;
      int[] counts = families.values().stream().mapToInt(Set::size).sorted().toArray();
      System.out.printf(
          "%4d samples: mean %.2f, median %d, p99 %d, of %d loci%n",
          upTo,
          IntStream.of(counts).average().orElseThrow(),
          counts[counts.length / 2],
          counts[counts.length * 99 / 100],
          counts.length);
    }
  }

  static Guide asking(LandmarkTable own, Guide keeper) {
    return (landmarks, proposed) ->
        own.homes(
            landmarks,
            own.unknown(landmarks).length == 0 ? proposed : keeper.homes(landmarks, proposed));
  }

  static List<BinText> bins(Cohort cohort, int sample, Guide guide) {
    try (InputStream in = cohort.sample(sample).fasta().open()) {
      var store = FileStore.scratch(Files.createTempDirectory("families"));
      var file = GenomeStager.stage(GenomeStager.Source.text(in, ""), 16_384, guide, store).file();
      List<BinText> bins = new ArrayList<>();
      var records = new BinRecords(new StagedGenome(store.open(file)).slice(0, Candidate.KEYS));
      while (records.hasNext()) {
        bins.add(records.next());
      }
      store.names().forEach(store::delete);
      Files.delete(store.folder());
      return bins;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The 32-mers with six complementary pairs that no landmark needs: one in some 4,000. */
  static void probes(BinText text, int from, int to, LongConsumer visitor) {
    long[] words = text.bases();
    for (int word = from / 32; word * 32 < to && word + 1 < words.length; word++) {
      long paired = -1;
      for (int pair = 0; pair < 6; pair++) {
        paired &=
            Bases.join(words[word], words[word + 1], pair)
                ^ Bases.join(words[word], words[word + 1], 31 - pair);
      }
      for (paired &= paired >>> 1 & Bases.LOW_BITS; paired != 0; paired &= paired - 1) {
        int skipped = 31 - Long.numberOfTrailingZeros(paired) / 2;
        int at = word * 32 + skipped;
        if (at >= from && at < to && at + 32 <= text.length()) {
          long window = Bases.join(words[word], words[word + 1], skipped);
          visitor.accept(Math.min(window, Bases.reverseComplement(window)));
        }
      }
    }
  }
}
