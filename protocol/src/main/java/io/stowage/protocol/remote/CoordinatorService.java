package io.stowage.protocol.remote;

import io.stowage.model.table.FileId;
import io.stowage.protocol.link.CoordinatorLink;
import io.stowage.protocol.link.CoordinatorLink.Member;
import io.stowage.protocol.link.LinkLoad;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.rpc.Service;
import io.stowage.protocol.wire.FileWire;
import io.stowage.protocol.wire.MembershipProto;
import io.stowage.protocol.wire.MembershipWire;
import io.stowage.protocol.wire.PlanProto.Nothing;
import java.util.List;

/** Serves a {@link CoordinatorLink} over RPC, to workers and other coordinators. */
public final class CoordinatorService {
  private CoordinatorService() {}

  public static Service of(CoordinatorLink link) {
    return new Service(CoordinatorCalls.SERVICE)
        .answers(
            CoordinatorCalls.REGISTER,
            it -> MembershipWire.encode(link.register(MembershipWire.decode(it))))
        .answers(
            CoordinatorCalls.REPORT_INVENTORY,
            it -> MembershipWire.encode(link.reportInventory(member(it), files(it))))
        .answers(
            CoordinatorCalls.HEARTBEAT,
            it ->
                MembershipWire.encode(
                    link.heartbeat(
                        MembershipWire.decode(it.getMember()),
                        it.getReachedList(),
                        new WorkerLoad(
                            new LinkLoad(it.getLinkPressure()),
                            it.getTasksPerCore(),
                            it.getComputing(),
                            it.getTransferring(),
                            it.getCopyingList()))))
        .answers(
            CoordinatorCalls.FIND_GARBAGE,
            it ->
                MembershipWire.encode(
                    link.findGarbage(member(it.getCopies()), it.getAsOf(), files(it.getCopies()))))
        .answers(
            CoordinatorCalls.CONFIRM_DISCARDED,
            it -> {
              link.confirmDiscarded(member(it.getCopies()), it.getAsOf(), files(it.getCopies()));
              return Nothing.getDefaultInstance();
            })
        .answers(CoordinatorCalls.CONSULT, _ -> MembershipWire.encode(link.consult()));
  }

  private static Member member(MembershipProto.MemberFiles message) {
    return MembershipWire.decode(message.getMember());
  }

  private static List<FileId> files(MembershipProto.MemberFiles message) {
    return FileWire.decode(message.getFiles());
  }
}
