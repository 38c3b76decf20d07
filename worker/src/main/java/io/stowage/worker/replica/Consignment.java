package io.stowage.worker.replica;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Copies that leave together. All that go to one worker share their parcels, and its syncs. */
final class Consignment {
  private final Map<WorkerId, Load> loads = new HashMap<>();

  private record Load(List<DataFile> files, CompletableFuture<Void> synced) {}

  /** The result is done once the other worker has synced all that it is sent. */
  CompletableFuture<Void> add(List<DataFile> files, WorkerId to) {
    Load load =
        loads.computeIfAbsent(to, _ -> new Load(new ArrayList<>(), new CompletableFuture<>()));
    load.files().addAll(files);
    return load.synced();
  }

  void dispatch(Courier courier) {
    loads.forEach((to, load) -> Futures.forward(courier.send(load.files(), to), load.synced()));
  }
}
