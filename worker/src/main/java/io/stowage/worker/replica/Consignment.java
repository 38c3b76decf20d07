package io.stowage.worker.replica;

import io.stowage.model.table.DataFile;
import io.stowage.protocol.link.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Collects replicas that are to be sent at the same time. All files for one worker then share their
 * chunks, and that worker syncs them together.
 */
final class Consignment {
  private final Map<Courier.Route, Load> loads = new HashMap<>();

  private record Load(List<DataFile> files, CompletableFuture<Double> synced) {}

  /** The result is that of {@link Courier#send}, for all that the other worker is sent. */
  CompletableFuture<Double> add(List<DataFile> files, Courier.Route route) {
    Load load =
        loads.computeIfAbsent(route, _ -> new Load(new ArrayList<>(), new CompletableFuture<>()));
    load.files().addAll(files);
    return load.synced();
  }

  void dispatch(Courier courier) {
    loads.forEach(
        (route, load) -> Futures.forward(courier.sendOutput(load.files(), route), load.synced()));
  }
}
