import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.seqshard.common.Cancellation;
import org.seqshard.common.InParallel;
import org.seqshard.common.columns.Result;
import org.seqshard.formats.output.OutputFormat;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.query.sql.Query;
import org.seqshard.query.sql.Sql;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.reference.Reference;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.tools.synth.Motifs;

/**
 * Compares a cluster of large one-contig genomes with the reference, which streams the same cohort,
 * so that no FASTA file is written.
 *
 * <pre>
 * ./seqshard synth --load --size 3G --chromosomes 1 --samples 4
 * java -cp 'APP/seqshard.jar:APP/lib/*' RealSize.java URL TOKEN_FILE 3000000000 4
 * </pre>
 */
public class RealSize {
  public static void main(String[] args) throws IOException {
    var cohort = new Cohort(new CohortSpec(1, Long.parseLong(args[2]), 1, false, false));
    List<SampleInput> samples = cohort.samples(0, Integer.parseInt(args[3]));
    String token = Files.readString(Path.of(args[1])).strip();
    boolean equal = true;
    try (var client = new Client(List.of(URI.create(args[0])), token);
        var reference = new Reference(samples)) {
      for (String sql : queries(new Motifs(cohort, samples.size()))) {
        equal &= sameRows(client, reference, sql);
      }
      equal &= !InParallel.map(samples, 2, sample -> sameExport(client, sample)).contains(false);
    }
    System.exit(equal ? 0 : 1);
  }

  private static List<String> queries(Motifs motifs) {
    var random = new SplittableRandom(1);
    List<String> chosen = new ArrayList<>(List.of(motifs.repeat(random)));
    for (int i = 0; i < 3; i++) {
      chosen.add(Motifs.altered(motifs.singleCopyIn(Cohort.GENE, random), i % 3, random));
    }
    return List.of(
        "SELECT sample, contigs, bases FROM samples",
        "SELECT sample, track, chrom, chrom_start, chrom_end, name FROM regions",
        "SELECT motif, sample, chrom, chrom_start, strand, mismatches"
            + " FROM matches WHERE mismatches <= 2 AND motif IN "
            + chosen.stream().collect(Collectors.joining("', '", "('", "')")),
        // The reference tries every region for every hit, so this keeps to 5 Mb around 2^31.
        "SELECT sample, count(*), min(chrom_start), max(chrom_start) FROM matches"
            + " WHERE mismatches <= 2 AND chrom_start BETWEEN 2145000000 AND 2150000000"
            + " AND motif = '%s' AND inside(locus, 'gene') GROUP BY sample"
                .formatted(chosen.getFirst()));
  }

  private static boolean sameRows(Client client, Reference reference, String sql)
      throws IOException {
    long start = System.nanoTime();
    List<String> found = client.query(sql).text().lines().sorted().toList();
    double seconds = (System.nanoTime() - start) / 1e9;
    var expected = new ByteArrayOutputStream();
    Result result = new Sql(Sql.Mode.REFERENCE).run(Query.of(sql), reference, new Cancellation());
    try (var _ = result.rows()) {
      OutputFormat.named("tsv").write(result, expected);
    }
    boolean equal =
        expected.toString(StandardCharsets.UTF_8).lines().sorted().toList().equals(found);
    long far = found.stream().filter(RealSize::hasNumberPastInts).count();
    System.out.printf(
        "%s: %,d rows, %,d past 2^31, in %.1f s: %.60s%n",
        equal ? "equal" : "DIFFERENT", found.size() - 1, far, seconds, sql);
    return equal;
  }

  private static boolean hasNumberPastInts(String row) {
    for (String cell : row.split("\t")) {
      if (cell.matches("\\d{10}") && Long.parseLong(cell) > Integer.MAX_VALUE) {
        return true;
      }
    }
    return false;
  }

  private static boolean sameExport(Client client, SampleInput sample) {
    try (InputStream made = sample.fasta().open();
        var exported = client.send(Call.get("/v1/fasta").with("sample", sample.name()))) {
      boolean equal = withoutLineEnds(exported.body()).equals(withoutLineEnds(made));
      System.out.println((equal ? "equal" : "DIFFERENT") + ": the export of " + sample.name());
      return equal;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HashCode withoutLineEnds(InputStream text) throws IOException {
    var hasher = Hashing.sha256().newHasher();
    byte[] buffer = new byte[1 << 16];
    for (int read; (read = text.read(buffer)) >= 0; ) {
      int kept = 0;
      for (int i = 0; i < read; i++) {
        if (buffer[i] != '\n') {
          buffer[kept++] = buffer[i];
        }
      }
      hasher.putBytes(buffer, 0, kept);
    }
    return hasher.hash();
  }
}
