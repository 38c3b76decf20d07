package io.stowage.bench.kernels;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.type.DataType;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.link.ShuffleReadSpec;
import io.stowage.worker.output.PartitionedTaskOutput;
import io.stowage.worker.output.TaskOutputBuffer;
import io.stowage.worker.output.TaskOutputMemoryBudget;
import io.stowage.worker.text.ResultRowFormatter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;

/**
 * What a task output of line items costs to buffer, partition and receive. Each step's time
 * includes the steps before it.
 */
@State(Scope.Thread)
@OperationsPerInvocation(LineItemSampleBatches.ROWS * LineItemSampleBatches.BATCHES)
public class ExchangeBenchmark {
  private final LineItemSampleBatches items = new LineItemSampleBatches();
  private final TaskOutputMemoryBudget space =
      new TaskOutputMemoryBudget(new MemoryPool(1 << 30), Path.of("unused"));
  private final BlockCodec codec = new BlockCodec(LineItemSampleBatches.TYPES);
  private final ShuffleReadSpec narrow = routed(16);
  private final ShuffleReadSpec wide = routed(600);

  @Benchmark
  public int hold() {
    try (TaskOutputBuffer piece = held()) {
      return piece.batches();
    }
  }

  @Benchmark
  public long routeTo16() {
    return deliver(narrow, block -> block.length);
  }

  @Benchmark
  public long routeTo600() {
    return deliver(wide, block -> block.length);
  }

  @Benchmark
  public long receiveFrom16() {
    return deliver(narrow, block -> codec.decode(block).rows());
  }

  @Benchmark
  public long receiveFrom600() {
    return deliver(wide, block -> codec.decode(block).rows());
  }

  @Benchmark
  public long readAsText() {
    try (TaskOutputBuffer piece = held()) {
      long bytes = 0;
      for (int page = 0; page < piece.pages(); page++) {
        bytes +=
            ResultRowFormatter.page(piece, page, ResultRowFormat.VALUES).rows().values().size();
      }
      return bytes;
    }
  }

  private TaskOutputBuffer held() {
    TaskOutputBuffer piece = new TaskOutputBuffer(LineItemSampleBatches.TYPES, space);
    items.batches.forEach(piece::append);
    return piece;
  }

  @SuppressWarnings("ByteBufferBackingArray") // A block is the whole of its array.
  private long deliver(ShuffleReadSpec readSpec, ToLongFunction<byte[]> reader) {
    try (TaskOutputBuffer piece = held()) {
      PartitionedTaskOutput arranged =
          piece
              .partitioned(
                  readSpec, work -> CompletableFuture.completedFuture(work.apply(() -> {})))
              .join();
      return IntStream.range(0, readSpec.partitions())
          .mapToObj(partition -> arranged.portion(partition, Long.MAX_VALUE))
          .flatMap(partitionData -> partitionData.blocks().stream())
          .mapToLong(block -> reader.applyAsLong(block.array()))
          .sum();
    }
  }

  private static ShuffleReadSpec routed(int partitions) {
    Scheme cuts = Scheme.hash(List.of(DataType.BIGINT), partitions);
    return new ShuffleReadSpec(
        MaterializedScan.whole(0, LineItemSampleBatches.COLUMNS),
        Optional.of(
            new ShuffleReadSpec.Route(
                cuts, List.of(LineItemSampleBatches.PART), OptionalInt.empty())));
  }
}
