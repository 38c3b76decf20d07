package io.stowage.worker.exchange;

import io.stowage.execution.operator.Resource;
import io.stowage.protocol.link.Portion;
import io.stowage.worker.held.ArrangedPiece;
import io.stowage.worker.held.BlockStore;
import io.stowage.worker.held.HoldingSpace;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stores the shuffle partitions that one task reads through one exchange: in memory while there is
 * room, and otherwise on disk. All tasks of a request share the buffer of a broadcast.
 */
final class ReceiveBuffer implements Resource {
  private final BlockStore store;
  private final Map<Want, ReceivedLane> lanes = new ConcurrentHashMap<>();

  ReceiveBuffer(HoldingSpace space) {
    store = new BlockStore(space);
  }

  Optional<ReceivedLane> find(Want want) {
    return Optional.ofNullable(lanes.get(want));
  }

  ReceivedLane addLocal(Want want, ArrangedPiece piece) {
    Portion announced = piece.portion(want.partition(), 0);
    return lanes.computeIfAbsent(
        want,
        _ -> new ReceivedLane.Local(want.piece().worker(), piece, want.partition(), announced));
  }

  /**
   * Adds a shuffle partition that its holder has just described, with the blocks that came in the
   * same reply.
   */
  ReceivedLane addRemote(Want want, Portion portion) {
    return lanes.computeIfAbsent(
        want, _ -> new ReceivedLane.Downloaded(want.piece().worker(), portion, store));
  }

  @Override
  public void close() {
    store.close();
  }
}
