package io.stowage.protocol.remote;

import static io.stowage.protocol.wire.ValueWire.each;

import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.engine.InputChunk;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.BlockRange;
import io.stowage.protocol.link.Directory;
import io.stowage.protocol.link.Opening;
import io.stowage.protocol.link.Parcel;
import io.stowage.protocol.link.Portion;
import io.stowage.protocol.link.Priority;
import io.stowage.protocol.link.TextPage;
import io.stowage.protocol.link.WorkerLink;
import io.stowage.protocol.remote.WorkerConnection.Options;
import io.stowage.protocol.rpc.Method;
import io.stowage.protocol.rpc.TrafficClass;
import io.stowage.protocol.wire.ExchangeWire;
import io.stowage.protocol.wire.FileWire;
import io.stowage.protocol.wire.OutcomeWire;
import io.stowage.protocol.wire.PlanProto;
import io.stowage.protocol.wire.StageWire;
import io.stowage.protocol.wire.TextWire;
import io.stowage.protocol.wire.WorkerProto;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The RPC client of a {@link WorkerService}. */
record RemoteWorker(WorkerConnection connection, EncodedStages stages, Directory directory)
    implements WorkerLink {
  /**
   * The deadline for calls that do a bounded amount of work. Without it, a worker with a stuck disk
   * would never answer them.
   */
  private static final Optional<Duration> BOUND = Optional.of(Duration.ofMinutes(2));

  private static final Options LONG_CALL =
      new Options(TrafficClass.CONTROL, Optional.empty(), false);
  private static final Options NOTICE = new Options(TrafficClass.CONTROL, BOUND, true);
  private static final Options LONG_DOWNLOAD =
      new Options(TrafficClass.BULK, Optional.empty(), true);
  private static final Options DOWNLOAD = new Options(TrafficClass.BULK, BOUND, true);
  private static final Options LONG_UPLOAD =
      new Options(TrafficClass.BULK, Optional.empty(), false);
  private static final Options UPLOAD = new Options(TrafficClass.BULK, BOUND, false);

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    var work =
        WorkerProto.Work.newBuilder()
            .setStage(stages.of(stage))
            .setTasks(StageWire.encode(tasks, directory));
    return connection.call(
        LONG_CALL,
        WorkerCalls.RUN,
        work.build(),
        answer -> each(answer.getOutcomesList(), OutcomeWire::decode));
  }

  @Override
  public CompletableFuture<TaskOutcome> load(
      long attempt, int task, List<Field> fields, InputChunk chunk) {
    return connection.call(
        LONG_UPLOAD,
        WorkerCalls.LOAD,
        TextWire.encode(attempt, task, fields, chunk),
        OutcomeWire::decode);
  }

  @Override
  public CompletableFuture<List<Portion>> open(Opening opening) {
    return connection.call(
        LONG_DOWNLOAD, WorkerCalls.OPEN, ExchangeWire.encode(opening), ExchangeWire::decode);
  }

  @Override
  public CompletableFuture<List<ByteBuffer>> fetch(BlockRange range) {
    return connection.call(
        DOWNLOAD, WorkerCalls.FETCH, ExchangeWire.encode(range), ExchangeWire::decode);
  }

  @Override
  public CompletableFuture<TextPage> read(long attempt, int task, int page, RowForm form) {
    return connection.call(
        DOWNLOAD, WorkerCalls.READ, TextWire.encode(attempt, task, page, form), TextWire::decode);
  }

  @Override
  public CompletableFuture<Void> store(Parcel parcel) {
    return tell(UPLOAD, WorkerCalls.STORE, FileWire.encode(parcel));
  }

  @Override
  public CompletableFuture<Optional<Fault>> copy(
      List<DataFile> files, WorkerId to, Priority priority) {
    var order =
        WorkerProto.CopyOrder.newBuilder()
            .setFiles(FileWire.encodeFiles(files))
            .setTo(StageWire.encode(to, directory))
            .setBackground(priority == Priority.BACKGROUND);
    return connection.call(
        LONG_CALL,
        WorkerCalls.COPY,
        order.build(),
        answer ->
            answer.hasFault()
                ? Optional.of(OutcomeWire.decode(answer.getFault()))
                : Optional.empty());
  }

  @Override
  public CompletableFuture<List<FileId>> verify(List<DataFile> files) {
    return connection.call(
        LONG_CALL, WorkerCalls.VERIFY, FileWire.encodeFiles(files), FileWire::decode);
  }

  @Override
  public CompletableFuture<List<DataFile>> finishCopies(long attempt, List<Integer> tasks) {
    return connection.call(
        LONG_CALL, WorkerCalls.FINISH_COPIES, taskIds(attempt, tasks), FileWire::decode);
  }

  @Override
  public CompletableFuture<Void> release(long attempt, List<Integer> tasks) {
    return tell(NOTICE, WorkerCalls.RELEASE, taskIds(attempt, tasks));
  }

  @Override
  public CompletableFuture<Void> renew(List<Long> attempts) {
    return tell(
        NOTICE,
        WorkerCalls.RENEW,
        WorkerProto.Attempts.newBuilder().addAllAttempts(attempts).build());
  }

  @Override
  public CompletableFuture<Void> end(long attempt) {
    return tell(
        NOTICE, WorkerCalls.END, WorkerProto.Attempt.newBuilder().setAttempt(attempt).build());
  }

  private static WorkerProto.TaskIds taskIds(long attempt, List<Integer> tasks) {
    return WorkerProto.TaskIds.newBuilder().setAttempt(attempt).addAllTasks(tasks).build();
  }

  private <Q> CompletableFuture<Void> tell(
      Options options, Method<Q, PlanProto.Nothing> method, Q message) {
    return connection.call(options, method, message, answer -> answer).thenRun(() -> {});
  }
}
