package org.seqshard.formats.regions;

/**
 * What a region file held.
 *
 * @param records the rows in the file
 * @param regions the regions given out: none for a row of another type, two for one that wraps
 * @param skipped the rows left out on request: on contigs that the sample lacks, or genes without a
 *     strand
 */
public record RegionSummary(RegionFormat format, long records, long regions, long skipped) {}
