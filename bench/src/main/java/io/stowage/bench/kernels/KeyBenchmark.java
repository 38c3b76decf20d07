package io.stowage.bench.kernels;

import io.stowage.columns.compare.KeyRuns;
import io.stowage.columns.compare.OrderCheck;
import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.route.Router;
import io.stowage.columns.route.Split;
import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.layout.Point;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Direction;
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
@OperationsPerInvocation(LineItems.ROWS)
public class KeyBenchmark {
  private static final int PARTITIONS = 600;
  private static final List<DataType> KEY = List.of(DataType.BIGINT);

  private final LineItems items = new LineItems();
  private final int[] starts = new int[LineItems.ROWS];
  private final Router byHash = Router.of(Scheme.hash(KEY, PARTITIONS));
  private final Router byRange =
      Router.of(
          Scheme.of(
              new Routing.Range(KEY, List.of(Direction.ASC)),
              LongStream.range(1, PARTITIONS)
                  .mapToObj(p -> Point.of(new Value.Whole(333 * p)))
                  .toList()));

  @Benchmark
  public long[] hashBigint() {
    return RowHashes.of(next(LineItems.PART));
  }

  @Benchmark
  public long[] hashDictionaryText() {
    return RowHashes.of(next(LineItems.MODE));
  }

  @Benchmark
  public long[] hashFlatText() {
    return RowHashes.of(next(LineItems.COMMENT));
  }

  @Benchmark
  public Split splitByHash() {
    return Split.of(byHash.partitions(next(LineItems.PART)), PARTITIONS);
  }

  @Benchmark
  public Split splitByRange() {
    return Split.of(byRange.partitions(next(LineItems.PART)), PARTITIONS);
  }

  @Benchmark
  public int findRuns() {
    return KeyRuns.starts(next(LineItems.ORDER), starts);
  }

  @Benchmark
  public boolean checkOrder() {
    return new OrderCheck(List.of(Direction.ASC)).accepts(next(LineItems.ORDER));
  }

  private Batch next(Column key) {
    return items.next().project(key.id());
  }
}
