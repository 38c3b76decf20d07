package io.stowage.catalog.job;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.model.error.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Records the node crashes that a job was present at, so that a job which kills nodes cannot take
 * the cluster down.
 *
 * <p>A task that was running at two crashes, or a job that has outlived two coordinators, continues
 * only in isolation: its job is then the only suspect job that runs in the whole cluster. If a node
 * crashes under it even then, it gets a last try one minute later, when a burst of unrelated faults
 * should be over. If that crashes too, the job fails.
 *
 * @param takeovers how many of its coordinators have died
 * @param isolated whether it is the suspect that may run now
 * @param crashedAt when a node died under it in isolation
 * @param lastLostOwner the latest coordinator whose death has been counted, or is known to be none
 * @param deathsTakenBack how many of its coordinators were declared dead and then returned
 * @param isolations how often it has been isolated
 */
public record JobCrashHistory(
    int takeovers,
    boolean isolated,
    OptionalLong crashedAt,
    Optional<CoordinatorId> lastLostOwner,
    int deathsTakenBack,
    int isolations) {
  public static final JobCrashHistory NONE =
      new JobCrashHistory(0, false, OptionalLong.empty(), Optional.empty(), 0, 0);
  public static final int DEATHS_BEFORE_ISOLATION = 2;
  public static final Duration WAIT_FOR_LAST_TRY = Duration.ofMinutes(1);

  /** A job under which more coordinators than this have fallen silent may be what freezes them. */
  private static final int MOST_DEATHS_TAKEN_BACK = 10;

  public static final JobFailure TOO_MANY_CRASHES =
      new JobFailure(
          SqlState.SYSTEM_ERROR,
          "the nodes that ran this job kept dying, twice while it was the only suspect, so it is not run again; nothing was published. Their logs may say why");

  public boolean needsIsolation() {
    return takeovers >= DEATHS_BEFORE_ISOLATION || crashedAt.isPresent();
  }

  public boolean isOnLastTry() {
    return isolated && crashedAt.isPresent();
  }

  /**
   * Whether the job must still wait for its last try. A time far in the future came from a wrong
   * clock, and is not waited for.
   */
  public boolean mustWait(long now) {
    return crashedAt.stream().anyMatch(at -> Math.abs(now - at) < WAIT_FOR_LAST_TRY.toMillis());
  }

  public JobCrashHistory inIsolation() {
    return new JobCrashHistory(
        takeovers, true, crashedAt, lastLostOwner, deathsTakenBack, isolations);
  }

  public JobCrashHistory inNextIsolation() {
    return new JobCrashHistory(
        takeovers, true, crashedAt, lastLostOwner, deathsTakenBack, isolations + 1);
  }

  /** The suspected work has succeeded, so a later suspect of the same job has both its tries. */
  public JobCrashHistory acquitted() {
    return new JobCrashHistory(
        takeovers, false, OptionalLong.empty(), lastLostOwner, deathsTakenBack, isolations);
  }

  public JobCrashHistory outOfIsolation() {
    return new JobCrashHistory(
        takeovers, false, crashedAt, lastLostOwner, deathsTakenBack, isolations);
  }

  public JobCrashHistory afterDeath(long now) {
    return isolated
        ? new JobCrashHistory(
            takeovers, false, OptionalLong.of(now), lastLostOwner, deathsTakenBack, isolations)
        : this;
  }

  public boolean accountsFor(CoordinatorId lostOwner) {
    return lastLostOwner.equals(Optional.of(lostOwner));
  }

  /** {@code lostOwner} is empty at a cluster version that cannot store it. */
  public JobCrashHistory afterTakeover(Optional<CoordinatorId> lostOwner) {
    return new JobCrashHistory(
        takeovers + 1, isolated, crashedAt, lostOwner, deathsTakenBack, isolations);
  }

  /** Without the death of an owner that was only paused or cut off, whether counted yet or not. */
  public JobCrashHistory afterReturnOf(CoordinatorId owner) {
    if (deathsTakenBack == MOST_DEATHS_TAKEN_BACK) {
      return this;
    }
    return new JobCrashHistory(
        accountsFor(owner) ? takeovers - 1 : takeovers,
        isolated,
        crashedAt,
        Optional.of(owner),
        deathsTakenBack + 1,
        isolations);
  }
}
