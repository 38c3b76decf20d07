package io.stowage.worker.replica;

import io.stowage.model.table.DataFile;
import io.stowage.protocol.link.FutureCombinators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Collects replicas that are to be sent at the same time. All files for one worker then share their
 * chunks, and that worker syncs them together.
 */
final class ReplicaSendBatch {
  private final Map<ReplicaSender.Route, Load> loads = new HashMap<>();

  private record Load(List<DataFile> files, CompletableFuture<Double> synced) {}

  /** The result is that of {@link ReplicaSender#send}, for all that the other worker is sent. */
  CompletableFuture<Double> add(List<DataFile> files, ReplicaSender.Route route) {
    Load load =
        loads.computeIfAbsent(route, _ -> new Load(new ArrayList<>(), new CompletableFuture<>()));
    load.files().addAll(files);
    return load.synced();
  }

  void dispatch(ReplicaSender sender) {
    loads.forEach(
        (route, load) ->
            FutureCombinators.forward(sender.sendOutput(load.files(), route), load.synced()));
  }
}
