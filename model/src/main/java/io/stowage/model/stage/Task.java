package io.stowage.model.stage;

import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;

/**
 * One worker thread's share of a stage.
 *
 * @param id unique in the attempt; running the same work again takes a new one
 * @param partition of the stage's cuts; zero if it has none
 * @param sources what each leaf reads, by node; an exchange counts as a leaf. An input of a union
 *     none of whose leaves is named here is not this task's to compute.
 * @param destinations where the rows of a stage that writes a table go; otherwise none
 */
public record Task(
    int id,
    WorkerId worker,
    int partition,
    Map<Integer, TaskInput> sources,
    List<WriteDestination> destinations) {
  public Task {
    sources = Map.copyOf(sources);
    destinations = List.copyOf(destinations);
  }
}
