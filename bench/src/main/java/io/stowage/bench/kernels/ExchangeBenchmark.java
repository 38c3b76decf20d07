package io.stowage.bench.kernels;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.stage.PlannedExchange;
import io.stowage.model.type.DataType;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.link.ShuffleReadSpec;
import io.stowage.worker.output.BlockRows;
import io.stowage.worker.output.PartitionedTaskOutput;
import io.stowage.worker.output.ShuffleBlockCodec;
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
import org.openjdk.jmh.annotations.Param;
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
  private final ShuffleBlockCodec codec = new ShuffleBlockCodec(LineItemSampleBatches.TYPES);
  private final RowUnpacker unpacker = new RowUnpacker(LineItemSampleBatches.TYPES);

  @Param({"16", "600"})
  public int partitions;

  /** Whether the sender knew the exchange, so that it need not route its rows afterwards. */
  @Param({"true", "false"})
  public boolean planned;

  @Param({"true", "false"})
  public boolean freeLink;

  @Benchmark
  public void hold() {
    held(planned).close();
  }

  @Benchmark
  public long send() {
    return deliver(block -> block.length);
  }

  @Benchmark
  public long receive() {
    VectorArena arena = VectorArena.reusing();
    return deliver(
        block -> {
          arena.recycle();
          try (BlockRows rows = codec.decode(block)) {
            return rows.toBatch(unpacker, arena).rows();
          }
        });
  }

  @Benchmark
  public long readAsText() {
    try (TaskOutputBuffer piece = held(false)) {
      long bytes = 0;
      for (int page = 0; page < piece.pages(); page++) {
        bytes +=
            ResultRowFormatter.page(piece, page, ResultRowFormat.VALUES).rows().values().size();
      }
      return bytes;
    }
  }

  private TaskOutputBuffer held(boolean forExchange) {
    var movement = new ExchangeKind.Repartition(route().cuts(), route().keys());
    TaskOutputBuffer piece =
        forExchange
            ? TaskOutputBuffer.forExchange(
                LineItemSampleBatches.COLUMNS,
                new PlannedExchange(movement, false),
                0,
                space,
                () -> {})
            : new TaskOutputBuffer(LineItemSampleBatches.TYPES, space, () -> {});
    items.batches.forEach(piece::append);
    piece.finish();
    return piece;
  }

  private long deliver(ToLongFunction<byte[]> reader) {
    var readSpec =
        new ShuffleReadSpec(
            MaterializedScan.whole(0, LineItemSampleBatches.COLUMNS), Optional.of(route()));
    Optional<CodingLevel> level = freeLink ? Optional.empty() : Optional.of(CodingLevel.STANDARD);
    try (TaskOutputBuffer piece = held(planned)) {
      PartitionedTaskOutput arranged =
          piece
              .partitioned(
                  readSpec, work -> CompletableFuture.completedFuture(work.apply(() -> {})))
              .join();
      return IntStream.range(0, partitions)
          .mapToObj(arranged::blocks)
          .flatMap(List::stream)
          .mapToLong(block -> reader.applyAsLong(arranged.encode(block, level)))
          .sum();
    }
  }

  private ShuffleReadSpec.Route route() {
    return new ShuffleReadSpec.Route(
        Scheme.hash(List.of(DataType.BIGINT), partitions),
        List.of(LineItemSampleBatches.PART),
        OptionalInt.empty());
  }
}
