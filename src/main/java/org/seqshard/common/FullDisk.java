package org.seqshard.common;

import com.google.common.base.Throwables;
import java.util.Map;
import java.util.regex.Pattern;

/** Failures for lack of room on a node's disk. */
public final class FullDisk {
  /** Java has no type for them, and the words outlast every wrapping. The launcher sets English. */
  private static final Pattern WORDS =
      Pattern.compile("No space left on device[^.]*|Dis[kc] quota exceeded");

  private static final String REFUSED = "full_disk";
  private static final String OWN = "own_disk";

  private FullDisk() {}

  public static boolean caused(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> WORDS.matcher(String.valueOf(cause.getMessage())).find());
  }

  /** For work that another node, or a later try, may have room for. */
  public static SeqshardException explained(Throwable failure) {
    return new SeqshardException(
        ErrorCode.UNAVAILABLE,
        "A node's disk is full: " + Throwables.getRootCause(failure).getMessage() + ".",
        failure);
  }

  /** Ends a change that does not fit. Neither a node nor a client tries it again. */
  public static SeqshardException refusal(Throwable failure) {
    return new SeqshardException(
        ErrorCode.UNAVAILABLE,
        "The nodes' disks have too little room for this%s. Free some, or add nodes."
            .formatted(inBrackets(failure)),
        Map.of(REFUSED, true),
        failure);
  }

  /** Ends a change that has to pass through this node's disk. Another node may take it. */
  public static SeqshardException ownRefusal(Throwable failure) {
    return new SeqshardException(
        ErrorCode.UNAVAILABLE,
        "The node's disk has too little room for this%s. Free some, or use another node."
            .formatted(inBrackets(failure)),
        Map.of(REFUSED, true, OWN, true),
        failure);
  }

  private static String inBrackets(Throwable failure) {
    var words = WORDS.matcher(String.valueOf(failure.getMessage()));
    return words.find() ? " (" + words.group() + ")" : "";
  }

  public static boolean isOwnRefusal(SeqshardException failure) {
    return failure.details().containsKey(OWN);
  }

  public static boolean isRefusal(SeqshardException failure) {
    return failure.details().containsKey(REFUSED);
  }
}
