package io.stowage.worker.output;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.FingerprintQuery;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.LinkState;
import io.stowage.protocol.link.OpenShuffleRequest;
import io.stowage.protocol.link.ShuffleBlockRange;
import io.stowage.protocol.link.ShufflePartitionData;
import io.stowage.protocol.link.ShufflePartitionId;
import io.stowage.protocol.link.ShuffleReadSpec;
import io.stowage.protocol.link.TaskFaultException;
import io.stowage.worker.transfer.LinkPressure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Keeps the task outputs that one attempt has on this worker, and serves the requests of the tasks
 * that read them.
 */
public final class TaskOutputStore implements CloseableResource {
  private final WorkerId self;
  private final PartitioningExecutor executor;
  private final Map<Integer, TaskOutputBuffer> outputs = new ConcurrentHashMap<>();
  private final Set<Integer> retired = ConcurrentHashMap.newKeySet();
  private final LinkPressure pressure;
  private final UnreportedSpills spills = new UnreportedSpills();
  private final AtomicLong servedBytes = new AtomicLong();
  private volatile boolean closed;

  public TaskOutputStore(WorkerId self, PartitioningExecutor executor, LinkPressure pressure) {
    this.self = self;
    this.executor = executor;
    this.pressure = pressure;
  }

  public UnreportedSpills spills() {
    return spills;
  }

  /**
   * Takes ownership of a complete output. If the same task was sent twice, the first run's output
   * is kept.
   */
  public void add(int task, TaskOutputBuffer output) {
    if (outputs.putIfAbsent(task, output) != null) {
      output.close();
      throw new StowageException(SqlState.QUERY_CANCELED, "task " + task + " has run already");
    }
    if (closed) {
      release(task);
      throw BlockFile.released();
    }
  }

  public TaskOutputBuffer output(int task) {
    TaskOutputBuffer output = outputs.get(task);
    if (output == null) {
      throw TaskFaultException.lost(self, "no longer has the output of task " + task, null);
    }
    if (output.isClosed()) {
      throw TaskFaultException.dropped(self, task);
    }
    return output;
  }

  /** Describes the requested shuffle partitions, after partitioning their outputs in parallel. */
  public CompletableFuture<List<ShufflePartitionData>> open(OpenShuffleRequest request) {
    Map<Integer, CompletableFuture<PartitionedTaskOutput>> partitioned = new HashMap<>();
    for (ShufflePartitionId shufflePartition : request.partitions()) {
      var _ =
          partitioned.computeIfAbsent(
              shufflePartition.task(), task -> partitioned(task, request.readSpec()));
    }
    return FutureCombinators.allOf(partitioned.values())
        .thenApplyAsync(
            _ -> inTurn(() -> portions(request, partitioned)), encoderFor(partitioned.values()));
  }

  /** Many readers wait for one partitioning, and its thread must not encode for them all. */
  private static Executor encoderFor(Collection<? extends Future<?>> awaited) {
    return awaited.stream().allMatch(Future::isDone) ? Runnable::run : Thread::startVirtualThread;
  }

  private List<ShufflePartitionData> portions(
      OpenShuffleRequest request,
      Map<Integer, CompletableFuture<PartitionedTaskOutput>> partitioned) {
    List<ShufflePartitionData> portions = new ArrayList<>();
    long room = request.byteLimit();
    for (ShufflePartitionId shufflePartition : request.partitions()) {
      PartitionedTaskOutput output =
          Objects.requireNonNull(partitioned.get(shufflePartition.task())).resultNow();
      List<ByteBuffer> first = new ArrayList<>();
      for (OutputBlock block : output.blocks(shufflePartition.partition())) {
        if (block.bytes() > room) {
          break;
        }
        first.add(encode(output, block, request.link()));
        room -= first.getLast().remaining();
      }
      ShufflePartitionData all = output.describe(shufflePartition.partition());
      portions.add(new ShufflePartitionData(all.measure(), all.sizes(), first, spills.take()));
    }
    return portions;
  }

  public CompletableFuture<List<ByteBuffer>> fetch(ShuffleBlockRange range) {
    var partitioned = partitioned(range.partition().task(), range.readSpec());
    return partitioned.thenApplyAsync(
        output -> inTurn(() -> blocksOf(output, range)), encoderFor(List.of(partitioned)));
  }

  private List<ByteBuffer> blocksOf(PartitionedTaskOutput output, ShuffleBlockRange range) {
    List<OutputBlock> blocks =
        output.blocks(range.partition().partition()).subList(range.from(), range.to());
    if (range.query().isEmpty()) {
      return blocks.stream().map(block -> encode(output, block, range.link())).toList();
    }
    blocks.forEach(block -> servedBytes.addAndGet(block.bytes()));
    return answer(range.query().get(), output, blocks, range.link());
  }

  private <T> T inTurn(Supplier<T> encoding) {
    return pressure.turns().run(servedBytes.get(), encoding);
  }

  private List<ByteBuffer> answer(
      FingerprintQuery query,
      PartitionedTaskOutput output,
      List<OutputBlock> blocks,
      LinkState reader) {
    var responder =
        new FingerprintResponder(output, query, pressure.levelFor(reader).orElse(CodingLevel.FAST));
    return pressure.coding(() -> responder.answer(blocks)).stream().map(ByteBuffer::wrap).toList();
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private ByteBuffer encode(PartitionedTaskOutput output, OutputBlock block, LinkState reader) {
    servedBytes.addAndGet(block.bytes());
    Optional<CodingLevel> level = pressure.levelFor(reader);
    if (level.filter(it -> it.includes(CodingLevel.ENTROPY)).isPresent()) {
      // Pings share this thread's carrier.
      Thread.yield();
    }
    return ByteBuffer.wrap(pressure.coding(() -> output.encode(block, level)));
  }

  /** The result is shared by all readers, so none may cancel it. */
  public CompletableFuture<PartitionedTaskOutput> partitioned(int task, ShuffleReadSpec readSpec) {
    return output(task).partitioned(readSpec, executor);
  }

  /** Gives an output to another attempt. Returns false if it is no longer here. */
  public boolean moveTo(TaskOutputStore other, int task) {
    TaskOutputBuffer output = outputs.remove(task);
    if (output == null || output.isClosed()) {
      return false;
    }
    other.add(task, output);
    return true;
  }

  /** Leaves it to {@code keeper} for how long these outputs stay. */
  public void retire(List<Integer> tasks, RetiredOutputs keeper) {
    retired.addAll(tasks);
    tasks.stream().map(outputs::get).filter(Objects::nonNull).forEach(keeper::add);
    keeper.review();
  }

  /** Whether the job may read some output here even if no fault occurs. */
  public boolean hasOutputsInUse() {
    return !retired.containsAll(outputs.keySet());
  }

  public void release(int task) {
    TaskOutputBuffer output = outputs.remove(task);
    if (output != null) {
      output.close();
    }
  }

  @Override
  public void close() {
    closed = true;
    outputs.keySet().forEach(this::release);
  }
}
