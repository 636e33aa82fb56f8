package org.seqshard.tools.cli;

import org.seqshard.common.ErrorCode;

/** What a script can tell from how a command ended. */
final class ExitCode {
  static final int OK = 0;
  static final int FAILED = 1;
  static final int BAD_REQUEST = 2;
  static final int NOT_ALLOWED = 3;
  static final int UNAVAILABLE = 4;
  static final int OUTCOME_UNKNOWN = 5;

  /** As for a program that SIGPIPE ends. */
  static final int OUTPUT_CLOSED = 141;

  private ExitCode() {}

  static int of(ErrorCode code) {
    return code == ErrorCode.OUTCOME_UNKNOWN
        ? OUTCOME_UNKNOWN
        : switch (code.httpStatus()) {
          case 401, 403 -> NOT_ALLOWED;
          case 429, 503 -> UNAVAILABLE;
          case 500 -> FAILED;
          default -> BAD_REQUEST;
        };
  }
}
