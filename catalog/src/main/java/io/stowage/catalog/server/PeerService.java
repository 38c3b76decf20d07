package io.stowage.catalog.server;

import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.stowage.catalog.codec.Codec;
import io.stowage.protocol.wire.CatalogPeerGrpc;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;

/** Hands other members' calls to this member's present life. */
final class PeerService extends CatalogPeerGrpc.CatalogPeerImplBase {
  private final Supplier<Optional<Member>> living;

  PeerService(Supplier<Optional<Member>> living) {
    this.living = living;
  }

  @Override
  public void requestVote(BytesValue request, StreamObserver<BytesValue> reply) {
    serve(
        reply,
        member -> wrap(member.replica().onRequestVote(request.getValue().asReadOnlyByteBuffer())));
  }

  @Override
  public void appendEntries(BytesValue request, StreamObserver<BytesValue> reply) {
    serve(
        reply,
        member ->
            wrap(member.replica().onAppendEntries(request.getValue().asReadOnlyByteBuffer())));
  }

  @Override
  public void installSnapshot(BytesValue request, StreamObserver<BytesValue> reply) {
    serve(
        reply,
        member ->
            wrap(member.replica().onInstallSnapshot(request.getValue().asReadOnlyByteBuffer())));
  }

  @Override
  public void readTerm(Empty request, StreamObserver<Int64Value> reply) {
    serve(
        reply,
        member -> {
          if (!member.standing().votes()) {
            throw new IOException("this member is rejoining");
          }
          return Int64Value.of(member.replica().term());
        });
  }

  @Override
  public void ask(BytesValue request, StreamObserver<BytesValue> reply) {
    serve(
        reply,
        member ->
            wrap(
                Codec.encode(
                    member.answer(
                        Codec.decode(request.getValue().toByteArray(), Peers.Inquiry.class)))));
  }

  @Override
  public void teach(BytesValue request, StreamObserver<Empty> reply) {
    Peers.Lesson lesson = Codec.decode(request.getValue().toByteArray(), Peers.Lesson.class);
    serve(
        reply,
        member -> {
          member.replica().teach(lesson.pupil(), lesson.standing());
          return Empty.getDefaultInstance();
        });
  }

  private interface Handler<T> {
    T handle(Member member) throws IOException;
  }

  private <T> void serve(StreamObserver<T> reply, Handler<T> handler) {
    try {
      reply.onNext(
          handler.handle(
              living.get().orElseThrow(() -> new IOException("this member is loading its log"))));
      reply.onCompleted();
    } catch (IOException e) {
      reply.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asException());
    }
  }

  private static BytesValue wrap(byte[] bytes) {
    return BytesValue.of(UnsafeByteOperations.unsafeWrap(bytes));
  }
}
