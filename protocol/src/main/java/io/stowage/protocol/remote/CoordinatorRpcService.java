package io.stowage.protocol.remote;

import io.stowage.model.table.FileId;
import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.protocol.link.CoordinatorApi.WorkerIncarnation;
import io.stowage.protocol.link.NetworkLinkLoad;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.wire.ActivityMessageCodec;
import io.stowage.protocol.wire.FileMessageCodec;
import io.stowage.protocol.wire.MembershipMessageCodec;
import io.stowage.protocol.wire.MembershipProto;
import io.stowage.protocol.wire.PlanProto.Nothing;
import java.util.List;

/** Serves a {@link CoordinatorApi} over RPC, to workers and other coordinators. */
public final class CoordinatorRpcService {
  private CoordinatorRpcService() {}

  public static RpcService of(CoordinatorApi link) {
    return new RpcService(CoordinatorRpcMethods.SERVICE)
        .answers(
            CoordinatorRpcMethods.REGISTER,
            it -> MembershipMessageCodec.encode(link.register(MembershipMessageCodec.decode(it))))
        .answers(
            CoordinatorRpcMethods.REPORT_INVENTORY,
            it ->
                MembershipMessageCodec.encode(
                    link.reportInventory(
                        member(it.getFiles()),
                        MembershipMessageCodec.rangeOf(it),
                        files(it.getFiles()))))
        .answers(
            CoordinatorRpcMethods.HEARTBEAT,
            it ->
                MembershipMessageCodec.encode(
                    link.heartbeat(
                        MembershipMessageCodec.decode(it.getMember()),
                        it.getReachedList(),
                        new WorkerLoad(
                            new NetworkLinkLoad(it.getLinkPressure(), it.getLinkIsSlow()),
                            it.getTasksPerCore(),
                            it.getComputing(),
                            it.getTransferring(),
                            it.getCopyingList(),
                            ActivityMessageCodec.decode(it.getActivity()),
                            MembershipMessageCodec.decode(it.getCordon()),
                            MembershipMessageCodec.decode(it.getPace())))))
        .answers(
            CoordinatorRpcMethods.FIND_GARBAGE,
            it ->
                MembershipMessageCodec.encode(
                    link.findGarbage(
                        member(it.getCopies()),
                        it.getAsOf(),
                        files(it.getCopies()),
                        it.getWitnessedList())))
        .answers(
            CoordinatorRpcMethods.CONFIRM_DISCARDED,
            it -> {
              link.confirmDiscarded(member(it.getCopies()), it.getAsOf(), files(it.getCopies()));
              return Nothing.getDefaultInstance();
            })
        .answers(
            CoordinatorRpcMethods.REINSTATE,
            it -> {
              link.reinstate(member(it.getCopies()), it.getAsOf(), files(it.getCopies()));
              return Nothing.getDefaultInstance();
            })
        .answers(
            CoordinatorRpcMethods.CONSULT,
            _ -> MembershipMessageCodec.encode(link.reportSilentNodes()));
  }

  private static WorkerIncarnation member(MembershipProto.MemberFiles message) {
    return MembershipMessageCodec.decode(message.getMember());
  }

  private static List<FileId> files(MembershipProto.MemberFiles message) {
    return FileMessageCodec.decode(message.getFiles());
  }
}
