package org.seqshard.faults.verdict;

/** What a history is held against. docs/testing.md spells each out. */
public enum Promise {
  RIGHT_ANSWERS,
  TWO_COPIES,
  VERSIONS_NEVER_GO_BACK,
  ONE_VERSION_A_CHANGE,
  REFUSED_MEANS_UNCHANGED,
  FAILURES_ARE_NAMED,
  NAMED_RANGES_ARE_LOST,
  ONE_FAULT_IS_HIDDEN,
  ANSWERS_IN_TIME,
  LOADS_MAKE_PROGRESS,
  REVOKED_TOKENS_STAY_OUT,
  RECOVERY
}
