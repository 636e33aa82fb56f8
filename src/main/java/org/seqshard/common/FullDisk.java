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

  private FullDisk() {}

  public static boolean caused(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> WORDS.matcher(String.valueOf(cause.getMessage())).find());
  }

  /** Ends a change that does not fit. Neither a node nor a client tries it again. */
  public static SeqshardException refusal(Throwable failure) {
    var words = WORDS.matcher(String.valueOf(failure.getMessage()));
    return new SeqshardException(
        ErrorCode.UNAVAILABLE,
        "The nodes' disks have too little room for this%s. Free some, or add nodes."
            .formatted(words.find() ? " (" + words.group() + ")" : ""),
        Map.of(REFUSED, true),
        failure);
  }

  public static boolean isRefusal(SeqshardException failure) {
    return failure.details().containsKey(REFUSED);
  }
}
