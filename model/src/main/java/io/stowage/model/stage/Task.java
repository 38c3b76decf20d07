package io.stowage.model.stage;

import io.stowage.model.external.ExternalOutput;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One worker thread's share of a stage.
 *
 * @param id unique in the attempt; running the same work again takes a new one
 * @param partition of the stage's cuts; zero if it has none
 * @param sources what each leaf reads, by node; an exchange counts as a leaf. An input of a union
 *     none of whose leaves is named here is not this task's to compute.
 * @param destinations where the rows of a stage that writes a table go; otherwise none
 * @param externalOutput where they go instead, if the stage writes outside the cluster
 * @param isRepeat whether it makes an output again, for which running tasks may be waiting
 */
public record Task(
    int id,
    WorkerId worker,
    int partition,
    Map<Integer, TaskInput> sources,
    List<WriteDestination> destinations,
    Optional<ExternalOutput> externalOutput,
    boolean isRepeat) {
  public Task {
    sources = Map.copyOf(sources);
    destinations = List.copyOf(destinations);
  }

  public Task(
      int id,
      WorkerId worker,
      int partition,
      Map<Integer, TaskInput> sources,
      List<WriteDestination> destinations) {
    this(id, worker, partition, sources, destinations, Optional.empty());
  }

  public Task(
      int id,
      WorkerId worker,
      int partition,
      Map<Integer, TaskInput> sources,
      List<WriteDestination> destinations,
      Optional<ExternalOutput> externalOutput) {
    this(id, worker, partition, sources, destinations, externalOutput, false);
  }
}
