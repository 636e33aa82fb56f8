package org.seqshard.formats.sheet;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.seqshard.formats.regions.TrackInput;

/**
 * One row of a sheet without FASTA files: a change to a sample that is already stored.
 *
 * @param tags the sample's new tags; null if the sheet has no such column
 * @param attributes those to add or replace
 * @param tracks those to add or replace
 */
public record Amendment(
    String name,
    @Nullable List<String> tags,
    Map<String, String> attributes,
    Map<String, TrackInput> tracks) {}
