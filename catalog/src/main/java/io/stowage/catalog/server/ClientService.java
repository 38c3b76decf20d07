package io.stowage.catalog.server;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.stowage.catalog.codec.Codec;
import io.stowage.catalog.disk.ImageFile;
import io.stowage.catalog.raft.Replica;
import io.stowage.catalog.request.Command;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.catalog.request.Query;
import io.stowage.catalog.request.Request;
import io.stowage.catalog.state.CatalogState;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.origin.Origin;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.wire.CatalogProto.CatalogCall;
import io.stowage.protocol.wire.CatalogProto.CatalogReply;
import io.stowage.protocol.wire.CatalogProto.CoordinatorAddresses;
import io.stowage.protocol.wire.CatalogProto.MemberStatus;
import io.stowage.protocol.wire.CatalogServiceGrpc;
import io.stowage.protocol.wire.MembershipWire;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Answers coordinators if this member leads, and otherwise tells them who does. */
final class ClientService extends CatalogServiceGrpc.CatalogServiceImplBase {
  private final CatalogConfig config;
  private final Supplier<Optional<Member>> living;

  ClientService(CatalogConfig config, Supplier<Optional<Member>> living) {
    this.config = config;
    this.living = living;
  }

  MemberStatus status() {
    MemberStatus.Builder status =
        MemberStatus.newBuilder()
            .setName(config.name())
            .setMachine(config.machine())
            .setDetail("loading its log");
    living
        .get()
        .ifPresent(
            member -> {
              Optional<Address> leader = member.replica().leader();
              boolean votes = member.standing().votes();
              status
                  .setUp(votes && leader.isPresent())
                  .setLeader(leader.map(Address::toString).orElse(""))
                  .setDetail(
                      votes && leader.isEmpty()
                          ? "waiting for a majority to elect a leader"
                          : Member.describe(member.standing()));
            });
    return status.build();
  }

  boolean isUp() {
    return status().getUp()
        && living.get().filter(member -> member.replica().reachesMajority()).isPresent();
  }

  @Override
  public void describe(Empty request, StreamObserver<MemberStatus> reply) {
    reply.onNext(status());
    reply.onCompleted();
  }

  @Override
  public void listCoordinators(Empty request, StreamObserver<CoordinatorAddresses> reply) {
    CoordinatorAddresses.Builder list = CoordinatorAddresses.newBuilder();
    living
        .get()
        .flatMap(member -> member.replica().currentState())
        .flatMap(state -> state.read(new Query.ReadTopology(0)))
        .ifPresent(
            topology ->
                topology
                    .coordinators()
                    .forEach(each -> list.addAddresses(each.address().toString())));
    reply.onNext(list.build());
    reply.onCompleted();
  }

  @Override
  public void call(CatalogCall call, StreamObserver<CatalogReply> reply) {
    Request<?> request = Codec.decode(call.getRequest().toByteArray(), Request.class);
    reply.onNext(
        living
            .get()
            .map(Member::replica)
            .filter(
                replica ->
                    !call.hasOrigin() || isMeant(replica, MembershipWire.decode(call.getOrigin())))
            .flatMap(replica -> answer(replica, request))
            .map(answer -> answered(UnsafeByteOperations.unsafeWrap(answer)))
            .orElseGet(this::declined));
    reply.onCompleted();
  }

  /** Throws if the caller means another catalog. False if only the leader can say. */
  private static boolean isMeant(Replica replica, Origin origin) {
    return replica.stemsFrom(origin)
        || answer(replica, new NodeCommand.Present(origin)).isPresent();
  }

  private static <R> Optional<byte[]> answer(Replica replica, Request<R> request) {
    Optional<R> answer =
        switch (request) {
          case Command<R> command -> replica.apply(command, System.currentTimeMillis());
          case Query<R> query -> replica.currentState().map(state -> state.read(query));
        };
    return answer.map(value -> Codec.encodeReply(request, value));
  }

  @Override
  public void backup(Empty request, StreamObserver<CatalogReply> reply) {
    Optional<CatalogState> state = living.get().flatMap(member -> member.replica().currentState());
    try {
      if (state.isPresent()) {
        ImageFile.write(
            state.get().image(), new Pieces((ServerCallStreamObserver<CatalogReply>) reply));
      } else {
        reply.onNext(declined());
      }
      reply.onCompleted();
    } catch (IOException e) {
      reply.onError(
          new StowageException(SqlState.IO_ERROR, "the backup broke off: " + e.getMessage(), e));
    }
  }

  private CatalogReply declined() {
    return CatalogReply.newBuilder().setDeclined(status()).build();
  }

  private static CatalogReply answered(ByteString answer) {
    return CatalogReply.newBuilder().setAnswer(answer).build();
  }

  /** Sends what is written to it no faster than the caller reads. */
  private static final class Pieces extends OutputStream {
    private final ServerCallStreamObserver<CatalogReply> caller;

    Pieces(ServerCallStreamObserver<CatalogReply> caller) {
      this.caller = caller;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      while (!caller.isReady()) {
        if (Context.current().isCancelled()) {
          throw new IOException("the caller has gone");
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
      }
      caller.onNext(answered(ByteString.copyFrom(bytes, offset, length)));
    }

    @Override
    public void write(int single) throws IOException {
      write(new byte[] {(byte) single}, 0, 1);
    }
  }
}
