package io.stowage.bench.faults.inject;

import static io.stowage.bench.faults.inject.FaultTargetRole.CATALOG;
import static io.stowage.bench.faults.inject.FaultTargetRole.COORDINATOR;
import static io.stowage.bench.faults.inject.FaultTargetRole.WORKER;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The kinds of fault that can be injected. Coordinators keep no tables or log, so they get no
 * faults that destroy a disk.
 */
public enum InjectedFaultKind {
  KILL,
  /** Asked to stop, and started again at once. */
  RESTART,
  PAUSE,
  /** No call to or from it gets through. */
  CUT_OFF,
  /**
   * Its calls are lost, while calls to it get through. A catalog follower, which makes none, loses
   * its answers instead.
   */
  UNHEARD,
  /** Calls to it are lost, while its own are answered. */
  UNREACHABLE,
  /** It and half of the others cannot reach one another, while all else can. */
  HALF_CUT,
  /** Its wall clock is an hour or more ahead or behind, and then right again. */
  SKEWED_CLOCK,
  /** The one link that all nodes share becomes slow, and other traffic competes for it. */
  SLOW_LINK,
  /** One in a hundred of all packets is lost. */
  PACKET_LOSS,
  EMPTY_DISK,
  /** It comes back with the disk that it had some seconds before it was killed. */
  OLD_DISK,
  FLIPPED_BYTES,
  FULL_DISK,
  /** Every write to a file fails for a while, even into space that the file already has. */
  WRITE_ERRORS,
  /** Every node is killed at once. */
  BLACKOUT,
  /** As a blackout, and the victim's disk does not survive it. */
  BLACKOUT_AND_EMPTY_DISK,
  /** It runs for only a quarter of the time. */
  SLOW,
  /** Each worker is asked to stop and is started again, as soon as the one before it is up. */
  ROLLING_RESTART,
  /** A pause after which a worker has been declared dead, and wakes to find that out. */
  LONG_PAUSE;

  /**
   * The kinds of a run that names none. Adding one would change the schedule of every seed, so the
   * later kinds come only when they are named.
   */
  public static Set<InjectedFaultKind> defaults() {
    return EnumSet.complementOf(EnumSet.of(SLOW, ROLLING_RESTART, LONG_PAUSE));
  }

  List<FaultTargetRole> targetRoles() {
    return switch (this) {
      case KILL,
          RESTART,
          PAUSE,
          CUT_OFF,
          UNHEARD,
          UNREACHABLE,
          HALF_CUT,
          SKEWED_CLOCK,
          WRITE_ERRORS ->
          List.of(CATALOG, COORDINATOR, WORKER);
      case EMPTY_DISK, OLD_DISK, FLIPPED_BYTES, FULL_DISK, BLACKOUT_AND_EMPTY_DISK ->
          List.of(CATALOG, WORKER);
      case BLACKOUT, SLOW_LINK, PACKET_LOSS, SLOW, ROLLING_RESTART, LONG_PAUSE -> List.of(WORKER);
    };
  }

  public boolean needsSandbox() {
    return EnumSet.of(CUT_OFF, UNHEARD, UNREACHABLE, HALF_CUT, FULL_DISK).contains(this)
        || onlySlowsTheNetwork();
  }

  /**
   * Whether this fault hits the network and no single node. Such a fault may delay jobs, but must
   * never fail one or get a worker declared dead.
   */
  public boolean onlySlowsTheNetwork() {
    return this == SLOW_LINK || this == PACKET_LOSS;
  }

  boolean destroysData() {
    return EnumSet.of(EMPTY_DISK, OLD_DISK, FLIPPED_BYTES, BLACKOUT_AND_EMPTY_DISK).contains(this);
  }

  /** Whether it strikes other nodes beside its victim, so that no fault of a node may overlap. */
  boolean affectsAllWorkers() {
    return affectsAllNodes() || this == ROLLING_RESTART;
  }

  boolean affectsAllNodes() {
    return this == BLACKOUT || this == BLACKOUT_AND_EMPTY_DISK;
  }
}
