package org.seqshard.common.api;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one new version is to differ by, and the JSON body of a commit.
 *
 * @param replace whether a stored sample or track with other content gives way, instead of refusing
 *     the change
 * @param remove the samples to take out
 */
public record Change(List<Sample> samples, boolean replace, List<String> remove) {
  public Change(@Nullable List<Sample> samples, boolean replace, @Nullable List<String> remove) {
    this.samples = Objects.requireNonNullElse(samples, List.of());
    this.replace = replace;
    this.remove = Objects.requireNonNullElse(remove, List.of());
  }

  public Set<String> names() {
    return Stream.concat(samples.stream().map(Sample::name), remove.stream())
        .collect(Collectors.toSet());
  }

  public List<String> uploads() {
    return samples.stream()
        .flatMap(s -> Stream.concat(Stream.ofNullable(s.genome()), s.tracks().values().stream()))
        .toList();
  }

  /**
   * A whole sample or, without a genome, an edit of a stored one that keeps whatever it leaves out.
   *
   * @param genome an upload
   * @param attributes in an edit, those to add or replace
   * @param tracks an upload for each track's name
   */
  public record Sample(
      String name,
      @Nullable String genome,
      @Nullable List<String> tags,
      @Nullable Map<String, String> attributes,
      Map<String, String> tracks) {
    public Sample(
        String name,
        @Nullable String genome,
        @Nullable List<String> tags,
        @Nullable Map<String, String> attributes,
        @Nullable Map<String, String> tracks) {
      this.name = name;
      this.genome = genome;
      this.tags = tags;
      this.attributes = attributes;
      this.tracks = Objects.requireNonNullElse(tracks, Map.of());
    }
  }
}
