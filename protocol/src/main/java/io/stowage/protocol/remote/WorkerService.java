package io.stowage.protocol.remote;

import static io.stowage.protocol.wire.ValueWire.each;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Failures;
import io.stowage.protocol.link.WorkerLink;
import io.stowage.protocol.wire.ExchangeWire;
import io.stowage.protocol.wire.FileWire;
import io.stowage.protocol.wire.OutcomeWire;
import io.stowage.protocol.wire.PlanProto;
import io.stowage.protocol.wire.StageProto;
import io.stowage.protocol.wire.StageWire;
import io.stowage.protocol.wire.TableWire;
import io.stowage.protocol.wire.TextWire;
import io.stowage.protocol.wire.WorkerGrpc;
import io.stowage.protocol.wire.WorkerProto;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Serves a worker's calls over gRPC. */
public final class WorkerService implements WorkerGrpc.AsyncService {
  /** Addresses get reused, and a copy must never be credited to the wrong worker. */
  static final Metadata.Key<byte[]> ADDRESSEE =
      Metadata.Key.of("stowage-worker-bin", Metadata.BINARY_BYTE_MARSHALLER);

  private final WorkerLink worker;
  private final AddressBook peers;

  private WorkerService(WorkerLink worker, AddressBook peers) {
    this.worker = worker;
    this.peers = peers;
  }

  /** A service that takes calls meant for {@code self}, and only while it is {@code serving}. */
  public static BindableService of(
      WorkerId self, WorkerLink worker, AddressBook peers, BooleanSupplier serving) {
    byte[] name = self.name().getBytes(StandardCharsets.UTF_8);
    ServerInterceptor door =
        new ServerInterceptor() {
          @Override
          public <Q, A> ServerCall.Listener<Q> interceptCall(
              ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
            boolean meant = Arrays.equals(name, headers.get(ADDRESSEE));
            if (meant && serving.getAsBoolean()) {
              return next.startCall(call, headers);
            }
            String reason = meant ? "it is still joining" : "worker " + self + " has its address";
            call.close(Status.UNAVAILABLE.withDescription(reason), new Metadata());
            return new ServerCall.Listener<>() {};
          }
        };
    return () ->
        ServerInterceptors.intercept(
            WorkerGrpc.bindService(new WorkerService(worker, peers)), door);
  }

  @Override
  public void run(WorkerProto.Work work, StreamObserver<WorkerProto.Outcomes> out) {
    StageProto.Stage stage;
    try {
      stage = StageProto.Stage.parseFrom(work.getStage());
    } catch (InvalidProtocolBufferException e) {
      throw new StowageException(SqlState.PROTOCOL_VIOLATION, "a stage cannot be parsed", e);
    }
    stage.getPeersList().forEach(peers::learn);
    work.getTasks().getPeersList().forEach(peers::learn);
    answer(
        out,
        worker.run(StageWire.decode(stage), StageWire.decode(work.getTasks())),
        outcomes ->
            WorkerProto.Outcomes.newBuilder()
                .addAllOutcomes(each(outcomes, OutcomeWire::encode))
                .build());
  }

  @Override
  public void load(WorkerProto.Chunk chunk, StreamObserver<StageProto.TaskOutcome> out) {
    List<Field> fields = each(chunk.getFieldsList(), TableWire::decode);
    answer(
        out,
        worker.load(chunk.getAttempt(), chunk.getTask(), fields, TextWire.decode(chunk)),
        OutcomeWire::encode);
  }

  @Override
  public void open(WorkerProto.Opening opening, StreamObserver<WorkerProto.Portions> out) {
    answer(out, worker.open(ExchangeWire.decode(opening)), ExchangeWire::encodePortions);
  }

  @Override
  public void fetch(WorkerProto.BlockRange range, StreamObserver<WorkerProto.Blocks> out) {
    answer(out, worker.fetch(ExchangeWire.decode(range)), ExchangeWire::encodeBlocks);
  }

  @Override
  public void read(WorkerProto.Position from, StreamObserver<WorkerProto.TextPage> out) {
    answer(
        out, worker.read(from.getAttempt(), from.getTask(), from.getPosition()), TextWire::encode);
  }

  @Override
  public void store(WorkerProto.Parcel parcel, StreamObserver<PlanProto.Nothing> out) {
    confirm(out, worker.store(FileWire.decode(parcel)));
  }

  @Override
  public void copy(WorkerProto.CopyOrder order, StreamObserver<WorkerProto.CopyOutcome> out) {
    peers.learn(order.getTo());
    answer(
        out,
        worker.copy(FileWire.decode(order.getFiles()), StageWire.decode(order.getTo())),
        fault -> {
          var outcome = WorkerProto.CopyOutcome.newBuilder();
          fault.map(OutcomeWire::encode).ifPresent(outcome::setFault);
          return outcome.build();
        });
  }

  @Override
  public void verify(WorkerProto.Files files, StreamObserver<WorkerProto.FileIds> out) {
    answer(out, worker.verify(FileWire.decode(files)), FileWire::encodeIds);
  }

  @Override
  public void finishCopies(WorkerProto.TaskIds ids, StreamObserver<WorkerProto.Files> out) {
    answer(out, worker.finishCopies(ids.getAttempt(), ids.getTasksList()), FileWire::encodeFiles);
  }

  @Override
  public void release(WorkerProto.TaskIds ids, StreamObserver<PlanProto.Nothing> out) {
    confirm(out, worker.release(ids.getAttempt(), ids.getTasksList()));
  }

  @Override
  public void renew(WorkerProto.Attempts attempts, StreamObserver<PlanProto.Nothing> out) {
    confirm(out, worker.renew(attempts.getAttemptsList()));
  }

  @Override
  public void end(WorkerProto.Attempt attempt, StreamObserver<PlanProto.Nothing> out) {
    confirm(out, worker.end(attempt.getAttempt()));
  }

  private static void confirm(StreamObserver<PlanProto.Nothing> out, CompletableFuture<Void> done) {
    answer(out, done, _ -> PlanProto.Nothing.getDefaultInstance());
  }

  /** A caller that gives up, or vanishes, cancels the work. */
  private static <R, M> void answer(
      StreamObserver<M> out, CompletableFuture<R> result, Function<R, M> encoder) {
    ((ServerCallStreamObserver<M>) out).setOnCancelHandler(() -> result.cancel(false));
    var _ =
        result
            .thenApply(encoder)
            .whenComplete(
                (message, failure) -> {
                  if (failure == null) {
                    out.onNext(message);
                    out.onCompleted();
                  } else {
                    // Without its cause, whose status gRPC would take for this call's.
                    StowageException known = Failures.explain(failure);
                    out.onError(
                        new StowageException(known.state(), String.valueOf(known.getMessage())));
                  }
                });
  }
}
