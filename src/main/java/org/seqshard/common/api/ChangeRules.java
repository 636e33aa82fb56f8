package org.seqshard.common.api;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Json;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.SampleRecord;

/** What a change must be like whatever is stored. The limits keep the catalog small. */
public final class ChangeRules {
  /** The largest body that a node reads into memory, other than that of a change. */
  public static final int LARGEST_BODY_BYTES = 16 << 20;

  /** All text as six-byte escapes, 48 MiB, and 110,000 receipts of up to 400 characters, 42. */
  public static final int LARGEST_CHANGE_BYTES = 96 << 20;

  /**
   * Of a change without its receipts: 8 Mi characters of three bytes, and their punctuation. With 6
   * MiB for the records of its files, that fits in a catalog entry of 32.
   */
  private static final int MOST_TEXT_BYTES = 25 << 20;

  private static final int MOST_SAMPLES = 10_000;
  private static final int MOST_TRACKS = 100_000;
  private static final int LONGEST_NAME_CHARS = 255;
  private static final int MOST_DESCRIPTION_CHARS = 16_384;
  private static final int MOST_DESCRIPTION_CHARS_IN_ALL = 8 << 20;

  private ChangeRules() {}

  public static void check(Change change) {
    int samples = change.samples().size() + change.remove().size();
    require(samples > 0, "The change names no sample.");
    limit(samples, MOST_SAMPLES, "samples in one change");
    Set<String> names = new HashSet<>();
    long tracks = 0;
    long chars = 0;
    for (Change.Sample sample : change.samples()) {
      require(sample != null, "The list of samples holds a null.");
      checkSampleName(sample.name(), names);
      tracks += sample.tracks().size();
      chars += checkDescription(sample);
    }
    change.remove().forEach(name -> checkSampleName(name, names));
    limit(tracks, MOST_TRACKS, "tracks in one change");
    limit(chars, MOST_DESCRIPTION_CHARS_IN_ALL, "characters of tags and attributes in one change");
    limit(textBytes(change), MOST_TEXT_BYTES, "bytes of names, tags and attributes in one change");
  }

  private static int textBytes(Change change) {
    var bare =
        change.samples().stream()
            .map(
                s ->
                    new Change.Sample(
                        s.name(),
                        null,
                        s.tags(),
                        s.attributes(),
                        Maps.transformValues(s.tracks(), _ -> "")));
    return Json.write(new Change(bare.toList(), false, change.remove())).length;
  }

  /** For what a client has yet to send. */
  public static void checkBytes(long bytes, String what) {
    limit(bytes, LARGEST_BODY_BYTES, "bytes " + what);
  }

  /**
   * Refuses an edit that takes a sample past the limit. One that was stored past it may still get
   * no longer.
   */
  public static void checkEdit(SampleRecord old, SampleRecord edited) {
    if (descriptionChars(edited) > descriptionChars(old)) {
      limitDescription(descriptionChars(edited), old.getName());
    }
  }

  private static long descriptionChars(SampleRecord record) {
    return description(record).mapToLong(String::length).sum();
  }

  /** The texts that describe the sample. */
  public static Stream<String> description(SampleRecord record) {
    return Stream.of(
            record.getTagsList(),
            record.getAttributesMap().keySet(),
            record.getAttributesMap().values(),
            record.getTracksMap().keySet())
        .flatMap(Collection::stream);
  }

  private static void limitDescription(long chars, String sample) {
    limit(chars, MOST_DESCRIPTION_CHARS, "characters of tags and attributes for " + sample);
  }

  private static void checkSampleName(String name, Set<String> seen) {
    var _ = checkName("sample", name);
    require(seen.add(name), "The change names sample \"" + name + "\" twice.");
  }

  private static long checkDescription(Change.Sample sample) {
    long chars = 0;
    for (String tag : Objects.requireNonNullElse(sample.tags(), List.<String>of())) {
      chars += checkName("tag", tag);
      require(!tag.contains(","), "Tag \"" + tag + "\" holds a comma, which separates tags.");
    }
    for (var attribute :
        Objects.requireNonNullElse(sample.attributes(), Map.<String, String>of()).entrySet()) {
      require(attribute.getValue() != null, "An attribute's value is text, and never null.");
      chars += checkName("attribute", attribute.getKey()) + (long) attribute.getValue().length();
    }
    for (var track : sample.tracks().entrySet()) {
      require(track.getValue() != null, "A track names an upload, and never null.");
      chars += checkName("track", track.getKey());
    }
    limitDescription(chars, sample.name());
    return chars;
  }

  /** Returns its length. */
  private static int checkName(String kind, @Nullable String name) {
    if (name == null || name.isBlank() || name.chars().anyMatch(Character::isISOControl)) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "Every %s needs a name, without tabs or line breaks. Nothing was changed."
              .formatted(kind));
    }
    limit(name.length(), LONGEST_NAME_CHARS, "characters in a " + kind + "'s name");
    return name.length();
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, problem + " Nothing was changed.");
    }
  }

  private static void limit(long count, long most, String what) {
    if (count > most) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          "There are %d %s, and the limit is %d. Nothing was changed."
              .formatted(count, what, most));
    }
  }
}
