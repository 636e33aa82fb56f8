package org.seqshard.index.bins;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.delta.Template;
import org.seqshard.index.delta.TemplateIndex;
import org.seqshard.index.delta.TemplatePages;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.spill.Spill;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.PackedPiece;

class GenomeStagerTest {
  private static final int RADIUS = 500;

  private final Random random = new Random(1);
  private FileStore store;

  /** Unless a test sets another, each genome is the first of its kind. */
  private Guide guide = (landmarks, proposed) -> new LandmarkTable().homes(landmarks, proposed);

  @BeforeEach
  void openStore(@TempDir Path folder) {
    store = FileStore.scratch(folder);
  }

  @Test
  void namesOfContigsAreHeldOnce() {
    String fasta =
        IntStream.range(0, 20_000)
            .mapToObj(contig -> ">" + contig + "n".repeat(990) + "\nGATTACA\n")
            .collect(Collectors.joining());
    var budget = new MemoryBudget(36 << 20, 36 << 20);

    var staged = WorkMemory.call(budget, () -> Uncheck.get(() -> stage(fasta, RADIUS)));

    assertEquals(20_000, staged.contigs());
  }

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void binsHoldTheirTextAndExportGivesEveryLetterBack(int seed) throws IOException {
    random.setSeed(seed);
    List<String> contigs = new ArrayList<>(List.of("", "ACGT", "N".repeat(700)));
    IntStream.range(0, 6).forEach(_ -> contigs.add(messyText()));
    Collections.shuffle(contigs, random);
    int radius = new int[] {1, 8, 50, 400, 16_384}[seed % 5];
    if (seed % 2 == 1) {
      // Nonsense, of so few homes that some form runs.
      guide = (landmarks, _) -> random.ints(landmarks.length, -2, 4).toArray();
    }

    var staged = open(stage(fasta(contigs, 1 + random.nextInt(200)), radius));

    int cut = random.nextInt(Candidate.KEYS);
    List<BinText> texts = read(staged.slice(0, cut));
    assertTrue(texts.stream().allMatch(text -> text.bin().key() < cut));
    texts.addAll(read(staged.slice(cut, Candidate.KEYS)));
    List<Integer> keys = texts.stream().map(text -> text.bin().key()).toList();
    assertEquals(keys.stream().sorted().toList(), keys);
    texts.sort(Comparator.comparingInt(text -> text.bin().ordinal()));
    for (BinText text : texts) {
      Bin bin = text.bin();
      String contig = contigs.get(Integer.parseInt(bin.chrom()));
      String expected = contig.substring((int) bin.textStart(), (int) bin.textEnd());
      assertEquals(
          expected.toUpperCase(Locale.ROOT).replace('U', 'T').replaceAll("[^ACGT]", "N"),
          letters(text));
      assertTrue(bin.end() - bin.start() <= 8L * radius);
      assertEquals(contig.isEmpty(), bin.end() == bin.start());
    }
    var exported = new ByteArrayOutputStream();
    FastaExport.write(Directory.read(staged.directory()), texts.iterator(), exported);
    assertEquals(fasta(contigs, 60), exported.toString(UTF_8));
  }

  @Test
  void digestIgnoresLineBreaksAndNothingElse() throws IOException {
    var digest = stage(">a x\nACGTNA\n>b\nC\n", RADIUS).digest();

    assertEquals(digest, stage(">a x\r\nAC\r\nGTNA\r\n>b\r\nC", 7).digest());
    for (String other :
        List.of(
            ">a y\nACGTNA\n>b\nC\n",
            ">a x\nACGTAA\n>b\nC\n",
            ">a x\nACGUNA\n>b\nC\n",
            ">a x\nAcGTNA\n>b\nC\n",
            ">a x\nACGTN\n>b\nAC\n")) {
      assertNotEquals(digest, stage(other, RADIUS).digest(), other);
    }
  }

  @Test
  void reverseComplementJoinsTheSameFamiliesFlipped() throws IOException {
    String text = text("ACGT", 100_000);

    List<Bin> forward = bins(List.of(text));
    List<Bin> reverse = bins(List.of(reverseComplement(text))).reversed();

    assertEquals(
        forward.stream().map(bin -> bin.key() + " " + bin.flipped()).toList(),
        reverse.stream().map(bin -> bin.key() + " " + !bin.flipped()).toList());
  }

  @Test
  void variantsThatMakeOrBreakAnchorsOpenNoFamily() throws IOException {
    String text = text("ACGT", 100_000);
    var relative = new StringBuilder(text);
    random.ints(500, 0, text.length()).forEach(at -> relative.replace(at, at + 1, text("ACGT", 1)));
    Set<Integer> unguided = keys(bins(List.of(relative.toString())));
    guide = new LandmarkTable();

    Set<Integer> first = keys(bins(List.of(text)));

    assertFalse(first.containsAll(unguided));
    assertTrue(first.containsAll(keys(bins(List.of(relative.toString())))));
  }

  @Test
  void rearrangedTextKeepsItsFamilyAndOrientation() throws IOException {
    List<String> pieces = IntStream.range(0, 40).mapToObj(_ -> text("ACGT", 2000)).toList();
    guide = new LandmarkTable();
    List<Bin> first = bins(List.of(String.join("", pieces)));

    List<Bin> inverted =
        bins(List.of(pieces.stream().map(GenomeStagerTest::reverseComplement).collect(joining())));

    long kept =
        IntStream.range(0, 80_000)
            .filter(
                at -> {
                  Bin before = owner(first, at);
                  Bin after = owner(inverted, at - at % 2000 + 1999 - at % 2000);
                  return before.key() == after.key() && before.flipped() != after.flipped();
                })
            .count();
    assertTrue(kept > 0.95 * 80_000, kept + " bases");
  }

  @Test
  void loneLandmarkOfAnotherPlaceIsOutvoted() throws IOException {
    List<String> genome = List.of(text("ACGT", 100_000));
    List<Integer> keys = bins(genome).stream().map(Bin::key).toList();

    guide =
        (_, proposed) ->
            IntStream.range(0, proposed.length).map(i -> i % 200 == 50 ? 2 : proposed[i]).toArray();

    assertEquals(keys, bins(genome).stream().map(Bin::key).toList());
  }

  private static Bin owner(List<Bin> bins, int position) {
    return bins.stream().filter(bin -> bin.end() > position).findFirst().orElseThrow();
  }

  @Test
  void diploidAndTetraploidGenomesKeepTheHaploidsFamilies() throws IOException {
    String text = text("ACGT", 100_000);

    Set<Integer> haploid = keys(bins(List.of(text)));

    assertEquals(haploid, keys(bins(Collections.nCopies(2, text))));
    assertEquals(haploid, keys(bins(Collections.nCopies(4, text))));
  }

  @Test
  void repeatIsNoAnchor() throws IOException {
    String repeat = text("ACGT", RADIUS);
    String text =
        IntStream.range(0, 100).mapToObj(_ -> text("ACGT", 2 * RADIUS) + repeat).collect(joining());

    List<Bin> bins = bins(List.of(text));

    assertTrue(keys(bins).size() > 0.95 * bins.size());
  }

  @Test
  void perfectSatelliteSpillsOverSeveralFamilies() throws IOException {
    List<Bin> bins = bins(List.of(text("ACGT", 171).repeat(3000)));

    var sizes = bins.stream().collect(groupingBy(Bin::key, summingLong(b -> b.end() - b.start())));
    assertTrue(Collections.max(sizes.values()) <= 40 * RADIUS, sizes::toString);
  }

  @Test
  void satelliteKeepsItsFamiliesWhenAnotherGrows() throws IOException {
    String unit = text("ACGT", 171);
    String first = text("ACGT", 5000) + "%s" + text("ACGT", 5000);
    String second = text("ACGT", 5000) + unit.repeat(300) + text("ACGT", 5000);
    guide = new LandmarkTable();
    Map<Long, Integer> before = keysOfSecondContig(first.formatted(unit.repeat(300)), second);

    assertEquals(before, keysOfSecondContig(first.formatted(unit.repeat(450)), second));
  }

  private Map<Long, Integer> keysOfSecondContig(String first, String second) throws IOException {
    return bins(List.of(first, second)).stream()
        .filter(bin -> bin.chrom().equals("1"))
        .collect(toMap(Bin::start, Bin::key));
  }

  @Test
  void tinyContigsShareFamilies() throws IOException {
    List<Bin> bins = bins(IntStream.range(0, 20_000).mapToObj(_ -> text("ACGT", 40)).toList());

    assertEquals(20_000, bins.size());
    assertTrue(keys(bins).size() < 1300);
  }

  @Test
  void genomePastTheLimitIsRefused() {
    String fasta = fasta(List.of("A".repeat((1 << 20) + 1)), 60);

    var refusal = assertThrows(SeqshardException.class, () -> stage(fasta, 1));

    assertEquals(ErrorCode.TOO_LARGE, refusal.code());
    assertEquals(List.of(), store.names());
  }

  @Test
  void mergeKeepsRetainedDirectoriesWithinItsBounds() {
    var files =
        IntStream.range(0, 20)
            .mapToObj(
                id -> {
                  SortedMap<Integer, MemorySegment> one = new TreeMap<>();
                  one.put(id, MemorySegment.ofArray(new byte[1 + id]));
                  return store.open(DirectoryFiles.write(one, store).orElseThrow());
                })
            .toList();
    int middle = Candidate.KEYS / 2;

    var merged = DirectoryFiles.merge(files, 0, middle, id -> id % 3 != 0, store).orElseThrow();

    var kept = DirectoryFiles.list(List.of(store.open(merged)));
    assertEquals(
        IntStream.range(0, 20)
            .filter(id -> id % 3 != 0 && DirectoryFiles.keyOf(id) < middle)
            .boxed()
            .toList(),
        List.copyOf(kept.keySet()));
    kept.forEach((id, directory) -> assertEquals(1L + id, directory.read().byteSize()));
  }

  @Test
  void packedUploadIsStagedAsItsTextIs() throws IOException {
    // Long enough to fill pieces with words, with changes of case and with contigs.
    List<String> contigs = new ArrayList<>(List.of("ACGT".repeat(200_000), "aCn".repeat(20_000)));
    contigs.addAll(Collections.nCopies(12_000, "G"));
    IntStream.range(0, 6).forEach(_ -> contigs.add(messyText()));
    String fasta = fasta(contigs, 70);

    assertEquals(stage(fasta, RADIUS), stagePacked(packed(fasta)));
  }

  /** A style of U can begin anywhere before the first U, so one text has several spellings. */
  private static Object[] unspelled(StagedGenome genome) {
    return read(genome.slice(0, Candidate.KEYS)).stream()
        .map(text -> new Object[] {text.bin(), text.bases(), text.gaps()})
        .toArray();
  }

  @Test
  void damagedPackedUploadIsRefusedOrIsWhatSomeTextGives() throws IOException {
    byte[] whole = packed(">a x\nNNACGTacgtRRu\n>b\n" + "GATTACA".repeat(6) + "nn");
    for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      StagedGenome staged;
      try {
        staged = open(stagePacked(damaged));
      } catch (SeqshardException e) {
        assertEquals(ErrorCode.BAD_INPUT, e.code());
        continue;
      }
      List<BinText> texts = read(staged.slice(0, Candidate.KEYS));
      texts.sort(Comparator.comparingInt(text -> text.bin().ordinal()));
      var exported = new ByteArrayOutputStream();
      FastaExport.write(Directory.read(staged.directory()), texts.iterator(), exported);
      assertArrayEquals(
          unspelled(open(stage(exported.toString(UTF_8), RADIUS))),
          unspelled(staged),
          "bit " + bit);
    }
    for (int length = 0; length < whole.length; length++) {
      byte[] start = Arrays.copyOf(whole, length);
      assertThrows(SeqshardException.class, () -> stagePacked(start));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void deltaIsStagedAsItsTextIsAndNeedsOnlyItsPagesOfTheTemplate(int seed) throws IOException {
    random.setSeed(seed);
    // The longer ones fill several pieces.
    String text = text("ACGT", seed % 10 == 1 ? 1_200_000 : 40_000 + seed) + "AC".repeat(300);
    String template = fasta(List.of(text), 60);
    String fasta = seed % 8 == 0 ? template : fasta(relativeOf(text), 70);
    Coded coded = coded(template, fasta);

    var expected = stage(fasta, RADIUS);
    var actual = stage(coded);

    assertTrue(coded.pieces().length < text.length() / 40 + 4000, coded.pieces().length + " bytes");
    assertEquals(expected.digest(), actual.digest());
    assertEquals(expected.cut(), actual.cut());
    for (int low = 0, step = Candidate.KEYS / 16; low < Candidate.KEYS; low += step) {
      MemorySegment slice = open(actual).slice(low, low + step);
      var pages = new TemplatePages(coded.words().byteSize());
      BinRecords.addPages(slice, pages);
      long[] ends = pages.stretches();
      List<MemorySegment> fetched =
          IntStream.range(0, ends.length / 2)
              .mapToObj(i -> coded.words().asSlice(ends[2 * i], ends[2 * i + 1] - ends[2 * i]))
              .toList();
      var records = new BinRecords(slice, pages.template(fetched));
      for (BinText whole : read(open(expected).slice(low, low + step))) {
        assertArrayEquals(BinRecords.encode(whole), BinRecords.encode(records.next()));
      }
      assertFalse(records.hasNext());
    }
  }

  @Test
  void unrelatedGenomeIsNotCoded() throws IOException {
    String template = fasta(List.of(text("ACGT", 50_000)), 60);
    var index = new TemplateIndex(Template.of(coded(template, template).words()));
    var stranger = new ByteArrayInputStream(fasta(List.of(text("ACGT", 500)), 60).getBytes(UTF_8));

    try (var pieces = new Spill(store.folder())) {
      assertFalse(DeltaFasta.code(stranger, "b.fa", index, pieces));
    }
  }

  @Test
  void damagedDeltaOrTemplateIsRefusedOrGivesTheSameBases() throws IOException {
    String text = text("ACGT", 1000);
    Coded good = coded(">a\n" + text, ">a\n" + text.substring(0, 300) + "GG" + text.substring(305));
    MemorySegment expected = open(stage(good)).slice(0, Candidate.KEYS);
    PackedPiece piece = PackedPiece.parseDelimitedFrom(new ByteArrayInputStream(good.pieces()));
    for (int bit = 0; bit < piece.getDelta().size() * Byte.SIZE; bit++) {
      byte[] delta = piece.getDelta().toByteArray();
      delta[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      byte[] damaged =
          PackedFasta.delimited(piece.toBuilder().setDelta(ByteString.copyFrom(delta)).build());
      try {
        assertEquals(
            -1,
            expected.mismatch(
                open(stage(new Coded(good.words(), damaged))).slice(0, Candidate.KEYS)));
      } catch (SeqshardException e) {
        assertEquals(ErrorCode.BAD_INPUT, e.code());
      }
    }
    good.words().set(JAVA_BYTE, 50, (byte) ~good.words().get(JAVA_BYTE, 50));
    assertEquals(
        ErrorCode.BAD_INPUT, assertThrows(SeqshardException.class, () -> stage(good)).code());
  }

  /** Millions of such entries fit in a piece's bytes, but not in a node's heap. */
  @Test
  void pieceWithOverlongListsIsRefusedBeforeItIsParsed() throws IOException {
    var contigs = PackedPiece.newBuilder().setLast(true);
    IntStream.range(0, 100_000).forEach(i -> contigs.addContigsBuilder().setHeader("c" + i));
    var changes = PackedPiece.newBuilder().setLast(true);
    changes.addAllChanges(Collections.nCopies(1_000_000, 0L));
    for (PackedPiece piece : List.of(contigs.build(), changes.build())) {
      var bytes = new ByteArrayOutputStream();
      piece.writeDelimitedTo(bytes);
      var in = new ByteArrayInputStream(bytes.toByteArray());

      var refusal =
          assertThrows(SeqshardException.class, () -> PackedFasta.read(in, "test.fa", _ -> {}));

      assertEquals(ErrorCode.BAD_INPUT, refusal.code());
    }
  }

  private static byte[] packed(String fasta) throws IOException {
    var out = new ByteArrayOutputStream();
    PackedFasta.write(new ByteArrayInputStream(fasta.getBytes(UTF_8)), "test.fa", out::writeBytes);
    return out.toByteArray();
  }

  private GenomeStager.Staged stagePacked(byte[] packed) throws IOException {
    return stage(GenomeStager.Form.PACKED, packed, Template.NONE, RADIUS);
  }

  private GenomeStager.Staged stage(String fasta, int radius) throws IOException {
    return stage(GenomeStager.Form.TEXT, fasta.getBytes(UTF_8), Template.NONE, radius);
  }

  private GenomeStager.Staged stage(
      GenomeStager.Form form, byte[] bytes, Template template, int radius) throws IOException {
    var source =
        new GenomeStager.Source(form, new ByteArrayInputStream(bytes), "test.fa", template);
    return GenomeStager.stage(source, radius, guide, store);
  }

  /** A template's words, and a genome's pieces that copy from it. */
  private record Coded(MemorySegment words, byte[] pieces) {}

  private Coded coded(String template, String fasta) throws IOException {
    try (var words = new Spill(store.folder());
        var own = new Spill(store.folder());
        var pieces = new Spill(store.folder())) {
      MemorySegment text =
          DeltaFasta.found(new ByteArrayInputStream(template.getBytes(UTF_8)), "a.fa", words, own);
      var index = new TemplateIndex(Template.of(text));
      assertTrue(
          DeltaFasta.code(new ByteArrayInputStream(fasta.getBytes(UTF_8)), "b.fa", index, pieces));
      Spill chosen = fasta.equals(template) ? own : pieces;
      return new Coded(
          MemorySegment.ofArray(text.toArray(JAVA_BYTE)), chosen.read().toArray(JAVA_BYTE));
    }
  }

  private GenomeStager.Staged stage(Coded coded) throws IOException {
    try (FileOutput out = store.create(FileKind.TEMPLATE)) {
      out.write(coded.words());
      Template template = Template.in(store.open(out.finish()));
      return stage(GenomeStager.Form.PACKED, coded.pieces(), template, RADIUS);
    }
  }

  /**
   * With substitutions and indels, in pieces that are moved and turned, and some text of its own.
   */
  private List<String> relativeOf(String text) {
    var changed = new StringBuilder(text);
    for (int i = 0; i < text.length() / 300; i++) {
      int at = random.nextInt(changed.length() - 100);
      boolean indel = random.nextInt(6) == 0;
      changed.replace(
          at, at + (indel ? random.nextInt(40) : 1), text("ACGT", indel ? random.nextInt(9) : 1));
    }
    List<String> contigs = new ArrayList<>(List.of(messyText(), ""));
    for (int at = 0, end; at < changed.length(); at = end) {
      end = Math.min(changed.length(), at + random.nextInt(text.length() / 4));
      contigs.add(
          random.nextBoolean()
              ? changed.substring(at, end)
              : reverseComplement(changed.substring(at, end)));
    }
    Collections.shuffle(contigs, random);
    return contigs;
  }

  private StagedGenome open(GenomeStager.Staged staged) {
    return new StagedGenome(store.open(staged.file()));
  }

  private List<Bin> bins(List<String> contigs) throws IOException {
    return Directory.read(open(stage(fasta(contigs, 60), RADIUS)).directory()).bins();
  }

  private static Set<Integer> keys(List<Bin> bins) {
    return bins.stream().map(Bin::key).collect(toSet());
  }

  private static List<BinText> read(MemorySegment slice) {
    List<BinText> texts = new ArrayList<>();
    for (var records = new BinRecords(slice); records.hasNext(); ) {
      texts.add(records.next());
    }
    return texts;
  }

  private static String letters(BinText text) {
    char[] letters = new char[text.length()];
    for (int i = 0; i < letters.length; i++) {
      letters[i] = Bases.letter(Bases.get(text.bases(), i));
    }
    for (int i = 0; i < text.gaps().length; i += 2) {
      Arrays.fill(letters, text.gaps()[i], text.gaps()[i + 1], 'N');
    }
    return new String(letters);
  }

  private static String fasta(List<String> contigs, int width) {
    var fasta = new StringBuilder();
    for (int i = 0; i < contigs.size(); i++) {
      String contig = contigs.get(i);
      fasta.append('>').append(i).append(i % 2 == 0 ? "\n" : " née\tx \n");
      for (int at = 0; at < contig.length(); at += width) {
        fasta.append(contig, at, Math.min(contig.length(), at + width)).append('\n');
      }
    }
    return fasta.toString();
  }

  private String messyText() {
    List<String> alphabets =
        List.of("ACGT", "ACGT", "acgt", "ACGU", "acgu", "N", "n", "T", "ACGTUacgtuNRYXwn");
    return IntStream.range(0, random.nextInt(12))
        .mapToObj(_ -> alphabets.get(random.nextInt(alphabets.size())))
        .map(alphabet -> text(alphabet, random.nextInt(1 << random.nextInt(11))))
        .collect(joining());
  }

  private String text(String alphabet, int length) {
    var text = new StringBuilder();
    random.ints(length, 0, alphabet.length()).forEach(i -> text.append(alphabet.charAt(i)));
    return text.toString();
  }

  private static String reverseComplement(String text) {
    var reverse = new StringBuilder();
    text.chars().forEach(base -> reverse.append("TGCA".charAt("ACGT".indexOf(base))));
    return reverse.reverse().toString();
  }
}
