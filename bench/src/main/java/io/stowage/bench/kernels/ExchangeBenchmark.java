package io.stowage.bench.kernels;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.type.DataType;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.link.Arrangement;
import io.stowage.worker.held.ArrangedPiece;
import io.stowage.worker.held.HeldPiece;
import io.stowage.worker.held.HoldingSpace;
import io.stowage.worker.text.RowText;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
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
@OperationsPerInvocation(LineItems.ROWS * LineItems.BATCHES)
public class ExchangeBenchmark {
  private final LineItems items = new LineItems();
  private final HoldingSpace space = new HoldingSpace(new MemoryPool(1 << 30), Path.of("unused"));
  private final BlockCodec codec = new BlockCodec(LineItems.TYPES);
  private final Arrangement narrow = routed(16);
  private final Arrangement wide = routed(600);

  @Benchmark
  public int hold() {
    try (HeldPiece piece = held()) {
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
    try (HeldPiece piece = held()) {
      long bytes = 0;
      for (int page = 0; page < piece.pages(); page++) {
        bytes += RowText.page(piece, page, RowForm.VALUES).rows().values().size();
      }
      return bytes;
    }
  }

  private HeldPiece held() {
    HeldPiece piece = new HeldPiece(LineItems.TYPES, space);
    items.batches.forEach(piece::append);
    return piece;
  }

  @SuppressWarnings("ByteBufferBackingArray") // A block is the whole of its array.
  private long deliver(Arrangement arrangement, ToLongFunction<byte[]> reader) {
    try (HeldPiece piece = held()) {
      ArrangedPiece arranged = piece.arranged(arrangement, Runnable::run).join();
      return IntStream.range(0, arrangement.partitions())
          .mapToObj(partition -> arranged.portion(partition, Long.MAX_VALUE))
          .flatMap(portion -> portion.blocks().stream())
          .mapToLong(block -> reader.applyAsLong(block.array()))
          .sum();
    }
  }

  private static Arrangement routed(int partitions) {
    Scheme cuts = Scheme.hash(List.of(DataType.BIGINT), partitions);
    return new Arrangement(
        HeldScan.whole(0, LineItems.COLUMNS),
        Optional.of(new Arrangement.Route(cuts, List.of(LineItems.PART), OptionalInt.empty())));
  }
}
