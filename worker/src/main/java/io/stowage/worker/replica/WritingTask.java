package io.stowage.worker.replica;

import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.execution.task.TaskResult;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.ComputeCopiesRequest;
import io.stowage.storage.store.DataFileSink;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.StagedFiles;
import io.stowage.storage.write.WrittenFile;
import io.stowage.worker.thread.ProcessPriorities;
import io.stowage.worker.transfer.LinkUser;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a task, as the replication of its files needs to know it. It is made just before the
 * run, on its thread.
 */
public final class WritingTask {
  /** A replicated table is small, and its holders pass it on to each other. */
  private static final int MOST_COMPUTING_HOLDERS = 3;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Stage stage;
  private final Task task;
  private final LocalDataFileStore store;
  private final ComputedCopyPolicy policy;
  private final List<WorkerId> targets;
  private final StreamingFileSink sink;

  /** What repeating it would cost. Its waits for a processor say nothing of another holder. */
  private final LongSupplier runningClock;

  private final long startedAt;
  private List<WrittenFile> written = List.of();
  private long nanos;
  private long unsent;
  private boolean spilled;
  private @Nullable CompletableFuture<ComputeCopiesRequest.OriginalTask> original;

  WritingTask(
      Stage stage,
      Task task,
      TaskCheckpoint checkpoint,
      LocalDataFileStore store,
      ReplicaSender sender,
      ComputedCopyPolicy policy) {
    this.stage = stage;
    this.task = task;
    this.store = store;
    this.policy = policy.forTask(stage.tempQuota().user(), bytesOfWholeFiles(task));
    this.targets = commonTargets(task);
    this.sink =
        new StreamingFileSink(
            store,
            sender,
            sender.laggingLast(targets.stream()).stream().findFirst(),
            LinkUser.of(stage),
            this::mayCompute);
    this.runningClock = () -> THREADS.getCurrentThreadCpuTime() + checkpoint.diskWaitNanos();
    this.startedAt = runningClock.getAsLong();
  }

  /** Where the task must write its files. */
  public DataFileSink sink() {
    return sink;
  }

  /** Must be called as soon as the run has ended, on its thread. */
  public void finished(TaskResult result) {
    nanos = runningClock.getAsLong() - startedAt;
    written = result.written();
    unsent = bytes() - sink.stop();
    spilled = result.report().counters().spilledBytes() > 0;
  }

  /** Must be called if the run has failed. */
  public void failed() {
    sink.abandon();
  }

  /** Whether a holder should now repeat it, rather than be sent this share of its files. */
  boolean isWorthRepeating(double unsentShare) {
    // The order of rows that were spilled depends on the memory that happened to be free.
    return !spilled
        && mayCompute()
        && policy.pays(nanos, Math.min(unsent, Math.round(unsentShare * bytes())));
  }

  private ComputeCopiesRequest.OriginalTask describe() {
    return new ComputeCopiesRequest.OriginalTask(
        task,
        nanos,
        written.stream()
            .map(
                each ->
                    new ComputeCopiesRequest.OriginalFile(
                        each.file(),
                        StagedFiles.digestOf(each.file(), store),
                        ImmutableBytes.copyOf(each.recipe().toBytes())))
            .toList());
  }

  private boolean mayCompute() {
    return mayBeRepeated() && policy.savesTheLink();
  }

  /** Whether it reads nothing but files, and writes them for a few other holders. */
  boolean mayBeRepeated() {
    return task.sources().values().stream()
            .allMatch(it -> it instanceof TaskInput.Files || it instanceof TaskInput.Portion)
        && stage.plan().operator() instanceof TableWrite
        && !targets.isEmpty()
        && targets.size() <= MOST_COMPUTING_HOLDERS;
  }

  private static long bytesOfWholeFiles(Task task) {
    return task.sources().values().stream()
        .flatMap(it -> it instanceof TaskInput.Files own ? own.files().stream() : Stream.empty())
        .mapToLong(DataFile::size)
        .sum();
  }

  /** The other holders, if they are the same for all the task's files. */
  private static List<WorkerId> commonTargets(Task task) {
    List<WriteDestination> all = task.destinations();
    return all.stream().map(WritingTask::replicationOf).distinct().count() == 1
        ? all.getFirst().copies().stream().filter(it -> !it.equals(task.worker())).toList()
        : List.of();
  }

  /** Is equal for destinations whose files are replicated alike. */
  static List<Object> replicationOf(WriteDestination destination) {
    return List.of(destination.copies(), destination.spares(), destination.policy());
  }

  Stage stage() {
    return stage;
  }

  List<WrittenFile> written() {
    return written;
  }

  long bytes() {
    return written.stream().mapToLong(each -> each.file().size()).sum();
  }

  /**
   * What a holder needs to repeat it. The first call has the files read back, for their digests.
   */
  synchronized CompletableFuture<ComputeCopiesRequest.OriginalTask> original() {
    if (original == null) {
      Thread.Builder threads = Thread.ofPlatform().name("file-digest").daemon();
      original =
          CompletableFuture.supplyAsync(
              this::describe, work -> ProcessPriorities.start(threads, work));
    }
    return original;
  }

  Optional<OutgoingReplica> streamedTo(WorkerId worker, FileId file) {
    return sink.takeOver(file, worker);
  }
}
