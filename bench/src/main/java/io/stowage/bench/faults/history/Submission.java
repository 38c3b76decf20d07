package io.stowage.bench.faults.history;

import io.stowage.bench.faults.history.Reply.Outcome;
import java.util.List;

/** A job as its client saw it: every attempt to send it under one job key, in order. */
public record Submission(List<Event.Write> sendings) {
  public String key() {
    return sendings.getFirst().key();
  }

  public String table() {
    return sendings.getFirst().table();
  }

  public Effect effect() {
    return sendings.getFirst().effect();
  }

  /** The first reply that was final, or else the last one. */
  public Reply reply() {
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
  public Span span() {
    return new Span(sendings.getFirst().span().from(), decisive().span().to());
  }

  private Event.Write decisive() {
    return sendings.stream()
        .filter(write -> write.reply().ok() || write.reply().outcome() == Outcome.FAILED)
        .findFirst()
        .orElse(sendings.getLast());
  }
}
