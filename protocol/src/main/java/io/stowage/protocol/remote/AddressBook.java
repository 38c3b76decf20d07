package io.stowage.protocol.remote;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Directory;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.wire.StageProto;
import io.stowage.protocol.wire.StageWire;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The addresses of a worker's peers, as the latest messages gave them. */
public final class AddressBook implements Directory {
  private final Map<WorkerId, Entry> entries = new ConcurrentHashMap<>();

  private volatile Set<WorkerId> dead = Set.of();

  private record Entry(String text, Address address) {}

  @Override
  public Optional<Address> addressOf(WorkerId worker) {
    return Optional.ofNullable(entries.get(worker)).map(Entry::address);
  }

  @Override
  public boolean isDeclaredDead(WorkerId worker) {
    return dead.contains(worker);
  }

  /** Replaces the set of workers that are known to be dead. */
  public void noteDead(List<WorkerId> workers) {
    dead = Set.copyOf(workers);
  }

  void learn(StageProto.Peer peer) {
    WorkerId worker = StageWire.decode(peer);
    String text = peer.getAddress();
    Entry known = entries.get(worker);
    if (!text.isEmpty() && (known == null || !known.text().equals(text))) {
      entries.put(worker, new Entry(text, Address.parse(text)));
    }
  }
}
