package io.stowage.protocol.remote;

import static io.stowage.protocol.wire.ValueWire.each;

import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.CsvChunk;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.BlockRange;
import io.stowage.protocol.link.Directory;
import io.stowage.protocol.link.Opening;
import io.stowage.protocol.link.Parcel;
import io.stowage.protocol.link.Portion;
import io.stowage.protocol.link.TextPage;
import io.stowage.protocol.link.WorkerLink;
import io.stowage.protocol.wire.ExchangeWire;
import io.stowage.protocol.wire.FileWire;
import io.stowage.protocol.wire.OutcomeWire;
import io.stowage.protocol.wire.PlanProto;
import io.stowage.protocol.wire.StageWire;
import io.stowage.protocol.wire.TextWire;
import io.stowage.protocol.wire.WorkerGrpc;
import io.stowage.protocol.wire.WorkerProto;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The caller's end of a {@link WorkerService}. */
record RemoteWorker(Line line, EncodedStages stages, Directory directory) implements WorkerLink {
  /** For calls of bounded work, which a worker with a stuck disk would otherwise hold for ever. */
  private static final long BOUNDED_SECONDS = 120;

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    var work =
        WorkerProto.Work.newBuilder()
            .setStage(stages.of(stage))
            .setTasks(StageWire.encode(tasks, directory));
    return patient(
        WorkerGrpc.getRunMethod(),
        work.build(),
        answer -> each(answer.getOutcomesList(), OutcomeWire::decode));
  }

  @Override
  public CompletableFuture<TaskOutcome> load(
      long attempt, int task, List<Field> fields, CsvChunk chunk) {
    return patient(
        WorkerGrpc.getLoadMethod(),
        TextWire.encode(attempt, task, fields, chunk),
        OutcomeWire::decode);
  }

  @Override
  public CompletableFuture<List<Portion>> open(Opening opening) {
    return patient(WorkerGrpc.getOpenMethod(), ExchangeWire.encode(opening), ExchangeWire::decode);
  }

  @Override
  public CompletableFuture<List<ByteBuffer>> fetch(BlockRange range) {
    return bounded(WorkerGrpc.getFetchMethod(), ExchangeWire.encode(range), ExchangeWire::decode);
  }

  @Override
  public CompletableFuture<TextPage> read(long attempt, int task, int position) {
    var from =
        WorkerProto.Position.newBuilder().setAttempt(attempt).setTask(task).setPosition(position);
    return bounded(WorkerGrpc.getReadMethod(), from.build(), TextWire::decode);
  }

  @Override
  public CompletableFuture<Void> store(Parcel parcel) {
    return tell(WorkerGrpc.getStoreMethod(), FileWire.encode(parcel));
  }

  @Override
  public CompletableFuture<Optional<Fault>> copy(List<DataFile> files, WorkerId to) {
    var order =
        WorkerProto.CopyOrder.newBuilder()
            .setFiles(FileWire.encodeFiles(files))
            .setTo(StageWire.encode(to, directory));
    return patient(
        WorkerGrpc.getCopyMethod(),
        order.build(),
        answer ->
            answer.hasFault()
                ? Optional.of(OutcomeWire.decode(answer.getFault()))
                : Optional.empty());
  }

  @Override
  public CompletableFuture<List<FileId>> verify(List<DataFile> files) {
    return patient(WorkerGrpc.getVerifyMethod(), FileWire.encodeFiles(files), FileWire::decode);
  }

  @Override
  public CompletableFuture<List<DataFile>> finishCopies(long attempt, List<Integer> tasks) {
    return patient(WorkerGrpc.getFinishCopiesMethod(), taskIds(attempt, tasks), FileWire::decode);
  }

  @Override
  public CompletableFuture<Void> release(long attempt, List<Integer> tasks) {
    return tell(WorkerGrpc.getReleaseMethod(), taskIds(attempt, tasks));
  }

  @Override
  public CompletableFuture<Void> renew(List<Long> attempts) {
    return tell(
        WorkerGrpc.getRenewMethod(),
        WorkerProto.Attempts.newBuilder().addAllAttempts(attempts).build());
  }

  @Override
  public CompletableFuture<Void> end(long attempt) {
    return tell(
        WorkerGrpc.getEndMethod(), WorkerProto.Attempt.newBuilder().setAttempt(attempt).build());
  }

  private static WorkerProto.TaskIds taskIds(long attempt, List<Integer> tasks) {
    return WorkerProto.TaskIds.newBuilder().setAttempt(attempt).addAllTasks(tasks).build();
  }

  private <Q, A, R> CompletableFuture<R> patient(
      MethodDescriptor<Q, A> method, Q question, Function<A, R> decoder) {
    return line.call(method, CallOptions.DEFAULT, question, decoder);
  }

  private <Q, A, R> CompletableFuture<R> bounded(
      MethodDescriptor<Q, A> method, Q question, Function<A, R> decoder) {
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(BOUNDED_SECONDS, TimeUnit.SECONDS);
    return line.call(method, options, question, decoder);
  }

  private <Q> CompletableFuture<Void> tell(
      MethodDescriptor<Q, PlanProto.Nothing> method, Q message) {
    return bounded(method, message, answer -> answer).thenRun(() -> {});
  }
}
