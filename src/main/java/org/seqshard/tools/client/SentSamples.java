package org.seqshard.tools.client;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Json;
import org.seqshard.common.OwnerOnly;

/**
 * Notes the receipts of samples that are sent but not yet committed, so that a sender which is
 * stopped and run again goes on from there. Each is a file named by a hash of its files' stamps.
 */
public final class SentSamples {
  /** For a sender that will not be run again. */
  public static final SentSamples UNNOTED = new SentSamples(null);

  /** No node keeps an upload longer. */
  private static final Duration USEFUL_FOR = Duration.ofHours(12);

  private final @Nullable Path folder;

  private SentSamples(@Nullable Path folder) {
    this.folder = folder;
  }

  /** Deletes the folder's old notes. A load does without them if they cannot be written. */
  public static SentSamples in(Path folder, Progress progress) {
    Instant oldest = Instant.now().minus(USEFUL_FOR);
    try (Stream<Path> notes = Files.list(OwnerOnly.folder(folder))) {
      notes
          .filter(note -> note.toFile().lastModified() < oldest.toEpochMilli())
          .forEach(SentSamples::delete);
      return new SentSamples(folder);
    } catch (IOException e) {
      progress.remark(
          "If this load is stopped it cannot resume, since %s cannot be written: %s."
              .formatted(folder, e));
      return UNNOTED;
    }
  }

  Optional<SampleFiles.Sent> find(SampleFiles sample) {
    try {
      Optional<Path> note = noteOf(sample).filter(Files::exists);
      return note.isEmpty()
          ? Optional.empty()
          : Optional.of(Json.readReply(Files.readAllBytes(note.get()), SampleFiles.Sent.class));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  void add(SampleFiles sample, SampleFiles.Sent sent) {
    Optional<Path> note = noteOf(sample);
    try {
      if (note.isPresent()) {
        Files.write(note.get(), Json.write(sent));
      }
    } catch (IOException _) {
      // At worst the sample is sent again.
    }
  }

  void remove(SampleFiles sample) {
    noteOf(sample).ifPresent(SentSamples::delete);
  }

  private static void delete(Path note) {
    var _ = note.toFile().delete();
  }

  /** An amendment has none: its tracks fit only the genome that was stored at the time. */
  private Optional<Path> noteOf(SampleFiles sample) {
    if (folder == null || sample.fasta() == null) {
      return Optional.empty();
    }
    List<@Nullable String> identity =
        new ArrayList<>(Arrays.asList(sample.name(), sample.fasta().stamp()));
    new TreeMap<>(sample.tracks())
        .forEach(
            (name, track) ->
                identity.addAll(
                    Arrays.asList(
                        name,
                        track.file().name(),
                        track.file().stamp(),
                        track.options().encode())));
    return identity.contains(null)
        ? Optional.empty()
        : Optional.of(folder.resolve(Hashing.sha256().hashBytes(Json.write(identity)).toString()));
  }
}
