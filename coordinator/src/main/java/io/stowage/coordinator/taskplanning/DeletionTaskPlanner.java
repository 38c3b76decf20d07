package io.stowage.coordinator.taskplanning;

import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Plans the tasks that write deletion vectors. Row ids are dense and follow the order of the
 * manifest, so a range of them is a list of neighbouring files, and an ordinary range exchange
 * brings each id to a worker that holds its file.
 *
 * <pre>
 *   file   row ids     holders   scanned    task
 *   a        0 - 499   w1, w2    yes        ids below 1000, on w1 or w2
 *   b      500 - 549   w1, w2    yes
 *   c      550 - 999   w2, w3    no
 *   d     1000 -       w3, w4    yes        ids from 1000, on w3 or w4
 * </pre>
 */
public final class DeletionTaskPlanner {
  /** A task keeps up to a bit for each row of its files, and so up to 16 MB. */
  private static final long MOST_ROWS_PER_TASK = 1 << 27;

  private static final Routing BY_ROW_ID =
      new Routing.Range(List.of(DataType.BIGINT), List.of(SortDirection.ASC));

  /** The stage's nodes: the write, and below it the exchange. */
  public static final int WRITE_NODE = 0;

  private static final int EXCHANGE_NODE = 1;

  private DeletionTaskPlanner() {}

  /**
   * Returns the tasks, in the order of their row ids.
   *
   * @param scanned the files that may lose rows, at least one
   * @param senders the id of the stage that has the row ids
   */
  public static List<TaskAssignment> plan(
      TableManifest table, Set<FileId> scanned, int senders, DataLocations locations) {
    Map<FileId, Long> firstRowIds = table.firstRowIds();
    List<AssignedInput.Files> inputs =
        groups(table.files().stream().filter(file -> scanned.contains(file.id())).toList()).stream()
            .map(
                files ->
                    new AssignedInput.Files(
                        table.table().name(),
                        files,
                        TaskInput.Portion.WHOLE,
                        files.stream()
                            .map(file -> Objects.requireNonNull(firstRowIds.get(file.id())))
                            .toList()))
            .toList();
    Scheme cuts =
        Scheme.of(
            BY_ROW_ID,
            inputs.stream()
                .skip(1)
                .map(
                    input ->
                        new RoutingPoint(List.of(new Value.Whole(input.firstRowIds().getFirst()))))
                .toList());
    Map<WorkerId, Long> load = new HashMap<>();
    List<TaskAssignment> tasks = new ArrayList<>();
    for (AssignedInput.Files input : inputs) {
      TaskAssignment task =
          new TaskAssignment(
              Optional.of(cuts),
              tasks.size(),
              Map.of(WRITE_NODE, input, EXCHANGE_NODE, new AssignedInput.AllSenders(senders)),
              List.of());
      WorkerId worker =
          task.candidateWorkers(locations, candidate -> load.getOrDefault(candidate, 0L))
              .findFirst()
              .orElseThrow(WorkersUnavailableException::noWorker);
      load.merge(worker, 1L, Long::sum);
      tasks.add(task.preferring(worker));
    }
    return tasks;
  }

  /** Neighbouring files share a task if the same workers can read them. */
  private static List<List<DataFile>> groups(List<DataFile> files) {
    List<List<DataFile>> groups = new ArrayList<>();
    Set<WorkerId> readers = Set.of();
    long rows = 0;
    for (DataFile file : files) {
      Set<WorkerId> own = Set.copyOf(file.readers());
      if (groups.isEmpty()
          || !own.equals(readers)
          || rows + file.storedRows() > MOST_ROWS_PER_TASK) {
        groups.add(new ArrayList<>());
        readers = own;
        rows = 0;
      }
      groups.getLast().add(file);
      rows += file.storedRows();
    }
    return groups;
  }
}
