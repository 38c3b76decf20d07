package io.stowage.worker.exchange;

import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.type.DataType;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.TaskFaultClassifier;
import io.stowage.worker.output.BlockRows;
import io.stowage.worker.output.ShuffleBlockCodec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Gives a running task the blocks of some shuffle partitions. Those that did not fit in memory
 * before it started are fetched a little ahead of it and not kept, so a receiver never writes them
 * to disk. It fails if a partition has fewer or more rows than its holder announced.
 *
 * <p>If an output moves before any of its blocks has been given out, its partition is read from the
 * new place, by a stream of its own.
 */
final class ShuffleBlockStream implements CloseableResource {
  private static final int MOST_REQUESTS_AHEAD = 16;

  private final ShuffleBlockCodec codec;
  private final List<DataType> types;
  private final RunningFetch fetch;
  private final TaskContext context;
  private final long aheadLimit;
  private final Deque<BlockRange> unplanned;
  private final Deque<Step> ahead = new ArrayDeque<>();
  private final Map<ShufflePartitionRequest, Long> rowsRead = new HashMap<>();
  private final MemoryReservation memory;
  private VectorArena arena = VectorArena.HEAP;
  private long unrequestedBytes;
  private int requestsAhead;
  private int takenOfStep;
  private boolean isLastLocal;
  private @Nullable ShuffleBlockStream ofMovedOutput;

  /** {@code fetched} is empty if the blocks are here already. */
  private record Step(BlockRange range, Optional<CompletableFuture<List<ByteBuffer>>> fetched) {}

  /** It has about {@code aheadLimit} bytes on their way at most. */
  ShuffleBlockStream(
      List<DataType> types,
      List<BlockRange> ranges,
      RunningFetch fetch,
      TaskContext context,
      long aheadLimit) {
    this.codec = new ShuffleBlockCodec(types);
    this.unplanned = new ArrayDeque<>(ranges);
    this.types = types;
    this.fetch = fetch;
    this.context = context;
    this.unrequestedBytes = unrequestedBytes(ranges);
    this.aheadLimit = aheadLimit;
    this.memory = context.reserve();
  }

  /** Has the arrays of decoded blocks lent by this arena. */
  void decodeInto(VectorArena lender) {
    arena = lender;
  }

  /** The next block, which the caller must close; or null at the end. */
  @Nullable BlockRows next() {
    while (true) {
      context.checkCancelled();
      if (ofMovedOutput != null) {
        BlockRows rows = ofMovedOutput.next();
        if (rows != null) {
          isLastLocal = ofMovedOutput.isLastLocal;
          return rows;
        }
        ofMovedOutput.close();
        ofMovedOutput = null;
      }
      planAhead();
      Step step = ahead.peek();
      if (step == null) {
        return null;
      }
      ReceivedShufflePartition partition = step.range().partition();
      if (step.range().from() + takenOfStep > 0 || !movesInTime(partition)) {
        return nextOf(step);
      }
      drop(partition);
      List<BlockRange> anew = BlockRange.inOrder(List.of(fetch.atPresentPlace(partition)));
      ofMovedOutput = new ShuffleBlockStream(types, anew, fetch, context, aheadLimit);
      ofMovedOutput.decodeInto(arena);
    }
  }

  /**
   * A task that has begun a partition depends on its sender. So it first waits for all the blocks,
   * if they are on their way, or else for the next ones.
   */
  private boolean movesInTime(ReceivedShufflePartition partition) {
    if (partition.isComplete()) {
      return false;
    }
    List<Step> steps =
        ahead.stream().filter(it -> it.range().partition().equals(partition)).toList();
    boolean isWhole = steps.getLast().range().to() == partition.blocks();
    CompletableFuture<?> needed =
        FutureCombinators.allOrFirstFailure(
            steps.stream()
                .flatMap(it -> it.fetched().stream())
                .limit(isWhole ? steps.size() : 1)
                .toList());
    SenderCalls senders = fetch.downloader().senders();
    TaskOutput output = partition.request().output();
    var _ = ShuffleDownloader.await(senders.endOrMove(output, needed));
    return senders.hasMoved(output) && !(isWhole && needed.state() == Future.State.SUCCESS);
  }

  private void drop(ReceivedShufflePartition partition) {
    for (Step step : ahead) {
      if (step.range().partition().equals(partition) && step.fetched().isPresent()) {
        step.fetched().get().cancel(false);
        count(step.range(), -1);
      }
    }
    ahead.removeIf(step -> step.range().partition().equals(partition));
    unplanned.removeIf(range -> range.partition().equals(partition));
    unrequestedBytes = unrequestedBytes(unplanned);
  }

  private static long unrequestedBytes(Collection<BlockRange> ranges) {
    return ranges.stream()
        .filter(range -> range.to() > range.partition().arrived())
        .mapToLong(BlockRange::bytes)
        .sum();
  }

  private BlockRows nextOf(Step step) {
    ReceivedShufflePartition partition = step.range().partition();
    int number = step.range().from() + takenOfStep;
    BlockRows rows = open(step, number);
    long read = rowsRead.merge(partition.request(), (long) rows.rows(), Long::sum);
    if (number + 1 == partition.blocks()) {
      partition.requireRows(read, partition.announced().measure().rows());
    }
    takenOfStep++;
    isLastLocal = partition instanceof ReceivedShufflePartition.Local;
    if (number + 1 == step.range().to()) {
      ahead.remove();
      takenOfStep = 0;
      step.fetched().ifPresent(_ -> count(step.range(), -1));
    }
    return rows;
  }

  /** Whether the last block was this worker's own, whose pages take no further memory. */
  boolean isLastLocal() {
    return isLastLocal;
  }

  private void planAhead() {
    while (!unplanned.isEmpty()
        && requestsAhead < MOST_REQUESTS_AHEAD
        && memory.bytes() < aheadLimit) {
      BlockRange range = unplanned.remove();
      ReceivedShufflePartition partition = range.partition();
      if (partition.blocks() == 0) {
        partition.requireRows(0, partition.announced().measure().rows());
        continue;
      }
      int arrived = Math.min(range.to(), partition.arrived());
      if (range.from() < arrived) {
        ahead.add(new Step(new BlockRange(partition, range.from(), arrived), Optional.empty()));
      } else {
        BlockRange head = range.head(Math.min(fetch.downloader().requestBytes(), aheadLimit / 2));
        unrequestedBytes -= head.bytes();
        long bytesLeft = head.bytes() + (isWaiting() ? unrequestedBytes / MOST_REQUESTS_AHEAD : 0);
        ahead.add(
            new Step(head, Optional.of(fetch.downloader().stream(head, fetch.rank(), bytesLeft))));
        count(head, 1);
      }
      int end = ahead.getLast().range().to();
      if (end < range.to()) {
        unplanned.addFirst(new BlockRange(partition, end, range.to()));
      }
    }
  }

  /**
   * Whether the task is about to wait for the link. Only then is the rest of its input a backlog.
   */
  private boolean isWaiting() {
    return ahead.stream()
        .limit(2)
        .flatMap(step -> step.fetched().stream())
        .anyMatch(call -> !call.isDone());
  }

  private void count(BlockRange requested, int sign) {
    requestsAhead += sign;
    memory.resize(memory.bytes() + sign * requested.bytes());
  }

  private BlockRows open(Step step, int number) {
    ReceivedShufflePartition partition = step.range().partition();
    try {
      return step.fetched().isEmpty()
          ? partition.open(number, block -> codec.decode(block, arena))
          : codec.decode(
              ShuffleDownloader.await(step.fetched().get()).get(takenOfStep).array(), arena);
    } catch (StowageException e) {
      boolean isHoldersFault =
          e.state() == SqlState.DATA_CORRUPTED
              || partition instanceof ReceivedShufflePartition.Local;
      throw isHoldersFault ? TaskFaultClassifier.ofHolder(e, partition.holder()) : e;
    }
  }

  @Override
  public void close() {
    if (ofMovedOutput != null) {
      ofMovedOutput.close();
    }
    ahead.forEach(step -> step.fetched().ifPresent(call -> call.cancel(false)));
    ahead.clear();
    unplanned.clear();
    memory.close();
  }
}
