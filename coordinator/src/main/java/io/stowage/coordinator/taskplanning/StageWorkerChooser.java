package io.stowage.coordinator.taskplanning;

import com.google.common.collect.Maps;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the worker of each task of a stage, within the job's footprint. A task goes to its
 * slice's leader if it has one, or else to a holder of what it reads, or else anywhere.
 *
 * @param replicated the stage's nodes whose input every worker should have
 */
record StageWorkerChooser(
    DataLocations locations, JobFootprint footprint, Set<Integer> replicated) {
  /** How many further workers a task names, if its data does not say which they are. */
  private static final int ALTERNATIVES = 2;

  /** The same tasks, each with its worker first among those that it prefers. */
  List<TaskAssignment> choose(List<TaskAssignment> tasks, double work) {
    List<TaskAssignment> chosen = new ArrayList<>(tasks);
    List<Integer> tied = new ArrayList<>();
    List<List<WorkerId>> holders = new ArrayList<>();
    List<Integer> free = new ArrayList<>();
    for (int i = 0; i < tasks.size(); i++) {
      TaskAssignment task = tasks.get(i);
      if (task.preferred().stream().anyMatch(worker -> task.canRunOn(worker, locations))) {
        chosen.set(i, ranked(task, task.preferred()));
        continue;
      }
      Optional<List<WorkerId>> own = holdersOf(task);
      (own.isPresent() ? tied : free).add(i);
      own.ifPresent(holders::add);
    }
    double rows = tasks.stream().mapToDouble(this::rowsOf).sum();
    List<WorkerId> takers =
        footprint.onHolders(
            IntStream.range(0, tied.size())
                .mapToObj(
                    i ->
                        new HolderBalancer.Share(
                            holders.get(i), 1 + work * rowsOf(tasks.get(tied.get(i))) / rows))
                .toList());
    for (int i = 0; i < tied.size(); i++) {
      TaskAssignment task = tasks.get(tied.get(i));
      chosen.set(
          tied.get(i),
          ranked(task, Stream.concat(Stream.of(takers.get(i)), holders.get(i).stream()).toList()));
    }
    placeAnywhere(free, chosen, work);
    return chosen;
  }

  private void placeAnywhere(List<Integer> free, List<TaskAssignment> tasks, double work) {
    if (free.isEmpty()) {
      return;
    }
    // External files are cut by their bytes already, and each link fetches some of them.
    boolean isExternal =
        free.stream()
            .flatMap(i -> tasks.get(i).inputs().values().stream())
            .anyMatch(AssignedInput.External.class::isInstance);
    List<WorkerId> workers =
        footprint.receiversFor(free.size(), isExternal ? Double.POSITIVE_INFINITY : work);
    List<WorkerId> distinct = workers.stream().distinct().toList();
    for (int i = 0, own = 0; i < free.size(); i++) {
      own += i > 0 && !workers.isEmpty() && !workers.get(i).equals(workers.get(i - 1)) ? 1 : 0;
      List<WorkerId> named =
          IntStream.range(own, own + Math.min(distinct.size(), 1 + ALTERNATIVES))
              .mapToObj(next -> distinct.get(next % distinct.size()))
              .toList();
      tasks.set(free.get(i), ranked(tasks.get(free.get(i)), named));
    }
  }

  /** Empty if only replicated tables tie it to some workers, or nothing does. */
  private Optional<List<WorkerId>> holdersOf(TaskAssignment task) {
    return AssignedInput.eligibleWorkers(spreadInputs(task), locations)
        .map(all -> all.stream().filter(worker -> task.canRunOn(worker, locations)).toList())
        .map(
            able -> {
              if (able.isEmpty()) {
                throw WorkersUnavailableException.noWorker();
              }
              return able;
            });
  }

  private Collection<AssignedInput> spreadInputs(TaskAssignment task) {
    return Maps.filterKeys(task.inputs(), node -> !replicated.contains(node)).values();
  }

  private double rowsOf(TaskAssignment task) {
    return 1
        + spreadInputs(task).stream()
            .mapToDouble(
                input ->
                    input instanceof AssignedInput.Files files
                        ? (double) files.rows() / files.stretch().count()
                        : 0)
            .sum();
  }

  /** A task stays beside the outputs that it would have to fetch, however slow their worker is. */
  private TaskAssignment ranked(TaskAssignment task, List<WorkerId> workers) {
    List<WorkerId> able =
        workers.stream()
            .distinct()
            .filter(worker -> task.canRunOn(worker, locations))
            .sorted(
                Comparator.comparing(
                    worker -> !task.readsAlignedOutputs() && !footprint.isQuick(worker)))
            .toList();
    TaskAssignment placed =
        task.preferring(
            able.isEmpty()
                ? List.of(
                    task.candidateWorkers(locations, it -> footprint.isQuick(it) ? 0 : 1)
                        .findFirst()
                        .orElseThrow(WorkersUnavailableException::noWorker))
                : able);
    footprint.markUsed(placed.preferred().getFirst());
    return placed;
  }
}
