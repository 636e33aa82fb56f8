import java.util.SplittableRandom;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.tools.synth.Motifs;

/** Prints eight Alu-like motifs of the 50 Mb cohort, and then 600,000 single-copy ones. */
public class DrawMotifs {
  void main() {
    var motifs = new Motifs(new Cohort(CohortSpec.related(1, 50_000_000)), 1);
    var random = new SplittableRandom(1);
    var lines = new StringBuilder();
    for (int i = 0; i < 8 + 600_000; i++) {
      lines.append(i < 8 ? motifs.alu(random) : motifs.singleCopy(random)).append('\n');
    }
    System.out.print(lines);
  }
}
