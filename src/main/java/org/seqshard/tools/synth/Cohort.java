package org.seqshard.tools.synth;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.Ints;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;

/** The samples of a synthetic cohort, numbered from 0. Thread-safe. */
public final class Cohort {
  public static final String PROMOTER = "promoter";
  public static final String GENE = "gene";
  public static final String PEAK = "peak";
  public static final List<String> TRACKS = List.of(PROMOTER, GENE, PEAK);

  /** A tag and the share of samples that have it, independently of their other tags. */
  public record Tag(String name, double share) {}

  public static final List<Tag> TAGS =
      List.of(
          new Tag("treated", 0.5),
          new Tag("female", 0.45),
          new Tag("lung", 0.3),
          new Tag("smoker", 0.2),
          new Tag("relapse", 0.1),
          new Tag("biopsy", 0.05),
          new Tag("pediatric", 0.02),
          new Tag("trial", 0.01));

  private static final int CACHED_ASSEMBLIES = 128;
  private static final int BASES_A_BED_BYTE = 1000;

  private final CohortSpec spec;
  private final Ancestor common;

  /**
   * A sample's four files are read one soon after another. Caffeine would not admit new samples.
   */
  private final LoadingCache<Integer, Assembly> assemblies;

  public Cohort(CohortSpec spec) {
    this.spec = spec;
    this.common = new Ancestor(spec.seed(), spec);
    this.assemblies =
        CacheBuilder.newBuilder()
            .maximumSize(CACHED_ASSEMBLIES)
            .softValues()
            .build(CacheLoader.from(n -> Assembly.of(ancestor(n), n, spec.fragmented())));
  }

  public CohortSpec spec() {
    return spec;
  }

  public static String name(int sample) {
    return String.format(Locale.ROOT, "S%05d", sample);
  }

  /** The number in a sample's name; negative if no cohort has such a name. */
  public static int number(String name) {
    Integer number =
        name.startsWith("S") && name.length() > 5 ? Ints.tryParse(name.substring(1)) : null;
    return number == null ? -1 : number;
  }

  /** Sample 0 has every tag, so that a cohort of any size knows them all. */
  public List<String> tags(int sample) {
    SplittableRandom random = Dice.TAGS.of(spec.seed(), sample);
    return TAGS.stream()
        .filter(tag -> random.nextDouble() < tag.share || sample == 0)
        .map(Tag::name)
        .toList();
  }

  /** Samples from to to - 1. */
  public List<SampleInput> samples(int from, int to) {
    return IntStream.range(from, to).mapToObj(this::sample).toList();
  }

  /** Costs nothing until a file is opened. */
  public SampleInput sample(int sample) {
    String name = name(sample);
    Map<String, TrackInput> tracks = new LinkedHashMap<>();
    for (String track : TRACKS) {
      var file =
          new InputFile(
              name + "." + track + ".bed",
              spec.bases() / BASES_A_BED_BYTE,
              spec + name + track,
              () -> bed(sample, track));
      tracks.put(track, new TrackInput(file, RegionOptions.DEFAULT));
    }
    var fasta =
        new InputFile(
            name + ".fa",
            spec.bases() + spec.bases() / FastaText.LINE_BASES,
            spec + name,
            () -> fasta(sample));
    return new SampleInput(name, tags(sample), Map.of(), fasta, tracks);
  }

  /** The length of a sample's text, which is not made for this. */
  public long bases(int sample) {
    return assemblies.getUnchecked(sample).contigs().stream()
        .flatMap(contig -> contig.stretches().stream())
        .mapToLong(Stretch::length)
        .sum();
  }

  /** Makes the text that samples share, on all cores, so that nothing waits for it later. */
  public void prepare() {
    common.prepare();
  }

  Ancestor ancestor(int sample) {
    return spec.unrelated()
        ? new Ancestor(Dice.ANCESTORS.of(spec.seed(), sample).nextLong(), spec)
        : common;
  }

  private InputStream fasta(int sample) {
    common.prepare();
    return new FastaText(assemblies.getUnchecked(sample));
  }

  private InputStream bed(int sample, String track) {
    Ancestor ancestor = ancestor(sample);
    List<Stretch> features =
        switch (track) {
          case PROMOTER -> ancestor.features.promoters();
          case GENE -> ancestor.features.genes();
          default -> ancestor.features.peaks(spec.bases(), Dice.PEAKS.of(ancestor.seed, sample));
        };
    Assembly assembly = assemblies.getUnchecked(sample);
    boolean ofGene = !track.equals(PEAK);
    String text = BedText.of(assembly, features, ofGene ? GENE : PEAK, ofGene);
    return new ByteArrayInputStream(text.getBytes(US_ASCII));
  }
}
