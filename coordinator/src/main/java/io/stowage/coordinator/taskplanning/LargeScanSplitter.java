package io.stowage.coordinator.taskplanning;

import io.stowage.model.plan.TableScan;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;

/**
 * Splits a task that would scan far more than its share of a table into several, one for each core
 * of its worker, and any large one as the {@link SplitPolicy} says. This is only valid where rows
 * are processed independently. The tasks read consecutive stretches, since the sequence of the
 * files may be the order of the table.
 */
final class LargeScanSplitter {
  /** Two row groups. */
  static final long FEWEST_ROWS = 1 << 18;

  private LargeScanSplitter() {}

  static List<TaskAssignment> split(
      StageLeaf leaf,
      List<TaskAssignment> assignments,
      DataLocations locations,
      SplitPolicy policy) {
    long rows = leaf.items().stream().mapToLong(StageLeaf.StoredItem::rows).sum();
    long rowsPerTask = Math.max(FEWEST_ROWS, rows / locations.slices());
    boolean needsWholeFiles =
        policy.isOff()
            && leaf.node().operator() instanceof TableScan scan
            && scan.scan().readsRowIds();
    return needsWholeFiles || NaiveExchangePointFinder.isReplicated(leaf.node())
        ? assignments
        : assignments.stream()
            .flatMap(
                assignment ->
                    split(
                        leaf,
                        assignment,
                        rowsPerTask,
                        locations,
                        own -> policy.splitsOf(own, assignments.size())))
            .toList();
  }

  private static Stream<TaskAssignment> split(
      StageLeaf leaf,
      TaskAssignment assignment,
      long rowsPerTask,
      DataLocations locations,
      LongToIntFunction splitsOf) {
    if (!(assignment.inputs().get(leaf.number()) instanceof AssignedInput.Files files)) {
      return Stream.of(assignment);
    }
    long wanted = files.rows() / rowsPerTask;
    int splits = splitsOf.applyAsInt(files.rows());
    Optional<WorkerId> candidate =
        Math.max(wanted, splits) < 2
            ? Optional.empty()
            : assignment.candidateWorkers(locations, _ -> 0).findFirst();
    if (candidate.isEmpty()) {
      return Stream.of(assignment);
    }
    int cores =
        Objects.requireNonNull(locations.topology().workers().get(candidate.get())).spec().cores();
    int count = Math.max(splits, Math.clamp(wanted, 1, cores));
    // A later stage may rely on all outputs of one partition being on one worker.
    TaskAssignment placed =
        leaf.node().distribution() instanceof Distribution.Scattered
            ? assignment
            : assignment.preferring(List.of(candidate.get()));
    return stretches(files, count).stream()
        .map(stretch -> placed.with(Map.of(leaf.number(), stretch)));
  }

  /** About {@code count} stretches, each either some whole files or a portion of one large file. */
  private static List<AssignedInput.Files> stretches(AssignedInput.Files input, int count) {
    List<DataFile> files = input.files();
    double share = (double) files.stream().mapToLong(DataFile::rows).sum() / count;
    IntUnaryOperator portionsOf = file -> (int) Math.round(files.get(file).rows() / share);
    List<AssignedInput.Files> stretches = new ArrayList<>();
    for (int from = 0, to = 0; from < files.size(); from = to) {
      long rows = files.get(to++).rows();
      while (rows < share && to < files.size() && portionsOf.applyAsInt(to) == 0) {
        rows += files.get(to++).rows();
      }
      int portions = Math.max(1, portionsOf.applyAsInt(from));
      for (int index = 0; index < portions; index++) {
        stretches.add(
            new AssignedInput.Files(
                input.table(),
                files.subList(from, to),
                new TaskInput.Portion(index, portions),
                input.firstRowIds().isEmpty() ? List.of() : input.firstRowIds().subList(from, to)));
      }
    }
    return stretches;
  }
}
