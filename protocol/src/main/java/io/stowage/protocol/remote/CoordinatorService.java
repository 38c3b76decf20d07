package io.stowage.protocol.remote;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.CoordinatorLink;
import io.stowage.protocol.link.CoordinatorLink.Member;
import io.stowage.protocol.wire.FileWire;
import io.stowage.protocol.wire.MembershipGrpc;
import io.stowage.protocol.wire.MembershipProto;
import io.stowage.protocol.wire.MembershipWire;
import io.stowage.protocol.wire.PlanProto;
import java.util.List;
import java.util.function.Supplier;

/** Serves a coordinator's dealings with workers and its fellows over gRPC. */
public final class CoordinatorService extends MembershipGrpc.MembershipImplBase {
  private final CoordinatorLink coordinator;

  public CoordinatorService(CoordinatorLink coordinator) {
    this.coordinator = coordinator;
  }

  @Override
  public void register(
      MembershipProto.Registration message, StreamObserver<MembershipProto.Member> out) {
    answer(out, () -> MembershipWire.encode(coordinator.register(MembershipWire.decode(message))));
  }

  @Override
  public void reportInventory(
      MembershipProto.MemberFiles message, StreamObserver<MembershipProto.Standing> out) {
    answer(
        out,
        () -> MembershipWire.encode(coordinator.reportInventory(member(message), files(message))));
  }

  @Override
  public void heartbeat(MembershipProto.Beat beat, StreamObserver<MembershipProto.Standing> out) {
    Member member = MembershipWire.decode(beat.getMember());
    answer(out, () -> MembershipWire.encode(coordinator.heartbeat(member, beat.getReachedList())));
  }

  @Override
  public void findGarbage(
      MembershipProto.DatedFiles message, StreamObserver<MembershipProto.Verdict> out) {
    answer(
        out,
        () ->
            MembershipWire.encode(
                coordinator.findGarbage(
                    member(message.getCopies()), message.getAsOf(), files(message.getCopies()))));
  }

  @Override
  public void confirmDiscarded(
      MembershipProto.DatedFiles message, StreamObserver<PlanProto.Nothing> out) {
    answer(
        out,
        () -> {
          coordinator.confirmDiscarded(
              member(message.getCopies()), message.getAsOf(), files(message.getCopies()));
          return PlanProto.Nothing.getDefaultInstance();
        });
  }

  @Override
  public void consult(PlanProto.Nothing nothing, StreamObserver<MembershipProto.Testimony> out) {
    answer(out, () -> MembershipWire.encode(coordinator.consult()));
  }

  private static Member member(MembershipProto.MemberFiles message) {
    return MembershipWire.decode(message.getMember());
  }

  private static List<FileId> files(MembershipProto.MemberFiles message) {
    return FileWire.decode(message.getFiles());
  }

  /** Calls to the catalog may serve other callers too, so they do not end with this one. */
  private static <M> void answer(StreamObserver<M> out, Supplier<M> work) {
    Context.ROOT.run(() -> out.onNext(work.get()));
    out.onCompleted();
  }
}
