package io.stowage.bench.faults.history;

import io.stowage.bench.faults.history.RecordedReply.Outcome;
import java.util.List;

/** A job as its client saw it: every attempt to send it under one job key, in order. */
public record SubmittedJobHistory(List<FaultHistoryEvent.Write> attempts) {
  public String key() {
    return attempts.getFirst().key();
  }

  public String table() {
    return attempts.getFirst().table();
  }

  public WriteEffect effect() {
    return attempts.getFirst().effect();
  }

  /** The first reply that was final, or else the last one. */
  public RecordedReply reply() {
    return decisive().reply();
  }

  public boolean confirmed() {
    return reply().ok();
  }

  /** Whether its client was told that it published nothing. */
  public boolean denied() {
    return reply().outcome() == Outcome.FAILED || reply().outcome() == Outcome.REFUSED;
  }

  /** From the first attempt until {@link #reply}. */
  public TimeSpan span() {
    return new TimeSpan(attempts.getFirst().span().from(), decisive().span().to());
  }

  private FaultHistoryEvent.Write decisive() {
    return attempts.stream()
        .filter(write -> write.reply().ok() || write.reply().outcome() == Outcome.FAILED)
        .findFirst()
        .orElse(attempts.getLast());
  }
}
