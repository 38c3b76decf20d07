package io.stowage.bench.faults.check;

/**
 * The guarantees that a history is checked against. The numbers are those of the promises in
 * docs/guarantees.md.
 */
public enum CheckedGuarantee {
  RIGHT_ANSWERS("1, 3: every answer equals the reference's, whatever the layouts did"),
  NOTHING_LOST("2: what was confirmed, or once seen, stays"),
  WHOLE_AND_ONCE("2: no output is partial or doubled"),
  NOTHING_UNCONFIRMED("2: a job that reported a definite error published nothing"),
  ONE_OUTCOME("2: each key has one outcome"),
  TWO_MACHINES("2: two machines hold an output when it is confirmed"),
  BYTE_BOUND("4: no job shuffles more than its naive run"),
  HONEST_ERRORS("5: a job fails only for a cause, and with a clear error"),
  QUICK_PLANNING("planning takes under 3 s"),
  NO_FALLBACK("every job runs with the planner that was asked for"),
  NO_GARBAGE("disk use returns to the live tables' size"),
  SOUND_RUN("every fault fired, no node died unasked, and the run reached its end");

  private final String wording;

  CheckedGuarantee(String wording) {
    this.wording = wording;
  }

  String wording() {
    return wording;
  }
}
