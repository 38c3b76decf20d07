package io.stowage.worker.replica;

import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.WorkerId;
import io.stowage.worker.replica.CopyDelays.Delay;
import io.stowage.worker.replica.FailureDomains.Spread;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which replicas of some new files a job must wait for. Not safe for several threads.
 *
 * <p>The files are safe at the first two machines that have synced them, in two racks unless no
 * awaited worker could add one. A further worker is needed if it would spread them wider than the
 * holders and the awaited workers that are not late.
 *
 * <p>Say that the writer and a member in its rack have synced, and that the only member in another
 * rack is overdue. A spare in another rack is then needed, and one in the writer's is not. If the
 * writer's own disk is the late one, the two members suffice.
 */
final class AwaitedReplicas {
  private final WorkerId writer;
  private final Set<WorkerId> members;
  private final boolean hasTargets;
  private final FailureDomains domains;
  private final CopyDelays delays;
  private final List<WorkerId> holders = new ArrayList<>();

  /** For each awaited target, whether it is computing its replica. */
  private final Map<WorkerId, Boolean> awaited = new LinkedHashMap<>();

  private boolean writerHasSynced;

  AwaitedReplicas(WorkerId writer, WriteDestination destination, CopyDelays delays) {
    this.writer = writer;
    this.members = Set.copyOf(destination.copies());
    this.hasTargets =
        Stream.concat(members.stream(), destination.spares().stream())
            .anyMatch(target -> !target.equals(writer));
    this.domains = new FailureDomains(writer, destination.policy());
    this.delays = delays;
  }

  void await(WorkerId target, boolean computes) {
    awaited.put(target, computes);
    delays.awaited(target);
  }

  void ended(WorkerId target) {
    awaited.remove(target);
    delays.ended(target);
  }

  void synced(WorkerId worker) {
    writerHasSynced |= worker.equals(writer);
    holders.add(worker.equals(writer) ? 0 : holders.size(), worker);
    delays.synced();
  }

  /** The workers that have synced all the files. If the writer is one, it comes first. */
  List<WorkerId> holders() {
    return List.copyOf(holders);
  }

  /**
   * A writer that is on time is waited for, since the next job may want to read the files there. So
   * is one whose files only spares have, since a deletion vector must lie beside its file.
   */
  boolean areSafe() {
    if (!writerHasSynced
        && (delays.ofWriter() == Delay.NONE || holders.stream().noneMatch(members::contains))) {
      return false;
    }
    return suffice(holders);
  }

  boolean areOnThreeMachines() {
    return domains.machinesOf(holders) >= 3;
  }

  /** Whether nothing but the writer's own sync could still be missing. */
  boolean sufficeWithWriter() {
    return suffice(with(holders, writer));
  }

  private boolean suffice(List<WorkerId> synced) {
    List<WorkerId> possible = with(synced, writer);
    possible.addAll(awaited.keySet());
    Spread reached = domains.spreadOf(synced);
    return !hasTargets
        || (reached.exceeds(Spread.ONE_MACHINE) && !domains.spreadOf(possible).exceeds(reached));
  }

  boolean isAnyLate() {
    return delayOfWriter() != Delay.NONE
        || awaited.keySet().stream().anyMatch(target -> delayOf(target) != Delay.NONE);
  }

  boolean needs(WorkerId candidate) {
    List<WorkerId> expected = expectedBefore(candidate);
    return domains.spreadOf(with(expected, candidate)).exceeds(domains.spreadOf(expected));
  }

  /** The needed candidate that adds the most. Among equals it is the promptest, or the first. */
  Optional<WorkerId> mostNeeded(Stream<WorkerId> candidates) {
    return candidates
        .filter(this::needs)
        .min(
            Comparator.comparing(
                    (WorkerId it) -> domains.spreadOf(with(expectedBefore(it), it)),
                    Comparator.reverseOrder())
                .thenComparing(delays::ofWorker));
  }

  /** The holders, and the awaited workers that the candidate has no reason to step in for. */
  private List<WorkerId> expectedBefore(WorkerId candidate) {
    Delay tolerated = members.contains(candidate) ? Delay.NONE : Delay.STALLED;
    Delay own = delays.ofWorker(candidate);
    Delay worst = own.exceeds(tolerated) ? own : tolerated;
    List<WorkerId> expected = new ArrayList<>(holders);
    if (!delayOfWriter().exceeds(worst)) {
      expected.add(writer);
    }
    awaited.keySet().stream().filter(it -> !delayOf(it).exceeds(worst)).forEach(expected::add);
    return expected;
  }

  private Delay delayOfWriter() {
    return writerHasSynced ? Delay.NONE : delays.ofWriter();
  }

  /** A member that computes for too long is first sent the bytes. */
  private Delay delayOf(WorkerId target) {
    return awaited.getOrDefault(target, false) ? delays.ofWorker(target) : delays.of(target);
  }

  private static List<WorkerId> with(Collection<WorkerId> workers, WorkerId more) {
    List<WorkerId> all = new ArrayList<>(workers);
    all.add(more);
    return all;
  }
}
