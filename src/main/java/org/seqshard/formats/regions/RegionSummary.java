package org.seqshard.formats.regions;

/**
 * What a region file held.
 *
 * @param records the rows in the file
 * @param regions the regions given out: none for a row of another type, two for one that wraps
 * @param skipped the rows on contigs that the sample lacks
 */
public record RegionSummary(RegionFormat format, long records, long regions, long skipped) {}
