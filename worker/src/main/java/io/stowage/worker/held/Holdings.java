package io.stowage.worker.held;

import io.stowage.execution.operator.Resource;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Arrangement;
import io.stowage.protocol.link.BlockRange;
import io.stowage.protocol.link.FaultException;
import io.stowage.protocol.link.Futures;
import io.stowage.protocol.link.Lane;
import io.stowage.protocol.link.Opening;
import io.stowage.protocol.link.Portion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Keeps the task outputs that one attempt has on this worker, and serves the requests of the tasks
 * that read them.
 */
public final class Holdings implements Resource {
  private final WorkerId self;
  private final Executor arrangers;
  private final Map<Integer, HeldPiece> pieces = new ConcurrentHashMap<>();
  private volatile boolean closed;

  /**
   * Outputs are partitioned on threads of their own, so that a reader never waits for an execution
   * slot.
   */
  public Holdings(WorkerId self, Executor arrangers) {
    this.self = self;
    this.arrangers = arrangers;
  }

  /**
   * Takes ownership of a complete output. If the same task was sent twice, the first run's output
   * is kept.
   */
  public void add(int task, HeldPiece piece) {
    if (pieces.putIfAbsent(task, piece) != null) {
      piece.close();
      throw new StowageException(SqlState.QUERY_CANCELED, "task " + task + " has run already");
    }
    if (closed) {
      release(task);
      throw BlockStore.released();
    }
  }

  public HeldPiece piece(int task) {
    HeldPiece piece = pieces.get(task);
    if (piece == null) {
      throw FaultException.lost(self, "no longer has the output of task " + task, null);
    }
    return piece;
  }

  /** Describes the requested shuffle partitions, after partitioning their outputs in parallel. */
  public CompletableFuture<List<Portion>> open(Opening opening) {
    Map<Integer, CompletableFuture<ArrangedPiece>> arranged = new HashMap<>();
    for (Lane lane : opening.lanes()) {
      var _ = arranged.computeIfAbsent(lane.task(), task -> arranged(task, opening.arrangement()));
    }
    return Futures.allOf(arranged.values()).thenApply(_ -> portions(opening, arranged));
  }

  private static List<Portion> portions(
      Opening opening, Map<Integer, CompletableFuture<ArrangedPiece>> arranged) {
    List<Portion> portions = new ArrayList<>();
    long room = opening.byteLimit();
    for (Lane lane : opening.lanes()) {
      ArrangedPiece piece = Objects.requireNonNull(arranged.get(lane.task())).resultNow();
      Portion portion = piece.portion(lane.partition(), room);
      room -= portion.blocks().stream().mapToLong(ByteBuffer::remaining).sum();
      portions.add(portion);
    }
    return portions;
  }

  public CompletableFuture<List<ByteBuffer>> fetch(BlockRange range) {
    return arranged(range.lane().task(), range.arrangement())
        .thenApply(piece -> piece.blocks(range.lane().partition(), range.from(), range.to()));
  }

  /** The result is shared by all readers, so none may cancel it. */
  public CompletableFuture<ArrangedPiece> arranged(int task, Arrangement arrangement) {
    return piece(task).arranged(arrangement, arrangers);
  }

  public void release(int task) {
    HeldPiece piece = pieces.remove(task);
    if (piece != null) {
      piece.close();
    }
  }

  @Override
  public void close() {
    closed = true;
    pieces.keySet().forEach(this::release);
  }
}
