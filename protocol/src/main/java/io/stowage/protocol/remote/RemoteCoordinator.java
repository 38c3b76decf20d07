package io.stowage.protocol.remote;

import io.stowage.model.table.FileId;
import io.stowage.protocol.link.CoordinatorLink;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.DeadlineException;
import io.stowage.protocol.rpc.Peer;
import io.stowage.protocol.rpc.TrafficClass;
import io.stowage.protocol.rpc.Transport;
import io.stowage.protocol.wire.MembershipProto;
import io.stowage.protocol.wire.MembershipWire;
import io.stowage.protocol.wire.PlanProto.Nothing;
import java.time.Duration;
import java.util.List;

/** The RPC client of a {@link CoordinatorService}. */
public final class RemoteCoordinator implements CoordinatorLink {
  private static final Duration FROM_MEMORY = Duration.ofSeconds(2);
  private static final Duration FROM_CATALOG = Duration.ofSeconds(10);

  private final Peer peer;
  private volatile boolean heartbeatOverdue;

  public RemoteCoordinator(Transport transport, Address address) {
    peer = new Peer(transport, address, CoordinatorCalls.SERVICE);
  }

  @Override
  public Member register(Registration registration) {
    var question = MembershipWire.encode(registration);
    return MembershipWire.decode(peer.call(CoordinatorCalls.REGISTER, question, FROM_CATALOG));
  }

  @Override
  public Standing reportInventory(Member member, List<FileId> files) {
    var question = MembershipWire.encode(member, files);
    return MembershipWire.decode(
        peer.call(CoordinatorCalls.REPORT_INVENTORY, question, FROM_CATALOG));
  }

  /**
   * On a congested link the usual connection may stall for long enough to get this worker declared
   * dead. So after a heartbeat that was not answered in time, the next ones open their own.
   */
  @Override
  public Standing heartbeat(Member member, List<Long> reached, WorkerLoad load) {
    var beat =
        MembershipProto.Beat.newBuilder()
            .setMember(MembershipWire.encode(member))
            .addAllReached(reached)
            .setLinkPressure((float) load.link().pressure())
            .setTasksPerCore((float) load.tasksPerCore())
            .setComputing(load.computing())
            .setTransferring(load.transferring())
            .addAllCopying(load.copying());
    Peer route = heartbeatOverdue ? peer.over(TrafficClass.SINGLE_CALL) : peer;
    try {
      var standing = route.call(CoordinatorCalls.HEARTBEAT, beat.build(), FROM_MEMORY);
      heartbeatOverdue = false;
      return MembershipWire.decode(standing);
    } catch (DeadlineException e) {
      heartbeatOverdue = true;
      throw e;
    }
  }

  @Override
  public Verdict findGarbage(Member member, long asOf, List<FileId> files) {
    var question = MembershipWire.encode(member, asOf, files);
    return MembershipWire.decode(peer.call(CoordinatorCalls.FIND_GARBAGE, question, FROM_CATALOG));
  }

  @Override
  public void confirmDiscarded(Member member, long asOf, List<FileId> files) {
    peer.call(
        CoordinatorCalls.CONFIRM_DISCARDED,
        MembershipWire.encode(member, asOf, files),
        FROM_CATALOG);
  }

  @Override
  public Testimony consult() {
    return MembershipWire.decode(
        peer.call(CoordinatorCalls.CONSULT, Nothing.getDefaultInstance(), FROM_MEMORY));
  }
}
