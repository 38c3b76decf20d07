package io.stowage.protocol.remote;

import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.protocol.link.CoordinatorApi.DeletionVerdict;
import io.stowage.protocol.link.CoordinatorApi.MembershipStatus;
import io.stowage.protocol.link.CoordinatorApi.SilentNodeReport;
import io.stowage.protocol.link.CoordinatorApi.WorkerIncarnation;
import io.stowage.protocol.link.CoordinatorApi.WorkerRegistration;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcDeadlineException;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.rpc.TrafficClass;
import io.stowage.protocol.wire.ActivityMessageCodec;
import io.stowage.protocol.wire.MembershipMessageCodec;
import io.stowage.protocol.wire.MembershipProto;
import io.stowage.protocol.wire.PlanProto.Nothing;
import java.time.Duration;
import java.util.List;

/** The RPC client of a {@link CoordinatorRpcService}. */
public final class CoordinatorRpcClient implements CoordinatorApi {
  private static final Duration FROM_MEMORY = Duration.ofSeconds(2);
  private static final Duration FROM_CATALOG = Duration.ofSeconds(10);

  private final RpcStub stub;
  private volatile boolean heartbeatOverdue;

  public CoordinatorRpcClient(RpcTransport transport, NodeAddress address) {
    stub = new RpcStub(transport, address, CoordinatorRpcMethods.SERVICE);
  }

  @Override
  public WorkerIncarnation register(WorkerRegistration registration) {
    var request = MembershipMessageCodec.encode(registration);
    return MembershipMessageCodec.decode(
        stub.call(CoordinatorRpcMethods.REGISTER, request, FROM_CATALOG));
  }

  @Override
  public MembershipStatus reportInventory(
      WorkerIncarnation member, FileIdRange range, List<FileId> files) {
    var page = MembershipMessageCodec.encode(member, range, files);
    return MembershipMessageCodec.decode(
        stub.call(CoordinatorRpcMethods.REPORT_INVENTORY, page, FROM_CATALOG));
  }

  /**
   * On a congested link the usual connection may stall for long enough to get this worker declared
   * dead. So after a heartbeat that was not answered in time, the next ones open their own.
   */
  @Override
  public MembershipStatus heartbeat(WorkerIncarnation member, List<Long> reached, WorkerLoad load) {
    var beat =
        MembershipProto.Heartbeat.newBuilder()
            .setMember(MembershipMessageCodec.encode(member))
            .addAllReached(reached)
            .setLinkPressure((float) load.link().pressure())
            .setLinkIsSlow(load.link().isSlow())
            .setTasksPerCore((float) load.tasksPerCore())
            .setComputing(load.computing())
            .setTransferring(load.transferring())
            .addAllCopying(load.copying())
            .setCordon(MembershipMessageCodec.encode(load.cordon()))
            .setPace(MembershipMessageCodec.encode(load.pace()))
            .setActivity(ActivityMessageCodec.encode(load.activity()));
    RpcStub route = heartbeatOverdue ? stub.over(TrafficClass.SINGLE_CALL) : stub;
    try {
      var status = route.call(CoordinatorRpcMethods.HEARTBEAT, beat.build(), FROM_MEMORY);
      heartbeatOverdue = false;
      return MembershipMessageCodec.decode(status);
    } catch (RpcDeadlineException e) {
      heartbeatOverdue = true;
      throw e;
    }
  }

  @Override
  public DeletionVerdict findGarbage(
      WorkerIncarnation member, long asOf, List<FileId> files, List<Long> witnessed) {
    var request =
        MembershipMessageCodec.encode(member, asOf, files).toBuilder()
            .addAllWitnessed(witnessed)
            .build();
    return MembershipMessageCodec.decode(
        stub.call(CoordinatorRpcMethods.FIND_GARBAGE, request, FROM_CATALOG));
  }

  @Override
  public void confirmDiscarded(WorkerIncarnation member, long asOf, List<FileId> files) {
    stub.call(
        CoordinatorRpcMethods.CONFIRM_DISCARDED,
        MembershipMessageCodec.encode(member, asOf, files),
        FROM_CATALOG);
  }

  @Override
  public void reinstate(WorkerIncarnation member, long asOf, List<FileId> files) {
    stub.call(
        CoordinatorRpcMethods.REINSTATE,
        MembershipMessageCodec.encode(member, asOf, files),
        FROM_CATALOG);
  }

  @Override
  public SilentNodeReport reportSilentNodes() {
    return MembershipMessageCodec.decode(
        stub.call(CoordinatorRpcMethods.CONSULT, Nothing.getDefaultInstance(), FROM_MEMORY));
  }
}
