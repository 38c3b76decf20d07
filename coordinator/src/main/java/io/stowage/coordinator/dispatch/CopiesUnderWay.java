package io.stowage.coordinator.dispatch;

import io.stowage.catalog.placement.Copyset;
import io.stowage.coordinator.dispatch.AttemptDataTracker.FileReplica;
import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.link.FutureCombinators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Finds the third copies that the catalog has not heard of, for tasks whose files seem to have no
 * common holder. A file is published on whichever two workers had it first, so three new files of
 * one slice may be listed on A and B, on B and C, and on A and C. Their writers know better, and
 * answer as soon as the copies have arrived. A deletion vector is written only to the listed
 * holders of its file, so one that such a task lacks is sent after it. See journal/fresh-files.md.
 */
public final class CopiesUnderWay {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final AttemptDataTracker data;
  private final AttemptExecution execution;
  private final Set<FileId> asked = new HashSet<>();
  private final Set<FileReplica> sent = new HashSet<>();

  private record Writer(WorkerId worker, long attempt) {}

  public CopiesUnderWay(AttemptDataTracker data, AttemptExecution execution) {
    this.data = data;
    this.execution = execution;
  }

  /** Returns whether any of their files has gained a holder. Nothing is tried twice. */
  public boolean awaitFor(List<TaskAssignment> tasks) {
    return askWriters(tasks) || sendVectors(tasks);
  }

  private boolean askWriters(List<TaskAssignment> tasks) {
    Map<FileId, DataFile> lacking = new LinkedHashMap<>();
    tasks.stream()
        .filter(this::maySoonHaveAHolder)
        .flatMap(task -> filesOf(task).stream())
        .filter(file -> isOnTwo(file) && asked.add(file.id()))
        .forEach(file -> lacking.put(file.id(), file));
    Queue<FileReplica> found = new ConcurrentLinkedQueue<>();
    Set<WorkerId> prompt =
        data.usableWorkers().stream().filter(this::isPrompt).collect(Collectors.toSet());
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    tasksByWriter(lacking.values())
        .forEach(
            (writer, ids) ->
                answers.add(
                    execution
                        .awaitCopies(writer.worker(), writer.attempt(), List.copyOf(ids))
                        .thenCompose(copied -> confirm(copied, lacking, prompt, found))));
    return addInTime(answers, found);
  }

  private boolean sendVectors(List<TaskAssignment> tasks) {
    Queue<FileReplica> found = new ConcurrentLinkedQueue<>();
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    for (TaskAssignment task : tasks) {
      lackingOnlyVectors(task)
          .ifPresent(to -> filesOf(task).forEach(file -> answers.add(send(file, to, found))));
    }
    return addInTime(answers, found);
  }

  /** A worker that could run the task if it had the deletion vectors of its files. */
  private Optional<WorkerId> lackingOnlyVectors(TaskAssignment task) {
    Collection<AssignedInput> inputs = task.inputs().values();
    return filesOf(task).stream()
        .map(data::holdersOf)
        .flatMap(List::stream)
        .distinct()
        .filter(this::isPrompt)
        .filter(worker -> inputs.stream().allMatch(input -> hasBesidesVectors(worker, input)))
        .findFirst();
  }

  private boolean hasBesidesVectors(WorkerId worker, AssignedInput input) {
    return input instanceof AssignedInput.Files read
        ? read.files().stream()
            .allMatch(file -> data.holds(worker, file.withDeletionVector(Optional.empty())))
        : input.isReadableOn(worker, data);
  }

  private CompletableFuture<Void> send(DataFile file, WorkerId to, Queue<FileReplica> found) {
    var replica = new FileReplica(file.id(), to);
    List<WorkerId> holders = data.holdersOf(file);
    if (holders.contains(to)) {
      return CompletableFuture.completedFuture(null);
    }
    return holders.stream()
        .filter(from -> data.holds(from, file) && isPrompt(from))
        .findFirst()
        .filter(_ -> sent.add(replica))
        .map(from -> execution.copy(file.forCopying().heldBy(List.of()), from, to))
        .orElseGet(() -> CompletableFuture.completedFuture(false))
        .thenAccept(
            copied -> {
              if (copied) {
                found.add(replica);
              }
            });
  }

  private boolean addInTime(List<CompletableFuture<Void>> answers, Queue<FileReplica> found) {
    var _ =
        FutureCombinators.allOf(answers)
            .handle((_, _) -> true)
            .completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    List<FileReplica> inTime = List.copyOf(found);
    inTime.forEach(data::addReplica);
    return !inTime.isEmpty();
  }

  /** The catalog does not record which holder wrote a file, so both are asked. */
  private Map<Writer, SortedSet<Integer>> tasksByWriter(Collection<DataFile> files) {
    Map<Writer, SortedSet<Integer>> tasks =
        new TreeMap<>(Comparator.comparing(Writer::worker).thenComparingLong(Writer::attempt));
    for (DataFile file : files) {
      for (WorkerId holder : file.holders().stream().filter(this::isPrompt).toList()) {
        tasks
            .computeIfAbsent(new Writer(holder, file.id().attempt()), _ -> new TreeSet<>())
            .add(file.id().task());
      }
    }
    return tasks;
  }

  /**
   * A writer does not hear of a copy that was lost or damaged later, so its holder must read it.
   */
  private CompletableFuture<Void> confirm(
      List<DataFile> copied,
      Map<FileId, DataFile> lacking,
      Set<WorkerId> prompt,
      Queue<FileReplica> found) {
    List<CompletableFuture<Boolean>> checks = new ArrayList<>();
    for (DataFile file : copied) {
      DataFile listed = lacking.getOrDefault(file.id(), file);
      for (WorkerId holder : file.holders()) {
        if (prompt.contains(holder) && !listed.holders().contains(holder)) {
          checks.add(
              execution
                  .verify(listed, holder)
                  .thenApply(intact -> intact && found.add(new FileReplica(file.id(), holder))));
        }
      }
    }
    return FutureCombinators.allOf(checks);
  }

  private static boolean isOnTwo(DataFile file) {
    return file.holders().size() == Copyset.SAFE_COPIES;
  }

  /** Copies to a worker that lags, or over a busy link, may take longer than moving the rows. */
  private boolean maySoonHaveAHolder(TaskAssignment task) {
    List<DataFile> files = filesOf(task);
    return task.preferred().stream()
        .filter(this::isPrompt)
        .anyMatch(home -> files.stream().allMatch(it -> isOnTwo(it) || data.holds(home, it)));
  }

  private boolean isPrompt(WorkerId worker) {
    ClusterLoad load = execution.clusterLoad();
    return data.answers(worker) && !load.isLagging(worker) && !load.networkMayDelay(worker);
  }

  private static List<DataFile> filesOf(TaskAssignment task) {
    return task.inputs().values().stream()
        .filter(AssignedInput.Files.class::isInstance)
        .flatMap(input -> ((AssignedInput.Files) input).files().stream())
        .flatMap(DataFile::storedFiles)
        .toList();
  }
}
