package io.stowage.worker.output;

import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.OpenShuffleRequest;
import io.stowage.protocol.link.ShuffleBlockRange;
import io.stowage.protocol.link.ShufflePartitionData;
import io.stowage.protocol.link.ShufflePartitionId;
import io.stowage.protocol.link.ShuffleReadSpec;
import io.stowage.protocol.link.TaskFaultException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps the task outputs that one attempt has on this worker, and serves the requests of the tasks
 * that read them.
 */
public final class TaskOutputStore implements CloseableResource {
  private final WorkerId self;
  private final PartitioningExecutor executor;
  private final Map<Integer, TaskOutputBuffer> outputs = new ConcurrentHashMap<>();
  private volatile boolean closed;

  public TaskOutputStore(WorkerId self, PartitioningExecutor executor) {
    this.self = self;
    this.executor = executor;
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
      throw SpillableBlockStore.released();
    }
  }

  public TaskOutputBuffer output(int task) {
    TaskOutputBuffer output = outputs.get(task);
    if (output == null) {
      throw TaskFaultException.lost(self, "no longer has the output of task " + task, null);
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
        .thenApply(_ -> portions(request, partitioned));
  }

  private static List<ShufflePartitionData> portions(
      OpenShuffleRequest request,
      Map<Integer, CompletableFuture<PartitionedTaskOutput>> partitioned) {
    List<ShufflePartitionData> portions = new ArrayList<>();
    long room = request.byteLimit();
    for (ShufflePartitionId shufflePartition : request.partitions()) {
      PartitionedTaskOutput output =
          Objects.requireNonNull(partitioned.get(shufflePartition.task())).resultNow();
      ShufflePartitionData partitionData = output.portion(shufflePartition.partition(), room);
      room -= partitionData.blocks().stream().mapToLong(ByteBuffer::remaining).sum();
      portions.add(partitionData);
    }
    return portions;
  }

  public CompletableFuture<List<ByteBuffer>> fetch(ShuffleBlockRange range) {
    return partitioned(range.partition().task(), range.readSpec())
        .thenApply(
            output -> output.blocks(range.partition().partition(), range.from(), range.to()));
  }

  /** The result is shared by all readers, so none may cancel it. */
  public CompletableFuture<PartitionedTaskOutput> partitioned(int task, ShuffleReadSpec readSpec) {
    return output(task).partitioned(readSpec, executor);
  }

  /** Gives an output to another attempt. Returns false if it is no longer here. */
  public boolean moveTo(TaskOutputStore other, int task) {
    TaskOutputBuffer output = outputs.remove(task);
    if (output != null) {
      other.add(task, output);
    }
    return output != null;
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
