package org.seqshard.tools.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.Tools;
import org.seqshard.formats.Inputs;
import org.seqshard.formats.sheet.SampleSheet;
import org.seqshard.formats.text.InputFile;
import org.seqshard.query.gateway.Search;
import org.seqshard.server.TestCluster;
import org.seqshard.tools.bench.peers.Shell;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.synth.Motifs;
import org.seqshard.wire.Settings;

/** A cluster of public genomes gives the answers of bowtie and bedtools. */
class RealGenomesTest {
  private static final String CAG = "CAGCAGCAGCAGCAGCAGCAGCAG";
  private static final String ALU = "GCCTGTAATCCCAGCACTTTGGGA";
  private static final List<String> STRAINS =
      List.of("COL", "JKD6008", "N315", "RF122", "USA300_FPR3757", "usa300_contigs");
  private static final Settings USUAL_BINS =
      TestCluster.TINY.toBuilder()
          .setBinRadius(16_384)
          .setHalo(8192)
          .setRangeBytes(32 << 20)
          .build();

  @TempDir static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void load() throws IOException {
    Files.createSymbolicLink(folder.resolve("data"), Inputs.shared(""));
    String sheet =
        """
        sample,fasta,tags,track:gene?type=gene,track:promoter?promoters,track:exon?type=exon
        yeast,data/yeast/S288C.fna.gz,yeast,data/yeast/S288C.gff.gz,data/yeast/S288C.gff.gz,
        chr16,data/human/hg38.chr16.fa.gz,chr16,,,data/human/hg38.chr16.refseq.gtf
        chr3,data/human/chr3.42M.fa.gz,chr3,,,
        chr22,data/human/22_20-21M.fa.gz,chr22,,,
        lpa,data/haplotypes/LPA.fa.gz,lpa,,,
        c4-*,data/haplotypes/C4.fa.gz?split=haplotype,c4,,,
        covid,data/sars-cov-2/example_sequences.fasta.gz,covid,,,
        """
            + STRAINS.stream()
                .map(name -> name + ",data/s-aureus/" + name + ".fasta.gz,aureus,,,\n")
                .collect(Collectors.joining());
    cluster = new TestCluster(folder.resolve("cluster"), 3, USUAL_BINS);
    cluster.load(SampleSheet.read(Files.writeString(folder.resolve("sheet.csv"), sheet)).samples());
  }

  @AfterAll
  static void stop() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  private static String hits(String tag, String motif, int mismatches) {
    return " FROM matches WHERE tagged(sample, '%s') AND motif = '%s' AND mismatches <= %d"
        .formatted(tag, motif, mismatches);
  }

  private static List<String> tool(String script) throws IOException {
    var shell = new Shell(folder);
    Tools.assumeInstalled(shell.hasTools(), "bowtie or bedtools");
    return shell.run(script).output().lines().sorted().toList();
  }

  @ParameterizedTest
  @CsvSource({
    "chr3," + ALU + ",142 329 486",
    "chr16," + ALU + ",39 98 158",
    "chr22,AAAAAAAAAAAAAAAAAAAAAAAA,122 251 567",
    "lpa,GACATTTTGCTACGCCATCTGCAT,230 258 279",
    "c4,AACAGAAGACAAACATGAGTATAA,109 109 109",
    "covid,ACCCCGCATTACGTTTGGTGGACC,406 418 418",
    "yeast," + CAG + ",15 45 127"
  })
  void knownCountsHold(String tag, String motif, String counts) {
    for (Search search : Search.values()) {
      List<String> found = new ArrayList<>();
      for (int mismatches = 0; mismatches <= 2; mismatches++) {
        found.addAll(cluster.query("SELECT count(*)" + hits(tag, motif, mismatches), search));
      }
      assertEquals(counts, String.join(" ", found), search.name());
    }
  }

  @Test
  void knownCountsInsideRegionsHold() {
    assertEquals(
        List.of("119"),
        cluster.query("SELECT count(*)" + hits("yeast", CAG, 2) + " AND inside(locus, 'gene')"));
    assertEquals(
        List.of("0"),
        cluster.query("SELECT count(*)" + hits("chr16", ALU, 2) + " AND inside(locus, 'exon')"));
  }

  @ParameterizedTest
  @CsvSource({
    "yeast,yeast,S288C.fna.gz,S288C.fna.gz",
    "c4,haplotypes,C4.fa.gz,C4.fa.gz",
    "aureus,s-aureus,*.fasta.gz,usa300_contigs.fasta.gz"
  })
  void hitsAreThoseOfBowtie(String tag, String from, String files, String motifSource)
      throws IOException {
    List<String> motifs = drawMotifs(Inputs.shared(from).resolve(motifSource));
    Files.write(folder.resolve("motifs.fa"), motifs.stream().map(m -> ">" + m + "\n" + m).toList());
    List<String> expected =
        tool(
            """
            gzip -dc data/%s/%s > genome.fa
            bowtie-build -q --threads 4 genome.fa genome > /dev/null
            bowtie --quiet -f -v 2 -a --suppress 5,6,7,8 -x genome motifs.fa"""
                .formatted(from, files));
    String sql =
        "SELECT motif, strand, chrom, chrom_start FROM matches WHERE tagged(sample, '%s') AND mismatches <= 2 AND motif IN ('%s')"
            .formatted(tag, String.join("','", motifs));

    assertFalse(expected.size() < motifs.size());
    assertEquals(expected, cluster.query(sql, Search.SEEK));
    assertEquals(expected, cluster.query(sql, Search.SCAN));
  }

  /** A third are a contig's first letters and a third its last. */
  private static List<String> drawMotifs(Path fasta) throws IOException {
    List<String> contigs = List.copyOf(Inputs.fasta(InputFile.of(fasta)).values());
    var random = new SplittableRandom(1);
    List<String> motifs = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      String contig = contigs.get(random.nextInt(contigs.size()));
      int length = random.nextInt(18, 51);
      int last = contig.length() - length;
      int start = i % 3 == 0 ? 0 : i % 3 == 1 ? last : random.nextInt(last);
      String text = contig.substring(start, start + length).toUpperCase(Locale.ROOT);
      if (text.matches("[ACGT]+")) {
        motifs.add(Motifs.altered(text, random.nextInt(3), random));
      }
    }
    return motifs.stream().distinct().toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "inside(locus, 'gene'); intersect -u -f 1 -b gene.gff",
        "NOT overlapping(locus, 'gene'); intersect -v -b gene.gff",
        "near(locus, 'gene', 99); window -u -w 100 -b gene.gff",
        "inside(locus, 'promoter'); intersect -u -f 1 -b promoter.bed"
      })
  void regionPredicatesAreThoseOfBedtools(String predicate, String bedtools) throws IOException {
    String sql = "SELECT locus, strand, mismatches" + hits("yeast", "TATAWAWRGG", 1);
    Files.write(folder.resolve("hits.bed"), bed(sql));
    writeYeastGenes();

    assertEquals(
        tool("bedtools " + bedtools + " -a hits.bed"),
        bed(sql + " AND " + predicate).stream().sorted().toList());
  }

  @Test
  void regionJoinIsThatOfBedtools() throws IOException {
    writeYeastGenes();

    assertEquals(
        tool("bedtools intersect -wo -a promoter.bed -b gene.gff | cut -f 1,2,3,8"),
        cluster.query(
            """
            SELECT p.chrom, p.chrom_start, p.chrom_end, g.chrom_end
            FROM regions p JOIN regions g ON overlapping(p.locus, g.locus)
            WHERE p.track = 'promoter' AND g.track = 'gene'"""));
  }

  /** Bedtools counts a gap as one more, and lists every gene of a tie. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {"'gene'; \"\"", "'gene', 'same'; -s", "'gene', 'opposite'; -S"})
  void nearestGenesAreThoseOfBedtools(String operands, String flag) throws IOException {
    String hits = hits("yeast", "TATAWAWRGG", 1);
    Files.write(folder.resolve("hits.bed"), bed("SELECT locus, strand" + hits));
    writeYeastGenes();

    assertEquals(
        tool(
            """
            bedtools closest -d %s -a <(bedtools sort -i hits.bed) -b <(bedtools sort -i gene.gff) |
              sort -k10,10n -k11,11n | awk -F '\\t' -v OFS='\\t' '
                !seen[$1, $2, $6]++ {print $2, $6, $1 ":" $10 "-" $11, $NF - ($NF > 0)}'"""
                .formatted(flag)),
        cluster.query(
            "SELECT chrom_start, strand, nearest(locus, %1$s), distance(locus, %1$s)"
                    .formatted(operands)
                + hits));
  }

  @Test
  void coverageAndOverlapLengthAreThoseOfBedtools() throws IOException {
    writeYeastGenes();

    assertEquals(
        tool("bedtools sort -i promoter.bed | bedtools merge | awk '{n += $3 - $2} END {print n}'"),
        cluster.query("SELECT covered_bases(locus) FROM regions WHERE track = 'promoter'"));
    assertEquals(
        tool("bedtools intersect -wo -a promoter.bed -b gene.gff | awk '{n += $NF} END {print n}'"),
        cluster.query(
            """
            SELECT sum(overlap_length(p.locus, g.locus))
            FROM regions p JOIN regions g ON overlapping(p.locus, g.locus)
            WHERE p.track = 'promoter' AND g.track = 'gene'"""));
  }

  @Test
  void flankedSequencesAreThoseOfBedtools() throws IOException {
    writeYeastGenes();
    var _ = tool("gzip -dc data/yeast/S288C.fna.gz > yeast.fa");

    assertEquals(
        tool(
            "bedtools slop -l 3000 -r 50 -g lengths -i gene.gff | bedtools getfasta -s -tab -fi yeast.fa -bed - | cut -f 2 | tr a-z A-Z"),
        cluster.query(
            """
            SELECT CASE strand WHEN '-' THEN revcomp(sequence_at(locus, 3000, 50)) ELSE sequence_at(locus, 3000, 50) END
            FROM regions WHERE sample = 'yeast' AND track = 'gene'"""));
    Call export =
        Call.get("/v1/fasta").with("sample", "yeast").with("region", "BK006934.2:1,001-99,999");
    assertEquals(
        tool(
            "printf 'BK006934.2\\t1000\\t99999\\n' | bedtools getfasta -tab -fi yeast.fa -bed - | cut -f 2"),
        List.of(
            cluster.client().send(export).text().lines().skip(1).collect(Collectors.joining())));
  }

  private static List<String> bed(String sql) {
    return cluster
        .client()
        .send(Client.queryCall(sql).with("format", "bed"))
        .text()
        .lines()
        .toList();
  }

  private static void writeYeastGenes() throws IOException {
    var _ =
        tool(
            """
            gzip -dc data/yeast/S288C.gff.gz > all.gff
            awk -F '\\t' '$3 == "gene"' all.gff > gene.gff
            awk '/^##sequence-region/ {print $2 "\\t" $4}' all.gff > lengths
            awk -F '\\t' -v OFS='\\t' '{p = $7 == "+" ? $4 - 1 : $5 - 1; print $1, p, p + 1, ".", 0, $7}' gene.gff |
              bedtools slop -s -l 2000 -r 199 -g lengths | cut -f 1-3 > promoter.bed""");
  }
}
