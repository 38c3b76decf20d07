package io.stowage.protocol.remote;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerDirectory;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.wire.StageMessageCodec;
import io.stowage.protocol.wire.StageProto;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The addresses of a worker's peers, as the latest messages gave them. */
public final class PeerAddressCache implements WorkerDirectory {
  private final Map<WorkerId, Entry> entries = new ConcurrentHashMap<>();

  private volatile Set<WorkerId> dead = Set.of();
  private volatile Set<WorkerId> silent = Set.of();
  private volatile Set<WorkerId> slow = Set.of();

  private record Entry(String text, NodeAddress address) {}

  @Override
  public Optional<NodeAddress> addressOf(WorkerId worker) {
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

  @Override
  public boolean isSilent(WorkerId worker) {
    return silent.contains(worker);
  }

  /** Replaces the set of workers whose heartbeats are overdue. */
  public void noteSilent(List<WorkerId> workers) {
    silent = Set.copyOf(workers);
  }

  @Override
  public boolean isLagging(WorkerId worker) {
    return silent.contains(worker) || slow.contains(worker) || dead.contains(worker);
  }

  /** Replaces the set of workers that are much slower than the others. */
  public void noteSlow(List<WorkerId> workers) {
    slow = Set.copyOf(workers);
  }

  void learn(StageProto.WorkerAddress peer) {
    WorkerId worker = StageMessageCodec.decode(peer);
    String text = peer.getAddress();
    Entry known = entries.get(worker);
    if (!text.isEmpty() && (known == null || !known.text().equals(text))) {
      entries.put(worker, new Entry(text, NodeAddress.parse(text)));
    }
  }
}
