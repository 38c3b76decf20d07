package io.stowage.coordinator.taskplanning;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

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

  /** The stage's nodes: the write, and below it the one that delivers the ids. */
  public static final int WRITE_NODE = 0;

  private static final int ROW_IDS_NODE = 1;

  private DeletionTaskPlanner() {}

  /**
   * Returns the tasks, in the order of their row ids.
   *
   * @param scanned the files that may lose rows, at least one
   * @param senders the id of the stage that has the row ids
   */
  public static List<TaskAssignment> plan(
      TableManifest table,
      Set<FileId> scanned,
      int senders,
      DataLocations locations,
      JobFootprint footprint) {
    Map<FileId, Long> firstRowIds = table.firstRowIds();
    List<AssignedInput.Files> inputs =
        groups(table.files().stream().filter(file -> scanned.contains(file.id())).toList()).stream()
            .map(files -> inputOf(table, files, firstRowIds))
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
    List<TaskAssignment> tasks = new ArrayList<>();
    for (AssignedInput.Files input : inputs) {
      tasks.add(
          new TaskAssignment(
              Optional.of(cuts),
              tasks.size(),
              Map.of(WRITE_NODE, input, ROW_IDS_NODE, new AssignedInput.AllSenders(senders)),
              List.of()));
    }
    return new StageWorkerChooser(locations, footprint, Set.of())
        .choose(tasks, WorkEstimate.toReceive(locations.taskOutputs(senders)));
  }

  /**
   * Returns tasks that read the ids where they are, or nothing if a file's ids are on two workers.
   * A file gets one vector, so the outputs of all tasks that have scanned it go to one task.
   *
   * @param scans the tasks of a stage whose outputs have only ids of the files that they scanned
   */
  public static Optional<List<TaskAssignment>> planInPlace(
      TableManifest table, int stageId, List<TaskAssignment> scans, List<TaskOutput> outputs) {
    MutableGraph<Integer> shareFile = GraphBuilder.undirected().allowsSelfLoops(true).build();
    Map<FileId, Integer> firstScan = new HashMap<>();
    for (int task = 0; task < scans.size(); task++) {
      if (outputs.get(task).measure().rows() > 0) {
        int own = task;
        shareFile.addNode(own);
        filesWithRowIds(scans.get(own))
            .forEach(
                file -> shareFile.putEdge(own, firstScan.computeIfAbsent(file.id(), _ -> own)));
      }
    }
    Map<FileId, Long> firstRowIds = table.firstRowIds();
    Set<Integer> taken = new HashSet<>();
    List<TaskAssignment> tasks = new ArrayList<>();
    for (int first : shareFile.nodes()) {
      if (taken.contains(first)) {
        continue;
      }
      List<Integer> group = Graphs.reachableNodes(shareFile, first).stream().sorted().toList();
      taken.addAll(group);
      List<WorkerId> workers =
          group.stream().map(task -> outputs.get(task).worker()).distinct().toList();
      List<DataFile> files =
          group.stream()
              .flatMap(task -> filesWithRowIds(scans.get(task)))
              .distinct()
              .sorted(
                  Comparator.comparing(file -> Objects.requireNonNull(firstRowIds.get(file.id()))))
              .toList();
      if (workers.size() > 1
          || group.stream()
              .anyMatch(task -> filesWithRowIds(scans.get(task)).findAny().isEmpty())) {
        return Optional.empty();
      }
      tasks.add(
          new TaskAssignment(
              Optional.empty(),
              0,
              Map.of(
                  WRITE_NODE,
                  inputOf(table, files, firstRowIds),
                  ROW_IDS_NODE,
                  new AssignedInput.LocalOutputs(stageId, group)),
              workers));
    }
    return Optional.of(tasks);
  }

  /** The files from which a task reads row ids. */
  public static Stream<DataFile> filesWithRowIds(TaskAssignment task) {
    return task.inputs().values().stream()
        .flatMap(
            input ->
                input instanceof AssignedInput.Files read && !read.firstRowIds().isEmpty()
                    ? read.files().stream()
                    : Stream.empty());
  }

  private static AssignedInput.Files inputOf(
      TableManifest table, List<DataFile> files, Map<FileId, Long> firstRowIds) {
    return new AssignedInput.Files(
        table.table().name(),
        files,
        TaskInput.Portion.WHOLE,
        files.stream().map(file -> Objects.requireNonNull(firstRowIds.get(file.id()))).toList());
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
