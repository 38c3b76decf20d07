package io.stowage.bench.control;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.Bytes;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.engine.InputChunk;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.BlockRange;
import io.stowage.protocol.link.Opening;
import io.stowage.protocol.link.Parcel;
import io.stowage.protocol.link.Portion;
import io.stowage.protocol.link.Priority;
import io.stowage.protocol.link.TextPage;
import io.stowage.protocol.link.WorkerLink;
import io.stowage.worker.member.Shelf;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A stub that answers a coordinator's calls at once, as a worker would, but does no work. It
 * remembers the ids of the files that it claims to have written, so that garbage collection is
 * exercised too.
 */
final class StandIn implements WorkerLink, Shelf {
  private static final int REMEMBERED_TASKS = 1024;

  private final Bytes sketch;
  private final Map<WorkerId, StandIn> fellows;
  private final Set<FileId> files = ConcurrentHashMap.newKeySet();
  private final SequencedMap<Writer, List<DataFile>> copied = new LinkedHashMap<>();

  private record Writer(long attempt, int task) {}

  StandIn(WorkerId id, Map<WorkerId, StandIn> fellows) {
    this.sketch = Pretence.sketchOf(id);
    this.fellows = fellows;
  }

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    return CompletableFuture.completedFuture(tasks.stream().map(task -> run(stage, task)).toList());
  }

  private TaskOutcome run(Stage stage, Task task) {
    TaskReport report = new Pretence(stage, task).report(sketch);
    if (!report.files().isEmpty()) {
      remember(
          new Writer(stage.attempt(), task.id()),
          report.files().stream()
              .map(file -> place(file, task.destinations().getFirst().copies()))
              .toList());
    }
    return new TaskOutcome.Done(report);
  }

  private synchronized void remember(Writer writer, List<DataFile> written) {
    copied.put(writer, written);
    if (copied.size() > REMEMBERED_TASKS) {
      copied.pollFirstEntry();
    }
  }

  private DataFile place(DataFile file, List<WorkerId> others) {
    List<WorkerId> holders =
        Stream.concat(file.holders().stream(), others.stream()).distinct().toList();
    holders.forEach(holder -> Objects.requireNonNull(fellows.get(holder)).files.add(file.id()));
    return file.heldBy(holders);
  }

  @Override
  public synchronized CompletableFuture<List<DataFile>> finishCopies(
      long attempt, List<Integer> tasks) {
    return CompletableFuture.completedFuture(
        tasks.stream()
            .flatMap(task -> copied.getOrDefault(new Writer(attempt, task), List.of()).stream())
            .toList());
  }

  @Override
  public CompletableFuture<Optional<Fault>> copy(
      List<DataFile> wanted, WorkerId to, Priority priority) {
    wanted.forEach(file -> place(file, List.of(to)));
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
  public CompletableFuture<Void> renew(List<Long> attempts) {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<Void> end(long attempt) {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<TaskOutcome> load(
      long attempt, int task, List<Field> fields, InputChunk chunk) {
    return noRows();
  }

  @Override
  public CompletableFuture<List<Portion>> open(Opening opening) {
    return noRows();
  }

  @Override
  public CompletableFuture<List<ByteBuffer>> fetch(BlockRange range) {
    return noRows();
  }

  @Override
  public CompletableFuture<TextPage> read(long attempt, int task, int page, RowForm form) {
    return noRows();
  }

  @Override
  public CompletableFuture<Void> store(Parcel parcel) {
    return noRows();
  }

  private static <R> CompletableFuture<R> noRows() {
    return CompletableFuture.failedFuture(
        new StowageException(SqlState.FEATURE_NOT_SUPPORTED, "a stand-in worker has no rows"));
  }

  @Override
  public List<FileId> list() {
    return List.copyOf(files);
  }

  @Override
  public boolean has(FileId file) {
    return files.contains(file);
  }

  @Override
  public void delete(FileId file) {
    files.remove(file);
  }
}
