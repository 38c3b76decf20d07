package io.stowage.catalog.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.raft.CatalogRaftGroup;
import io.stowage.catalog.raft.RaftPeerRpcMethods;
import io.stowage.catalog.raft.RaftReplica;
import io.stowage.catalog.rejoin.ExclusionProtocol;
import io.stowage.catalog.rejoin.MemberExclusion;
import io.stowage.catalog.rejoin.RejoinStatus;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.link.PeriodicTask;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Makes the calls that drive one incarnation's {@link ExclusionProtocol}. */
final class ExclusionAnnouncer implements AutoCloseable {
  private enum Progress {
    UNUSED,
    AWAITING_WITNESS,
    NOTHING_TO_SEND
  }

  private static final Duration DEADLINE = Duration.ofSeconds(2);
  private static final Duration WHILE_IN_USE = Duration.ofMillis(25);
  private static final Duration WHILE_UNUSED = Duration.ofMillis(250);

  private final RaftReplica replica;
  private final Supplier<RejoinStatus> status;
  private final List<RpcStub> members;
  private final Map<Integer, MemberAbsenceWatch> watches = new TreeMap<>();
  private final PeriodicTask task = new PeriodicTask("the exclusion of members", this::step);
  private volatile boolean stopping;

  ExclusionAnnouncer(
      CatalogRaftGroup group,
      RpcTransport transport,
      RaftReplica replica,
      Supplier<RejoinStatus> status) {
    this.replica = replica;
    this.status = status;
    members =
        group.members().stream()
            .map(address -> new RpcStub(transport, address, RaftPeerRpcMethods.SERVICE))
            .toList();
    for (int member = 0; member < members.size(); member++) {
      if (member != group.self()) {
        watches.put(member, new MemberAbsenceWatch(members.get(member), task::wake));
      }
    }
  }

  void start() {
    watches.values().forEach(MemberAbsenceWatch::start);
    task.start();
  }

  /**
   * Excludes the members that do not answer, however briefly they have been silent. That costs
   * nothing, since this member is about to stop, and will need the witnesses to rejoin anyway.
   */
  void prepareToStop() {
    stopping = true;
    task.close();
    long start = System.nanoTime();
    while (System.nanoTime() - start < DEADLINE.toNanos()
        && !replica.gate().isStuck()
        && absent().size() == members.size() / 2
        && announce() == Progress.AWAITING_WITNESS) {
      Uninterruptibles.sleepUninterruptibly(WHILE_IN_USE);
    }
  }

  private Duration step() {
    return announce() == Progress.UNUSED ? WHILE_UNUSED : WHILE_IN_USE;
  }

  /** An inherited exclusion lasts until its member answers. */
  private List<Integer> absent() {
    return watches.entrySet().stream()
        .filter(
            each ->
                each.getValue().isAbsent()
                    || (!each.getValue().answers()
                        && (stopping || replica.exclusions().excludes(each.getKey()))))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Progress announce() {
    ExclusionProtocol exclusions = replica.exclusions();
    List<Integer> absent = absent();
    RejoinStatus now = status.get();
    if (now instanceof RejoinStatus.Inquiring
        || !replica.isAlive()
        || !exclusions.isInUse(absent)
        || wouldLackWitness(absent)) {
      return Progress.UNUSED;
    }
    try {
      Optional<ExclusionProtocol.Announcement> due =
          replica
              .gate()
              .betweenMessages(() -> exclusions.announce(absent, now.votes()))
              .filter(it -> !it.receivers().isEmpty());
      due.ifPresent(it -> it.receivers().forEach(receiver -> send(it.exclusion(), receiver)));
      return due.isPresent() ? Progress.AWAITING_WITNESS : Progress.NOTHING_TO_SEND;
    } catch (IOException _) {
      // A slow disk holds up a message, and the next step tries again.
      return Progress.AWAITING_WITNESS;
    }
  }

  /**
   * Only a witness can end an exclusion. So none is begun while a witness is silent, or it would
   * keep out a member that is just restarting.
   */
  private boolean wouldLackWitness(List<Integer> absent) {
    return watches.keySet().stream().noneMatch(replica.exclusions()::excludes)
        && watches.entrySet().stream()
            .anyMatch(each -> !absent.contains(each.getKey()) && !each.getValue().answers());
  }

  private void send(MemberExclusion exclusion, int receiver) {
    try {
      if (members.get(receiver).call(RaftPeerRpcMethods.EXCLUDE, exclusion, DEADLINE)) {
        replica.exclusions().accepted(exclusion, receiver);
      }
    } catch (StowageException _) {
      // The next step sends it again.
    }
  }

  @Override
  public void close() {
    task.close();
    watches.values().forEach(MemberAbsenceWatch::close);
  }
}
