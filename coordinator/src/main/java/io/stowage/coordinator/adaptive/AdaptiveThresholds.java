package io.stowage.coordinator.adaptive;

import com.google.common.math.LongMath;
import io.stowage.coordinator.taskplanning.ExchangeRelayPlan;
import io.stowage.model.limit.PlanningClock;
import java.time.Duration;

/**
 * The thresholds that adaptive execution uses.
 *
 * @param hotKeyRows the fewest rows of one key that are worth splitting a join or an aggregate for
 * @param replicatedBytes the size of the largest table that may be replicated
 * @param workerMemory the memory that one job may count on at one worker
 * @param maxExchangePeers how many peers a worker may have in an exchange of few bytes before
 *     relays are used
 * @param replanning how long a job may spend on re-planning that is optional
 * @param briefWork how long a core may compute for a job before a further worker is worth meeting
 */
public record AdaptiveThresholds(
    long hotKeyRows,
    long replicatedBytes,
    long workerMemory,
    int maxExchangePeers,
    Duration replanning,
    Duration briefWork) {
  public static final long REPLICATED_BYTES = 256 << 20;

  /**
   * {@code -Dstowage.spreadJobs=true} spreads even the smallest job over every holder. That costs
   * it about a third more (journal/fan-out.md), and is for tests whose faults must meet every job.
   */
  private static final Duration BRIEF_WORK =
      Duration.ofMillis(Boolean.getBoolean("stowage.spreadJobs") ? 0 : 100);

  /** Thresholds that spread every job as far as they can. */
  public AdaptiveThresholds(
      long hotKeyRows,
      long replicatedBytes,
      long workerMemory,
      int maxExchangePeers,
      Duration replanning) {
    this(hotKeyRows, replicatedBytes, workerMemory, maxExchangePeers, replanning, Duration.ZERO);
  }

  public static AdaptiveThresholds of(long workerMemory) {
    // Re-plans count as planning too, so a job whose first plan used up the time keeps that plan.
    Duration replanning = Duration.ofMillis(PlanningClock.isRunningOut() ? 0 : 500);
    return new AdaptiveThresholds(
        1 << 19, REPLICATED_BYTES, workerMemory, 64, replanning, BRIEF_WORK);
  }

  /** The plan then changes only where it cannot run as it is. */
  public AdaptiveThresholds withoutReplanning() {
    return new AdaptiveThresholds(
        hotKeyRows, replicatedBytes, workerMemory, maxExchangePeers, Duration.ZERO, briefWork);
  }

  public AdaptiveThresholds withoutSplits() {
    return new AdaptiveThresholds(
        Long.MAX_VALUE, replicatedBytes, workerMemory, maxExchangePeers, replanning, briefWork);
  }

  public AdaptiveThresholds withBriefWork(Duration other) {
    return new AdaptiveThresholds(
        hotKeyRows, replicatedBytes, workerMemory, maxExchangePeers, replanning, other);
  }

  public ExchangeRelayPlan.Limits relayLimits() {
    return ExchangeRelayPlan.Limits.of(maxExchangePeers, workerMemory);
  }

  /** The fewest rows that are worth two more stages, to filter them before they move. */
  long filteredRows() {
    return hotKeyRows / 16;
  }

  /** The rows that one split of a large task reads. By default that takes under a second. */
  public long splitRows() {
    return LongMath.saturatedMultiply(4, hotKeyRows);
  }
}
