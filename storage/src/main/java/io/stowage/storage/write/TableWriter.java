package io.stowage.storage.write;

import io.stowage.columns.route.SubpartitionRouter;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.type.Value;
import io.stowage.storage.format.VerifiedFileLayout;
import io.stowage.storage.statistics.ColumnStatisticsCollector;
import io.stowage.storage.store.DataFileOutput;
import io.stowage.storage.store.DataFileSink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes one task's share of a table, and checks every row against the layout. A destination gets
 * no file until it has a row. It gets more than one for a subpartition only at a gigabyte, or if
 * its index would outgrow the memory limit. For one thread.
 */
public final class TableWriter implements AutoCloseable {
  /** The memory that all open files may hold together, between batches. */
  public static final long MEMORY_LIMIT = 32 << 20;

  /**
   * The subpartitions that may have open files together. A row of one more ends all files, so rows
   * with many values should come grouped by value.
   */
  public static final int MOST_OPEN_SUBPARTITIONS = 32;

  /** A file ends after the row group that makes it this large, since it is the unit of repair. */
  private static final long FILE_BYTES = 1L << 30;

  private final DataFileSink store;
  private final Stage.FieldsAndLayout shape;
  private final List<WriteDestination> destinations;
  private final long attempt;
  private final int task;
  private final VerifiedFileLayout stamp;

  private final List<ColumnStatisticsCollector> collectors;
  private final EncodeBuffers buffers = new EncodeBuffers();
  private final Optional<SubpartitionRouter> subpartitions;
  private final Set<Value> openSubpartitions = new HashSet<>();
  private final SortedMap<RunKey, SortedRunWriter> open = new TreeMap<>(RunKey.ORDER);
  private final SortedMap<RunKey, List<WrittenFile>> complete = new TreeMap<>(RunKey.ORDER);

  private OutputRowDistributor distributor;
  private FileWritePolicy policy = FileWritePolicy.STANDARD;

  /** If it replays another writer, the files that are still to be completed. */
  private @Nullable Map<RunKey, Queue<WrittenFile>> recorded;

  private long memoryLimit = MEMORY_LIMIT;
  private long retainedBytes;
  private int sequence;
  private State state = State.WRITING;

  /** What all rows of a file have in common. */
  private record RunKey(int destination, Optional<Value> subpartition) {
    static final Comparator<RunKey> ORDER =
        Comparator.comparingInt(RunKey::destination)
            .thenComparing(key -> key.subpartition().orElse(Value.NULL), Value::compare);
  }

  private enum State {
    WRITING,
    FAILED,
    FINISHED
  }

  public TableWriter(
      DataFileSink store,
      Stage.FieldsAndLayout shape,
      List<WriteDestination> destinations,
      long attempt,
      int task) {
    this.store = store;
    this.shape = shape;
    TablePartitioning partitioning = shape.layout().partitioning();
    this.destinations =
        destinations.size() == 1
            ? destinations.getFirst().parts(partitioning)
            : destinations.stream().flatMap(each -> each.parts(partitioning).stream()).toList();
    this.attempt = attempt;
    this.task = task;
    this.stamp = VerifiedFileLayout.of(shape);
    this.distributor =
        OutputRowDistributor.of(partitioning, shape.layout().order(), this.destinations);
    this.subpartitions =
        shape.layout().subpartitioning().map(by -> new SubpartitionRouter(by, stamp.types()));
    this.collectors = ColumnStatisticsCollector.of(stamp.types());
  }

  public TableWriter following(FileWritePolicy wanted) {
    policy = wanted;
    if (wanted.mostRows() < Long.MAX_VALUE) {
      // A batch may then span two files, between which no order is verified.
      distributor = OutputRowDistributor.of(shape.layout().partitioning(), List.of(), destinations);
    }
    return this;
  }

  /**
   * Makes it write again the files that another writer made of the same rows, with their ids and
   * recipes, whatever its batches and its memory limit. It then holds as much memory as that writer
   * did. Of each file, only the id, interval, partition, subpartition, rows and recipe are read.
   * The caller must compare the results: other rows give other files, or an error.
   */
  public TableWriter replaying(List<WrittenFile> files) {
    Map<RunKey, Queue<WrittenFile>> byRun = new TreeMap<>(RunKey.ORDER);
    Map<Map.Entry<RoutingInterval, Integer>, Integer> positions = new HashMap<>();
    for (int d = 0; d < destinations.size(); d++) {
      positions.put(Map.entry(destinations.get(d).interval(), destinations.get(d).partition()), d);
    }
    for (WrittenFile written : files) {
      DataFile file = written.file();
      int destination = positions.getOrDefault(Map.entry(file.interval(), file.partition()), -1);
      byRun
          .computeIfAbsent(
              new RunKey(destination, file.subpartition()),
              _ -> new PriorityQueue<>(Comparator.comparing(each -> each.file().id())))
          .add(written);
    }
    recorded = byRun;
    return this;
  }

  /**
   * Changes the memory limit. A lower one makes for smaller row groups, and then for more files.
   */
  public void limitMemory(long bytes) {
    memoryLimit = Math.clamp(bytes, 0, MEMORY_LIMIT);
    runOrMarkFailed(this::enforceMemoryLimit);
  }

  /** Takes rows with one column for each field. */
  public void write(Batch batch) {
    if (batch.rows() > 0) {
      runOrMarkFailed(() -> ColumnConstraintChecker.check(batch, shape.fields()));

      runOrMarkFailed(() -> distribute(batch));
    }
  }

  public long retainedBytes() {
    return retainedBytes;
  }

  /** Completes the files, which stay in the store from now on. The caller must sync them. */
  public TableWriteResult finish() {
    runOrMarkFailed(this::finishOpenRuns);
    TableWriteResult written =
        new TableWriteResult(
            completeFiles(), collectors.stream().map(ColumnStatisticsCollector::summary).toList());
    state = State.FINISHED;
    return written;
  }

  /** Deletes all that was written, unless it was finished. */
  @Override
  public void close() {
    if (state != State.FINISHED) {
      state = State.FAILED;
      open.values().forEach(SortedRunWriter::close);
      completeFiles().forEach(written -> store.delete(written.file().id()));
    }
  }

  /** Once a step has failed, some rows may be missing, so nothing can be finished. */
  private void runOrMarkFailed(Runnable step) {
    if (state != State.WRITING) {
      throw new IllegalStateException("the writer of task " + task + " has " + state);
    }
    state = State.FAILED;
    step.run();
    state = State.WRITING;
  }

  private void finishOpenRuns() {
    List.copyOf(open.keySet()).forEach(this::finishRun);
    openSubpartitions.clear();
  }

  private void distribute(Batch batch) {
    if (subpartitions.isEmpty()) {
      distribute(batch, Optional.empty());
      return;
    }
    SubpartitionRouter.RoutedRows routed = subpartitions.get().route(batch);
    for (int i = 0; i < routed.distinct().size(); i++) {
      Value value = routed.distinct().get(i);
      if (recorded == null
          && openSubpartitions.size() == MOST_OPEN_SUBPARTITIONS
          && !openSubpartitions.contains(value)) {
        finishOpenRuns();
      }
      openSubpartitions.add(value);
      distribute(routed.rows().select(batch, i), Optional.of(value));
    }
  }

  private void distribute(Batch batch, Optional<Value> subpartition) {
    distributor.distribute(
        batch, (rows, destination) -> append(rows, new RunKey(destination, subpartition)));
  }

  private void append(Batch rows, RunKey key) {
    RowSizeAndCancellationGuard.checkCancelled();
    for (int from = 0; from < rows.rows(); ) {
      SortedRunWriter run = open.computeIfAbsent(key, this::startRun);
      long room =
          (recorded == null ? policy.mostRows() : nextRecorded(key).file().rows()) - run.rows();
      int count = (int) Math.min(room, rows.rows() - from);
      retainedBytes -= run.retainedBytes();
      run.write(rows.slice(from, from + count));
      retainedBytes += run.retainedBytes();
      from += count;
      if (count == room || (recorded == null && run.writtenBytes() >= FILE_BYTES)) {
        finishRun(key);
      }
      enforceMemoryLimit();
    }
  }

  private WrittenFile nextRecorded(RunKey key) {
    Queue<WrittenFile> files = Objects.requireNonNull(recorded).get(key);
    if (files == null || files.isEmpty()) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "task %d has rows that its first run did not have".formatted(task));
    }
    return files.element();
  }

  private void enforceMemoryLimit() {
    while (recorded == null && retainedBytes > memoryLimit) {
      Map.Entry<RunKey, SortedRunWriter> largest =
          Collections.max(
              open.entrySet(), Comparator.comparingLong(entry -> entry.getValue().retainedBytes()));
      SortedRunWriter run = largest.getValue();
      long before = run.retainedBytes();
      if (run.tryFlush()) {
        retainedBytes += run.retainedBytes() - before;
      } else {
        finishRun(largest.getKey());
      }
    }
  }

  private SortedRunWriter startRun(RunKey key) {
    new OutputFileLimits(shape.layout().partitioning(), destinations.size())
        .requireRoomFor(key.subpartition(), open.size() + complete.size(), sequence);
    FileId id =
        recorded == null ? new FileId(attempt, task, sequence++) : nextRecorded(key).file().id();
    RowGroupPolicy groups =
        recorded == null
            ? new RowGroupPolicy.Large(policy::level)
            : new RowGroupPolicy.Recorded(nextRecorded(key).recipe().groups().iterator());
    WriteDestination destination = destinations.get(key.destination());
    DataFileOutput file = store.create(id);
    DataFileWriter writer =
        new DataFileWriter(
            stamp.forFile(id, destination.interval()), groups, collectors, buffers, file::write);
    return new SortedRunWriter(
        id, destination, key.subpartition(), shape.layout().order(), file, writer);
  }

  private void finishRun(RunKey key) {
    RowSizeAndCancellationGuard.checkCancelled();
    SortedRunWriter run = Objects.requireNonNull(open.get(key));
    retainedBytes -= run.retainedBytes();
    WrittenFile written = run.finish();
    run.tiedFields().forEach(field -> collectors.get(field).tied());
    complete.computeIfAbsent(key, _ -> new ArrayList<>()).add(written);
    open.remove(key);
    if (recorded != null) {
      Objects.requireNonNull(recorded.get(key)).remove();
    }
  }

  private List<WrittenFile> completeFiles() {
    return complete.values().stream().flatMap(List::stream).toList();
  }
}
