package org.seqshard.tools.bench;

import java.util.List;

/**
 * How a run's answers compare with the samples' own text.
 *
 * @param counts the pairs of an answer and a drawn sample that its tags select
 * @param nonZero those of them with hits
 * @param samples the names of those compared
 * @param wrong a sentence for each count that differs
 */
public record Verdict(long counts, long nonZero, List<String> samples, List<String> wrong) {}
