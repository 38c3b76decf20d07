package io.stowage.worker.output;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.Scheme;
import io.stowage.model.type.DataSize;
import io.stowage.protocol.link.ShuffleReadSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * How packed rows are divided: into the partitions of a route, and each of those into equal
 * intervals of hashes. Buckets nest as partitions do. For example, 16 partitions of 64 buckets also
 * serve a reader that wants 4 partitions, or 256.
 *
 * @param route its keys are {@linkplain #byPosition named by position}
 * @param perPartition a power of two, which is one unless the cuts are evenly spaced hashes
 */
public record RowBuckets(ShuffleReadSpec.Route route, int perPartition) {
  /** A hash table for so many rows stays in the processor's cache. */
  private static final int ROWS_PER_BUCKET = 8192;

  /** Estimates are often too low, and so many buckets cost nothing. */
  private static final int FEWEST_BUCKETS = 128;

  private static final int MOST_BUCKETS = 4096;

  /** Large receivers are cut into splits of at least twice as many rows. */
  private static final int ROWS_PER_SPLIT = 1 << 20;

  /** The rows to choose buckets for: more than there are, if memory will call for finer splits. */
  public static long rowsToPlanFor(DataSize estimate, long splitBytes) {
    return Math.max(
        estimate.rows(),
        Math.min(estimate.bytes() / splitBytes, MOST_BUCKETS) * 2 * ROWS_PER_SPLIT);
  }

  /**
   * Chooses the buckets for a route and about so many rows of all senders together. A reader that
   * does not group them gets only as many as it may have splits, which keeps the order that makes
   * rows compress.
   */
  static RowBuckets of(ShuffleReadSpec.Route route, long rows, boolean grouped) {
    if (!route.cuts().isEvenHash() || route.nullKeyPartition().isPresent()) {
      return new RowBuckets(route, 1);
    }
    int wanted =
        grouped
            ? Math.clamp(rows / ROWS_PER_BUCKET, FEWEST_BUCKETS, MOST_BUCKETS)
            : Math.clamp(rows / ROWS_PER_SPLIT, 1, MOST_BUCKETS);
    return new RowBuckets(
        route, Integer.highestOneBit(2 * Math.ceilDiv(wanted, route.cuts().partitions()) - 1));
  }

  /** The same route, in which each key's id is its position among these columns. */
  public static ShuffleReadSpec.Route byPosition(
      ShuffleReadSpec.Route route, List<Column> columns) {
    return renumbered(route, key -> ColumnPositions.position(key, columns));
  }

  static ShuffleReadSpec.Route renumbered(ShuffleReadSpec.Route route, ToIntFunction<Column> id) {
    List<ColumnOrLiteral> keys =
        route.keys().stream()
            .map(
                key ->
                    key instanceof Column column
                        ? new Column(id.applyAsInt(column), "key", column.type())
                        : key)
            .toList();
    return new ShuffleReadSpec.Route(route.cuts(), keys, route.nullKeyPartition());
  }

  /** The scheme with one partition for each bucket. */
  public Scheme scheme() {
    Scheme cuts = route.cuts();
    return perPartition == 1
        ? cuts
        : Scheme.of(cuts.routing(), Scheme.evenHashBounds(cuts.partitions() * perPartition));
  }

  RowBuckets withCuts(Scheme cuts) {
    return new RowBuckets(
        new ShuffleReadSpec.Route(cuts, route.keys(), route.nullKeyPartition()), 1);
  }

  Batch keysOf(Batch batch) {
    return Batch.of(
        batch.rows(),
        route.keys().stream()
            .map(
                key ->
                    key instanceof Column column
                        ? batch.column(column.id())
                        : ColumnPositions.vector(key, List.of(), batch))
            .toList());
  }

  /**
   * Consecutive buckets that have the same fate.
   *
   * @param partition empty if their rows belong to several partitions
   */
  record Span(int from, int to, OptionalInt partition) {
    static final Span WHOLE = new Span(0, Integer.MAX_VALUE, OptionalInt.of(0));
    static final Span MIXED = new Span(0, Integer.MAX_VALUE, OptionalInt.empty());
  }

  /** Assigns all buckets, in order, to the partitions of a reader's route. */
  List<Span> spansFor(ShuffleReadSpec.Route wanted) {
    if (wanted.equals(route)) {
      return IntStream.range(0, route.cuts().partitions())
          .mapToObj(p -> new Span(p * perPartition, (p + 1) * perPartition, OptionalInt.of(p)))
          .toList();
    }
    if (!wanted.keys().equals(route.keys())
        || !wanted.cuts().routing().equals(route.cuts().routing())
        || wanted.nullKeyPartition().isPresent()
        || route.nullKeyPartition().isPresent()) {
      return List.of(Span.MIXED);
    }
    Scheme buckets = scheme();
    List<Span> spans = new ArrayList<>();
    for (int bucket = 0; bucket < buckets.partitions(); bucket++) {
      int[] reached = wanted.cuts().partitionsOf(buckets.interval(bucket)).limit(2).toArray();
      OptionalInt partition =
          reached.length == 1 ? OptionalInt.of(reached[0]) : OptionalInt.empty();
      boolean continues = !spans.isEmpty() && spans.getLast().partition().equals(partition);
      spans.add(new Span(continues ? spans.removeLast().from() : bucket, bucket + 1, partition));
    }
    return spans;
  }
}
