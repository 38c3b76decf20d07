package io.stowage.protocol.remote;

import io.grpc.StatusRuntimeException;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.CoordinatorLink;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.RpcErrors;
import io.stowage.protocol.rpc.Transport;
import io.stowage.protocol.wire.MembershipGrpc;
import io.stowage.protocol.wire.MembershipGrpc.MembershipBlockingStub;
import io.stowage.protocol.wire.MembershipProto;
import io.stowage.protocol.wire.MembershipWire;
import io.stowage.protocol.wire.PlanProto;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The caller's end of a {@link CoordinatorService}. */
public record RemoteCoordinator(Transport transport, Address address) implements CoordinatorLink {
  private static final long FROM_MEMORY_SECONDS = 2;
  private static final long FROM_CATALOG_SECONDS = 10;

  @Override
  public Member register(Registration registration) {
    var answer =
        call(FROM_CATALOG_SECONDS, stub -> stub.register(MembershipWire.encode(registration)));
    return MembershipWire.decode(answer);
  }

  @Override
  public Standing reportInventory(Member member, List<FileId> files) {
    var answer =
        call(
            FROM_CATALOG_SECONDS,
            stub -> stub.reportInventory(MembershipWire.encode(member, files)));
    return MembershipWire.decode(answer);
  }

  @Override
  public Standing heartbeat(Member member, List<Long> reached) {
    var beat =
        MembershipProto.Beat.newBuilder()
            .setMember(MembershipWire.encode(member))
            .addAllReached(reached);
    var answer = call(FROM_MEMORY_SECONDS, stub -> stub.heartbeat(beat.build()));
    return MembershipWire.decode(answer);
  }

  @Override
  public Verdict findGarbage(Member member, long asOf, List<FileId> files) {
    var answer =
        call(
            FROM_CATALOG_SECONDS,
            stub -> stub.findGarbage(MembershipWire.encode(member, asOf, files)));
    return MembershipWire.decode(answer);
  }

  @Override
  public void confirmDiscarded(Member member, long asOf, List<FileId> files) {

    call(
        FROM_CATALOG_SECONDS,
        stub -> stub.confirmDiscarded(MembershipWire.encode(member, asOf, files)));
  }

  @Override
  public Testimony consult() {
    var answer =
        call(FROM_MEMORY_SECONDS, stub -> stub.consult(PlanProto.Nothing.getDefaultInstance()));
    return MembershipWire.decode(answer);
  }

  private <A> A call(long seconds, Function<MembershipBlockingStub, A> call) {
    try {
      return call.apply(
          MembershipGrpc.newBlockingStub(transport.channel(address))
              .withDeadlineAfter(seconds, TimeUnit.SECONDS));
    } catch (StatusRuntimeException e) {
      throw RpcErrors.translate(e, "the coordinator at " + address);
    }
  }
}
