package org.seqshard.faults.history;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/**
 * Why a call gave no result.
 *
 * @param replied whether a node said so, as opposed to a connection that failed
 * @param missingRanges the replicas of each range that the reply named, by its id
 */
public record Failure(
    ErrorCode code, boolean replied, Map<Integer, List<String>> missingRanges, String message) {
  public static Failure of(SeqshardException e) {
    Map<Integer, List<String>> missing = new TreeMap<>();
    if (e.details().get("missing_ranges") instanceof List<?> ranges) {
      for (Object range : ranges) {
        if (range instanceof Map<?, ?> named
            && named.get("id") instanceof Number id
            && named.get("replicas") instanceof List<?> replicas) {
          missing.put(id.intValue(), replicas.stream().map(String::valueOf).toList());
        }
      }
    }
    return new Failure(e.code(), e.getCause() == null, missing, e.getMessage());
  }

  public String kind() {
    return replied || code != ErrorCode.UNAVAILABLE ? code.name() : "NO_CONTACT";
  }
}
