package io.stowage.coordinator.taskplanning;

import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * What one leaf of a stage reads in one task assignment. Task outputs are identified by their
 * position in their stage, because a lost one is recomputed on another worker.
 */
public sealed interface AssignedInput {
  /** As {@link TaskInput.Files}. */
  record Files(
      String table,
      List<DataFile> files,
      TaskInput.Portion stretch,
      List<Long> firstRowIds,
      OptionalInt keysOf)
      implements AssignedInput {
    public Files(String table, List<DataFile> files, TaskInput.Portion stretch) {
      this(table, files, stretch, List.of());
    }

    public Files(
        String table, List<DataFile> files, TaskInput.Portion stretch, List<Long> firstRowIds) {
      this(table, files, stretch, firstRowIds, OptionalInt.empty());
    }

    long rows() {
      return files.stream().mapToLong(DataFile::rows).sum();
    }
  }

  /** Splits of external files, with their positions among all splits of their scan. */
  record External(List<Integer> positions, TaskInput.External input) implements AssignedInput {}

  /** Task outputs that must be on the reading task's own worker. */
  record LocalOutputs(int stageId, List<Integer> outputs) implements AssignedInput {}

  /** Task outputs that are fetched if they are on another worker. */
  record AlignedOutputs(int stageId, List<Integer> outputs) implements AssignedInput {}

  /** The task's shuffle partition of every output of the sending stage. */
  record AllSenders(int stageId) implements AssignedInput {}

  /**
   * The task's shuffle partition of these outputs, on the way to or from a relay (see {@link
   * ExchangeRelayPlan}).
   */
  record SomeSenders(int stageId, List<Integer> outputs, boolean inTransit)
      implements AssignedInput {}

  record GeneratedRange(int index, int count) implements AssignedInput {}

  default boolean isReadableOn(WorkerId worker, DataLocations locations) {
    return switch (this) {
      case Files files -> files.files().stream().allMatch(file -> locations.holds(worker, file));
      case LocalOutputs _ -> places(locations).allMatch(place -> place.contains(worker));
      case AlignedOutputs _, AllSenders _, SomeSenders _, GeneratedRange _, External _ -> true;
    };
  }

  /**
   * The workers that can read all of these inputs, or an empty Optional if any worker can. It
   * starts from the item with the fewest holders, since a replicated file is on all workers.
   */
  static Optional<List<WorkerId>> eligibleWorkers(
      Collection<AssignedInput> assignedInputs, DataLocations locations) {
    return fewestPlaces(assignedInputs, locations)
        .map(
            fewest ->
                fewest.stream()
                    .filter(worker -> areReadableOn(worker, assignedInputs, locations))
                    .toList());
  }

  static boolean areReadableOn(
      WorkerId worker, Collection<AssignedInput> assignedInputs, DataLocations locations) {
    return assignedInputs.stream()
        .allMatch(assignedInput -> assignedInput.isReadableOn(worker, locations));
  }

  /** Whether no single worker can read all of these inputs. */
  static boolean haveNoCommonWorker(
      Collection<AssignedInput> assignedInputs, DataLocations locations) {
    return fewestPlaces(assignedInputs, locations)
        .filter(
            fewest -> fewest.stream().noneMatch(it -> areReadableOn(it, assignedInputs, locations)))
        .isPresent();
  }

  private static Optional<List<WorkerId>> fewestPlaces(
      Collection<AssignedInput> assignedInputs, DataLocations locations) {
    return assignedInputs.stream()
        .flatMap(assignedInput -> assignedInput.places(locations))
        .min(Comparator.comparingInt(List::size));
  }

  /** What a task is told to read, given where it finds the outputs of each stage. */
  default TaskInput source(IntFunction<List<TaskOutput>> outputsOfStage) {
    return switch (this) {
      case Files files ->
          new TaskInput.Files(files.files(), files.stretch(), files.firstRowIds(), files.keysOf());
      case LocalOutputs(int stageId, List<Integer> outputs) ->
          new TaskInput.TaskOutputs(
              outputs.stream().map(outputsOfStage.apply(stageId)::get).toList());
      case AlignedOutputs(int stageId, List<Integer> outputs) ->
          new TaskInput.TaskOutputs(
              outputs.stream().map(outputsOfStage.apply(stageId)::get).toList());
      case AllSenders _ -> TaskInput.Senders.OF_STAGE;
      case External external -> external.input();
      case SomeSenders(int stageId, List<Integer> outputs, boolean inTransit) ->
          new TaskInput.Senders(
              Optional.of(
                  outputs.stream()
                      .map(outputsOfStage.apply(stageId)::get)
                      .map(TaskOutput::asSender)
                      .toList()),
              inTransit);
      case GeneratedRange(int index, int count) -> new TaskInput.Portion(index, count);
    };
  }

  /** The holders of each file or task output that must be read where it is. */
  private Stream<List<WorkerId>> places(DataLocations locations) {
    return switch (this) {
      case Files files -> files.files().stream().map(locations::holdersOf);
      case LocalOutputs(int stageId, List<Integer> outputs) ->
          outputs.stream().map(i -> List.of(locations.taskOutputs(stageId).get(i).worker()));
      case AlignedOutputs _, AllSenders _, SomeSenders _, GeneratedRange _, External _ ->
          Stream.empty();
    };
  }
}
