package org.seqshard.ingest.purge;

import java.util.List;

/**
 * Whether anything of a removed or replaced sample may still be on a node's disk.
 *
 * @param endedVersions those that this call ended
 * @param problems what stands in the way; none if all is gone
 */
public record PurgeReport(long version, List<Long> endedVersions, List<String> problems) {}
