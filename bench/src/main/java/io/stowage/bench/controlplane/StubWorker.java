package io.stowage.bench.controlplane;

import com.google.common.collect.Lists;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;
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
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.worker.membership.WorkerFileInventory;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A stub that answers a coordinator's calls as a worker would, at the pace of its {@link
 * StubTaskQueue}, but does no work. It remembers the ids of the files that it claims to have
 * written, so that garbage collection is exercised too.
 */
final class StubWorker implements WorkerApi, WorkerFileInventory {
  private static final int REMEMBERED_TASKS = 1024;

  private final ImmutableBytes sketch;
  private final AtomicLong receivedTasks = new AtomicLong();
  private final Map<WorkerId, StubWorker> peers;
  private volatile StubTaskQueue queue = new StubTaskQueue(StubPace.AT_ONCE, System::nanoTime);
  private final StubFileSet files = new StubFileSet();
  private final SequencedMap<WritingTask, List<DataFile>> copied = new LinkedHashMap<>();

  /** The attempts that wrote the stored tables. */
  private final Set<Long> storedAttempts;

  private record WritingTask(long attempt, int task) {}

  StubWorker(WorkerId id, Map<WorkerId, StubWorker> fellows, Set<Long> storedAttempts) {
    this.storedAttempts = storedAttempts;
    this.sketch = StubTaskReportBuilder.sketchOf(id);
    this.peers = fellows;
  }

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    receivedTasks.addAndGet(tasks.size());
    List<TaskReport> reports =
        tasks.stream().map(task -> new StubTaskReportBuilder(stage, task).report(sketch)).toList();
    return queue.run(
        Lists.transform(reports, StubWorker::rowsOf),
        () ->
            IntStream.range(0, tasks.size())
                .mapToObj(i -> finish(stage, tasks.get(i), reports.get(i)))
                .toList());
  }

  /** For the tasks that come from now on. */
  void setPace(StubPace pace) {
    queue = new StubTaskQueue(pace, System::nanoTime);
  }

  long receivedTasks() {
    return receivedTasks.get();
  }

  WorkerLoad currentLoad() {
    return queue.load();
  }

  /** The most that any operator of the task has had. */
  private static long rowsOf(TaskReport report) {
    return report.nodes().stream().mapToLong(DataSize::rows).max().orElse(0);
  }

  private TaskOutcome finish(Stage stage, Task task, TaskReport report) {
    if (!report.files().isEmpty()) {
      remember(
          new WritingTask(stage.attempt(), task.id()),
          report.files().stream()
              .map(file -> place(file, task.destinations().getFirst().copies()))
              .toList());
    }
    return new TaskOutcome.Done(report);
  }

  private synchronized void remember(WritingTask writer, List<DataFile> written) {
    copied.put(writer, written);
    if (copied.size() > REMEMBERED_TASKS) {
      copied.pollFirstEntry();
    }
  }

  private DataFile place(DataFile file, List<WorkerId> others) {
    List<WorkerId> holders =
        Stream.concat(file.holders().stream(), others.stream()).distinct().toList();
    holders.forEach(holder -> Objects.requireNonNull(peers.get(holder)).files.add(file.id()));
    return file.heldBy(holders);
  }

  @Override
  public synchronized CompletableFuture<List<DataFile>> finishCopies(
      long attempt, List<Integer> tasks) {
    return CompletableFuture.completedFuture(
        tasks.stream()
            .flatMap(
                task -> copied.getOrDefault(new WritingTask(attempt, task), List.of()).stream())
            .toList());
  }

  @Override
  public CompletableFuture<Optional<TaskFault>> copy(
      List<DataFile> wanted, WorkerId to, TransferPriority priority) {
    wanted.forEach(file -> Objects.requireNonNull(peers.get(to)).files.add(file.id()));
    return CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public CompletableFuture<List<FileId>> verify(List<DataFile> wanted) {
    return CompletableFuture.completedFuture(
        wanted.stream().map(DataFile::id).filter(file -> !has(file)).toList());
  }

  @Override
  public CompletableFuture<Void> release(long attempt, List<Integer> tasks) {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<Void> redirect(long attempt, Redirection news) {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<Void> retire(long attempt, List<Integer> tasks) {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<SurrenderedTasks> surrender(
      long attempt, List<Integer> tasks, int atLeast) {
    return noRows();
  }

  @Override
  public CompletableFuture<List<StartedTasks>> stopOrphan(long attempt) {
    return noRows();
  }

  @Override
  public CompletableFuture<List<Integer>> adopt(long former, List<Integer> tasks, long attempt) {
    return noRows();
  }

  @Override
  public CompletableFuture<Void> renew(List<Long> attempts) {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<Void> end(long attempt) {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<TaskOutcome> load(
      long attempt, int task, List<Field> fields, CopyInputChunk chunk) {
    return noRows();
  }

  @Override
  public CompletableFuture<List<ShufflePartitionData>> open(OpenShuffleRequest request) {
    return noRows();
  }

  @Override
  public CompletableFuture<List<ByteBuffer>> fetch(ShuffleBlockRange range) {
    return noRows();
  }

  @Override
  public CompletableFuture<ResultPage> read(
      long attempt, int task, int page, ResultRowFormat form) {
    return noRows();
  }

  @Override
  public CompletableFuture<Void> store(FileTransferChunk fileTransferChunk) {
    return noRows();
  }

  @Override
  public CompletableFuture<List<ComputedCopyOutcome>> computeCopies(ComputeCopiesRequest request) {
    return noRows();
  }

  private static <R> CompletableFuture<R> noRows() {
    return CompletableFuture.failedFuture(
        new StowageException(SqlState.FEATURE_NOT_SUPPORTED, "a stand-in worker has no rows"));
  }

  @Override
  public List<FileId> list() {
    return files.list();
  }

  @Override
  public boolean has(FileId file) {
    return storedAttempts.contains(file.attempt()) || files.contains(file);
  }

  void assumeStored(FileId file) {
    files.add(file);
  }

  @Override
  public void delete(FileId file) {
    files.remove(file);
  }
}
