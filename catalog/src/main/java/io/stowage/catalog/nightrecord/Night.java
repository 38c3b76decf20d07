package io.stowage.catalog.nightrecord;

import io.stowage.catalog.time.Expiry;
import io.stowage.model.access.UserIdentity;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A night, as of its latest run.
 *
 * @param id the place of its first run in the catalog's sequence
 * @param run rises with each run, and fences the earlier ones
 * @param token that of the command which began the run
 * @param seenAt when that command last reported
 * @param outcome empty until the run has ended
 * @param lease until when that command may still be running. Cluster version 8 stored none.
 */
public record Night(
    long id,
    UserIdentity user,
    String name,
    long run,
    String token,
    RunTerms terms,
    long startedAt,
    long seenAt,
    String outcome,
    Optional<Expiry> lease) {
  /** The outcome of a night of which only the name is left. */
  public static final String EXPIRED = "expired";

  /** How often a command reports while it runs. */
  public static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  public static final Duration LEASE = REPORT_INTERVAL.multipliedBy(6);

  /** {@code files} are hashes of the real paths of all that the night has ever run. */
  public record RunTerms(
      List<Long> files, int concurrency, String priority, OptionalLong deadline) {}

  /** A run that has no lease yet. */
  public Night(
      long id,
      UserIdentity user,
      String name,
      long run,
      String token,
      RunTerms terms,
      long startedAt,
      long seenAt,
      String outcome) {
    this(id, user, name, run, token, terms, startedAt, seenAt, outcome, Optional.empty());
  }

  public Night reporting(String newOutcome, long now, Optional<Expiry> newLease) {
    return new Night(id, user, name, run, token, terms, startedAt, now, newOutcome, newLease);
  }

  public Night withoutFiles() {
    return new Night(
        id,
        user,
        name,
        run,
        token,
        new RunTerms(List.of(), terms.concurrency, terms.priority, terms.deadline),
        startedAt,
        seenAt,
        outcome,
        lease);
  }

  public boolean isExpired() {
    return outcome.equals(EXPIRED);
  }

  /** A run whose command has fallen silent is {@code stopped}. */
  public String stateAt(long now) {
    return !outcome.isEmpty() ? outcome : now - seenAt > LEASE.toMillis() ? "stopped" : "running";
  }

  /** Whether its deadline has come before it was done. */
  public boolean isLateAt(long now) {
    return (outcome.equals(NightStep.DONE) ? seenAt : now) > terms.deadline.orElse(Long.MAX_VALUE);
  }
}
