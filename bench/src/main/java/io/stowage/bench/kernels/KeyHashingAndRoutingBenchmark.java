package io.stowage.bench.kernels;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.compare.SortOrderVerifier;
import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.route.PartitionRouter;
import io.stowage.columns.route.RowsByPartition;
import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.stream.LongStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;

/**
 * Hashing, routing and order checks of keys, as exchanges, writers and streaming operators do them.
 */
@State(Scope.Thread)
@OperationsPerInvocation(LineItemSampleBatches.ROWS)
public class KeyHashingAndRoutingBenchmark {
  private static final int PARTITIONS = 600;
  private static final List<DataType> KEY = List.of(DataType.BIGINT);

  private final LineItemSampleBatches items = new LineItemSampleBatches();
  private final EqualKeyRuns runs = new EqualKeyRuns();
  private final PartitionRouter byHash = PartitionRouter.of(Scheme.hash(KEY, PARTITIONS));
  private final PartitionRouter byRange =
      PartitionRouter.of(
          Scheme.of(
              new Routing.Range(KEY, List.of(SortDirection.ASC)),
              LongStream.range(1, PARTITIONS)
                  .mapToObj(p -> RoutingPoint.of(new Value.Whole(333 * p)))
                  .toList()));

  @Benchmark
  public long[] hashBigint() {
    return RowHashes.of(next(LineItemSampleBatches.PART));
  }

  @Benchmark
  public long[] hashDictionaryText() {
    return RowHashes.of(next(LineItemSampleBatches.MODE));
  }

  @Benchmark
  public long[] hashFlatText() {
    return RowHashes.of(next(LineItemSampleBatches.COMMENT));
  }

  @Benchmark
  public RowsByPartition splitByHash() {
    return RowsByPartition.of(byHash.partitions(next(LineItemSampleBatches.PART)), PARTITIONS);
  }

  @Benchmark
  public RowsByPartition splitByRange() {
    return RowsByPartition.of(byRange.partitions(next(LineItemSampleBatches.PART)), PARTITIONS);
  }

  @Benchmark
  public int findRuns() {
    runs.find(next(LineItemSampleBatches.ORDER));
    return runs.count();
  }

  @Benchmark
  public boolean checkOrder() {
    return new SortOrderVerifier(List.of(SortDirection.ASC))
        .accepts(next(LineItemSampleBatches.ORDER));
  }

  private Batch next(Column key) {
    return items.next().project(key.id());
  }
}
