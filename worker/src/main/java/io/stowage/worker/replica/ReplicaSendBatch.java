package io.stowage.worker.replica;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.ComputedCopyOutcome;
import io.stowage.protocol.link.FutureCombinators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.DoublePredicate;

/**
 * Collects replicas of one stage that are to be made at the same time. All files for one worker
 * then share their chunks or one request to compute them, and that worker syncs them together.
 */
final class ReplicaSendBatch {
  private final Map<ReplicaSender.Route, Load> loads = new HashMap<>();
  private final Map<WorkerId, Offer> offers = new HashMap<>();
  private final Map<FileId, WritingTask> writers = new HashMap<>();

  private record Load(
      List<DataFile> files,
      List<DoublePredicate> betterComputed,
      List<Consumer<Set<FileId>>> onFailure,
      CompletableFuture<Void> promoted,
      CompletableFuture<Double> synced) {}

  private record Offer(
      List<WritingTask> tasks, CompletableFuture<List<ComputedCopyOutcome>> outcomes) {}

  /**
   * The result is that of {@link ReplicaSender#sendOutput}, for all that the other worker is sent.
   * So {@code onFailure} gets other tasks' files too.
   */
  CompletableFuture<Double> add(
      WritingTask task,
      List<DataFile> files,
      ReplicaSender.Route route,
      CompletableFuture<Void> promoted,
      DoublePredicate betterComputed,
      Consumer<Set<FileId>> onFailure) {
    Load load =
        loads.computeIfAbsent(
            route,
            _ ->
                new Load(
                    new ArrayList<>(),
                    new ArrayList<>(),
                    new ArrayList<>(),
                    new CompletableFuture<>(),
                    new CompletableFuture<>()));
    var _ = promoted.thenAccept(load.promoted()::complete);
    load.files().addAll(files);
    load.betterComputed().add(betterComputed);
    load.onFailure().add(onFailure);
    files.forEach(file -> writers.put(file.id(), task));
    return load.synced();
  }

  /** Asks a worker to compute a task's files if it can start at once. */
  CompletableFuture<ComputedCopyOutcome> offer(WritingTask task, WorkerId to) {
    Offer offer =
        offers.computeIfAbsent(to, _ -> new Offer(new ArrayList<>(), new CompletableFuture<>()));
    int index = offer.tasks().size();
    offer.tasks().add(task);
    return offer.outcomes().thenApply(outcomes -> outcomes.get(index));
  }

  void dispatch(ReplicaSender sender) {
    offers.forEach(
        (to, offer) ->
            FutureCombinators.forward(
                sender.askToCompute(offer.tasks(), to, false), offer.outcomes()));
    loads.forEach(
        (route, load) ->
            FutureCombinators.forward(
                sender.sendOutput(
                    load.files(),
                    route,
                    load.promoted(),
                    id -> Objects.requireNonNull(writers.get(id)).streamedTo(route.to(), id),
                    unsent -> load.betterComputed().stream().allMatch(it -> it.test(unsent)),
                    synced -> load.onFailure().forEach(it -> it.accept(synced))),
                load.synced()));
  }
}
