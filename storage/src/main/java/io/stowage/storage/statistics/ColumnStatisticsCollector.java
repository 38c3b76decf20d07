package io.stowage.storage.statistics;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.layout.Routing;
import io.stowage.model.stage.DistinctSketch;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.stage.WrittenFieldStatistics;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.storage.format.MinMaxStatistics;
import java.util.List;
import java.util.stream.IntStream;

/** Collects one field's statistics over all the files that a task writes. */
public final class ColumnStatisticsCollector {
  /**
   * Fields beyond this number get no sample and report no sketch. For each, every task would hold
   * 20 KB and send 1 KB.
   */
  private static final int DETAILED_FIELDS = 128;

  private final DataType type;
  private final DistinctSketchBuilder distinct = new DistinctSketchBuilder();
  private final HeavyHitterSampler sample;
  private final boolean detailed;
  private MinMaxStatistics all = MinMaxStatistics.EMPTY;
  private long bytes;
  private boolean tied;

  /** The collectors of a table's fields. */
  public static List<ColumnStatisticsCollector> of(List<DataType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(field -> new ColumnStatisticsCollector(types.get(field), field < DETAILED_FIELDS))
        .toList();
  }

  private ColumnStatisticsCollector(DataType type, boolean detailed) {
    this.detailed = detailed;
    this.type = type;
    this.sample = new HeavyHitterSampler(type);
  }

  /**
   * Takes a page's values without NULLs, their bounds, and their {@linkplain Vector#weight weight}.
   */
  public void page(Vector present, MinMaxStatistics bounds, long weight) {
    all = all.plus(bounds);
    bytes += weight;
    if (detailed) {
      sample.add(present);
    }
  }

  /** Takes values that may not have been seen. Each distinct value must come at least once. */
  public void candidates(Vector values, VectorArena scratch) {
    if (!distinct.seemsToHave(values, this::asCounted, scratch)) {
      distinct.add(asCounted(values), scratch);
    }
  }

  /** Sketches are merged with stored ones, in which a declared scale's values count unscaled. */
  private Vector asCounted(Vector values) {
    if (!(values instanceof NumericVector numbers)) {
      return values;
    }
    return numbers.isNarrow() && !type.equals(NumericType.PLAIN) && numbers.scale() == type.scale()
        ? numbers.unscaled()
        : new LongVector(
            RowHashes.words(values, Routing.keyTypeWithScale(type)), null, values.size());
  }

  /**
   * Records that two rows were equal up to this sort field: see {@link
   * WrittenFieldStatistics#tied}.
   */
  public void tied() {
    tied = true;
  }

  public WrittenFieldStatistics summary() {
    DistinctSketch sketch = distinct.sketch();
    long estimate = Math.min(sketch.estimate(), all.values());
    return new WrittenFieldStatistics(
        new FieldStatistics(
            all.nulls(), bytes, estimate, all.min(), all.max(), sample.heavy(all.values())),
        detailed ? sketch.ranks() : ImmutableBytes.adopt(new byte[0]),
        tied);
  }
}
