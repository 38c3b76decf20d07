package io.stowage.catalog.server;

import io.stowage.catalog.raft.CatalogRaftGroup;
import io.stowage.catalog.raft.RaftPeerRpcMethods;
import io.stowage.catalog.raft.RaftReplica;
import io.stowage.catalog.rejoin.ExclusionLease;
import io.stowage.catalog.rejoin.ExclusionProtocol;
import io.stowage.catalog.rejoin.RejoinStatus;
import io.stowage.catalog.server.MemberAbsenceWatch.Presence;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.link.PeriodicTask;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Makes the calls that drive one incarnation's {@link ExclusionProtocol}. */
final class ExclusionAnnouncer implements AutoCloseable {
  private static final Duration DEADLINE = Duration.ofSeconds(2);
  private static final Duration WHILE_IN_USE = Duration.ofMillis(25);
  private static final Duration WHILE_UNUSED = Duration.ofMillis(250);

  private final RaftReplica replica;
  private final Supplier<RejoinStatus> status;
  private final List<RpcStub> members;
  private final Map<Integer, MemberAbsenceWatch> watches = new TreeMap<>();
  private final PeriodicTask task = new PeriodicTask("the exclusion of members", this::step);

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

  private Duration step() {
    ExclusionProtocol exclusions = replica.exclusions();
    // An inherited exclusion lasts until its member answers.
    List<Integer> absent =
        watches.entrySet().stream()
            .filter(
                each ->
                    each.getValue().presence() != Presence.PRESENT
                        || (exclusions.excludes(each.getKey()) && !each.getValue().answers()))
            .map(Map.Entry::getKey)
            .toList();
    RejoinStatus now = status.get();
    if (now instanceof RejoinStatus.Inquiring
        || !replica.isAlive()
        || !exclusions.isInUse(absent)) {
      return WHILE_UNUSED;
    }
    boolean anyStopped =
        watches.values().stream().anyMatch(watch -> watch.presence() == Presence.STOPPED);
    try {
      replica
          .gate()
          .betweenMessages(() -> exclusions.announce(absent, anyStopped, now.votes()))
          .forEach(this::send);
    } catch (IOException _) {
      // A slow disk holds up a message, and the next step tries again.
    }
    return WHILE_IN_USE;
  }

  private void send(int receiver, ExclusionLease lease) {
    try {
      members
          .get(receiver)
          .call(RaftPeerRpcMethods.EXCLUDE, lease, DEADLINE)
          .ifPresent(uptime -> replica.exclusions().accepted(lease.exclusion(), receiver, uptime));
    } catch (StowageException _) {
      // The next step sends it again.
    }
  }

  @Override
  public void close() {
    task.close();
    watches.values().forEach(MemberAbsenceWatch::close);
    replica.exclusions().announceStop().forEach(this::send);
  }
}
