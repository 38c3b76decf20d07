package io.stowage.protocol.remote;

import static io.stowage.protocol.wire.ValueMessageCodec.each;

import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.Redirection;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.engine.StartedTasks;
import io.stowage.protocol.engine.SurrenderedTasks;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.ComputeCopiesRequest;
import io.stowage.protocol.link.ComputedCopyOutcome;
import io.stowage.protocol.link.FileTransferChunk;
import io.stowage.protocol.link.OpenShuffleRequest;
import io.stowage.protocol.link.ResultPage;
import io.stowage.protocol.link.ShuffleBlockRange;
import io.stowage.protocol.link.ShufflePartitionData;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.link.WorkerDirectory;
import io.stowage.protocol.remote.WorkerConnection.Options;
import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.rpc.TrafficClass;
import io.stowage.protocol.wire.ComputedCopyMessageCodec;
import io.stowage.protocol.wire.FileMessageCodec;
import io.stowage.protocol.wire.PlanProto;
import io.stowage.protocol.wire.RedirectionCodec;
import io.stowage.protocol.wire.ResultRowMessageCodec;
import io.stowage.protocol.wire.ShuffleMessageCodec;
import io.stowage.protocol.wire.StageMessageCodec;
import io.stowage.protocol.wire.StartedTasksCodec;
import io.stowage.protocol.wire.TaskOutcomeCodec;
import io.stowage.protocol.wire.WorkerProto;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The RPC client of a {@link WorkerRpcService}. */
record WorkerRpcClient(
    WorkerConnection connection, EncodedStageCache stages, WorkerDirectory directory)
    implements WorkerApi {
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

    return connection.call(
        LONG_CALL,
        WorkerRpcMethods.RUN,
        encode(stage, tasks),
        answer -> each(answer.getOutcomesList(), TaskOutcomeCodec::decode));
  }

  @Override
  public CompletableFuture<List<ComputedCopyOutcome>> computeCopies(ComputeCopiesRequest request) {
    List<Task> tasks = each(request.tasks(), ComputeCopiesRequest.OriginalTask::task);
    return connection.call(
        LONG_CALL,
        WorkerRpcMethods.COMPUTE_COPIES,
        ComputedCopyMessageCodec.encode(request, encode(request.stage(), tasks)),
        ComputedCopyMessageCodec::decodeOutcomes);
  }

  private WorkerProto.RunTasksRequest encode(Stage stage, List<Task> tasks) {
    return WorkerProto.RunTasksRequest.newBuilder()
        .setStage(stages.of(stage))
        .setTasks(StageMessageCodec.encode(tasks, directory))
        .build();
  }

  @Override
  public CompletableFuture<TaskOutcome> load(
      long attempt, int task, List<Field> fields, CopyInputChunk chunk) {
    return connection.call(
        LONG_UPLOAD,
        WorkerRpcMethods.LOAD,
        ResultRowMessageCodec.encode(attempt, task, fields, chunk),
        TaskOutcomeCodec::decode);
  }

  @Override
  public CompletableFuture<List<ShufflePartitionData>> open(OpenShuffleRequest request) {
    return connection.call(
        LONG_DOWNLOAD,
        WorkerRpcMethods.OPEN,
        ShuffleMessageCodec.encode(request),
        ShuffleMessageCodec::decode);
  }

  @Override
  public CompletableFuture<List<ByteBuffer>> fetch(ShuffleBlockRange range) {
    return connection.call(
        DOWNLOAD,
        WorkerRpcMethods.FETCH,
        ShuffleMessageCodec.encode(range),
        ShuffleMessageCodec::decode);
  }

  @Override
  public CompletableFuture<ResultPage> read(
      long attempt, int task, int page, ResultRowFormat form) {
    return connection.call(
        DOWNLOAD,
        WorkerRpcMethods.READ,
        ResultRowMessageCodec.encode(attempt, task, page, form),
        ResultRowMessageCodec::decode);
  }

  @Override
  public CompletableFuture<Void> store(FileTransferChunk fileTransferChunk) {
    return tell(UPLOAD, WorkerRpcMethods.STORE, FileMessageCodec.encode(fileTransferChunk));
  }

  @Override
  public CompletableFuture<Optional<TaskFault>> copy(
      List<DataFile> files, WorkerId to, TransferPriority priority) {
    var order =
        WorkerProto.CopyRequest.newBuilder()
            .setFiles(FileMessageCodec.encodeFiles(files))
            .setTo(StageMessageCodec.encode(to, directory))
            .setBackground(priority == TransferPriority.BACKGROUND);
    return connection.call(
        LONG_CALL,
        WorkerRpcMethods.COPY,
        order.build(),
        answer ->
            answer.hasFault()
                ? Optional.of(TaskOutcomeCodec.decode(answer.getFault()))
                : Optional.empty());
  }

  @Override
  public CompletableFuture<List<FileId>> verify(List<DataFile> files) {
    return connection.call(
        LONG_CALL,
        WorkerRpcMethods.VERIFY,
        FileMessageCodec.encodeFiles(files),
        FileMessageCodec::decode);
  }

  @Override
  public CompletableFuture<List<DataFile>> awaitCopies(long attempt, List<Integer> tasks) {
    return connection.call(
        LONG_CALL,
        WorkerRpcMethods.AWAIT_COPIES,
        taskIds(attempt, tasks),
        FileMessageCodec::decode);
  }

  @Override
  public CompletableFuture<List<DataFile>> finishCopies(long attempt, List<Integer> tasks) {
    return connection.call(
        LONG_CALL,
        WorkerRpcMethods.FINISH_COPIES,
        taskIds(attempt, tasks),
        FileMessageCodec::decode);
  }

  @Override
  public CompletableFuture<Void> release(long attempt, List<Integer> tasks) {
    return tell(NOTICE, WorkerRpcMethods.RELEASE, taskIds(attempt, tasks));
  }

  @Override
  public CompletableFuture<Void> retire(long attempt, List<Integer> tasks) {
    return tell(NOTICE, WorkerRpcMethods.RETIRE, taskIds(attempt, tasks));
  }

  @Override
  public CompletableFuture<SurrenderedTasks> surrender(
      long attempt, List<Integer> tasks, int atLeast) {
    var request =
        WorkerProto.SurrenderRequest.newBuilder()
            .setOffered(taskIds(attempt, tasks))
            .setAtLeast(atLeast);
    return connection.call(
        LONG_CALL,
        WorkerRpcMethods.SURRENDER,
        request.build(),
        it -> new SurrenderedTasks(it.getTasksList(), it.getFetchedBytes()));
  }

  @Override
  public CompletableFuture<Void> redirect(long attempt, Redirection news) {
    return tell(
        NOTICE, WorkerRpcMethods.REDIRECT, RedirectionCodec.encode(attempt, news, directory));
  }

  @Override
  public CompletableFuture<List<StartedTasks>> stopOrphan(long attempt) {
    return connection.call(
        NOTICE,
        WorkerRpcMethods.STOP_ORPHAN,
        WorkerProto.Attempt.newBuilder().setAttempt(attempt).build(),
        StartedTasksCodec::decode);
  }

  @Override
  public CompletableFuture<List<Integer>> adopt(long former, List<Integer> tasks, long attempt) {
    var request =
        WorkerProto.AdoptRequest.newBuilder().setFormer(taskIds(former, tasks)).setAttempt(attempt);
    return connection.call(
        LONG_CALL, WorkerRpcMethods.ADOPT, request.build(), WorkerProto.TaskIds::getTasksList);
  }

  @Override
  public CompletableFuture<Void> renew(List<Long> attempts) {
    return tell(
        NOTICE,
        WorkerRpcMethods.RENEW,
        WorkerProto.Attempts.newBuilder().addAllAttempts(attempts).build());
  }

  @Override
  public CompletableFuture<Void> reach(List<WorkerId> peers) {
    var others = WorkerProto.Peers.newBuilder();
    peers.forEach(peer -> others.addPeers(StageMessageCodec.encode(peer, directory)));
    return tell(NOTICE, WorkerRpcMethods.REACH, others.build());
  }

  @Override
  public CompletableFuture<Void> end(long attempt) {
    return tell(
        NOTICE, WorkerRpcMethods.END, WorkerProto.Attempt.newBuilder().setAttempt(attempt).build());
  }

  private static WorkerProto.TaskIds taskIds(long attempt, List<Integer> tasks) {
    return WorkerProto.TaskIds.newBuilder().setAttempt(attempt).addAllTasks(tasks).build();
  }

  private <Q> CompletableFuture<Void> tell(
      Options options, RpcMethod<Q, PlanProto.Nothing> method, Q message) {
    return connection.call(options, method, message, answer -> answer).thenRun(() -> {});
  }
}
