package io.stowage.bench.planning;

import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.optimizer.advice.LayoutProposal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A catalog without data: tables {@code t0}, {@code t1}, ... of very different sizes and layouts,
 * all with the integer keys {@code k0} to {@code k5} and a number {@code v}.
 */
final class PlanningBenchmarkCatalog {
  static final int TABLES = 80;
  static final int KEYS = 6;
  static final ClusterShape CLUSTER = ClusterShape.even(600, 600, 4L << 30);

  private static final List<Field> FIELDS =
      Stream.concat(
              IntStream.range(0, KEYS).mapToObj(i -> new Field("k" + i, DataType.BIGINT)),
              Stream.of(new Field("v", DataType.DOUBLE)))
          .toList();

  private PlanningBenchmarkCatalog() {}

  static TableLookup tables(Random random, int secondLayouts) {
    return TableLookup.of(
        IntStream.range(0, TABLES)
            .mapToObj(i -> withSecondLayouts(table("t" + i, random), secondLayouts))
            .toList());
  }

  /**
   * Adds layouts of all columns, each by another key, which gives the search the most to try. Every
   * other one lags by 1% of the rows. It draws no random numbers, so the jobs stay the same.
   */
  private static Table withSecondLayouts(Table table, int count) {
    List<Integer> fields = IntStream.range(0, FIELDS.size()).boxed().toList();
    int first = Math.floorMod(table.name().hashCode(), KEYS);
    List<SecondLayout> layouts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int key = (first + i) % KEYS;
      SecondLayout built =
          new LayoutProposal(
                  table.name(),
                  fields,
                  List.of(key),
                  List.of(new SortField(key, SortDirection.ASC)))
              .asIfBuilt(TableLookup.of(List.of(table)), CLUSTER, "layout" + i);
      boolean lags = key % 2 == 1;
      layouts.add(
          new SecondLayout(
              built.name(),
              fields,
              built.layout(),
              built.version(),
              built.statistics(),
              built.omittedKeys(),
              lags ? table.statistics().rows() / 100 : 0,
              lags ? CLUSTER.slices() : 0,
              true));
    }
    return table.withSecondLayouts(layouts);
  }

  private static Table table(String name, Random random) {
    long rows = (long) Math.pow(10, random.nextDouble(3, 10.5));
    List<Integer> keys =
        random.ints(0, KEYS).distinct().limit(random.nextInt(4) == 0 ? 2 : 1).boxed().toList();
    TablePartitioning partitioning =
        rows < 100_000 && random.nextBoolean()
            ? new TablePartitioning.Replicated()
            : spread(keys, random);
    List<SortField> order =
        Stream.concat(keys.stream(), Stream.of(random.nextInt(KEYS)))
            .distinct()
            .limit(random.nextInt(4))
            .map(key -> new SortField(key, SortDirection.ASC))
            .toList();
    boolean unique = random.nextInt(3) == 0;
    List<FieldStatistics> fields =
        IntStream.range(0, FIELDS.size())
            .mapToObj(
                field ->
                    unique && keys.contains(field)
                        ? rows
                        : (long) Math.pow((double) rows, random.nextDouble(0.6, 1)))
            .map(
                distinct ->
                    new FieldStatistics(0, 8 * rows, distinct, Value.NULL, Value.NULL, List.of()))
            .toList();
    int files =
        partitioning instanceof TablePartitioning.Partitioned partitioned
            ? partitioned.cuts().partitions()
            : partitioning.partitions();
    return new Table(
        name,
        FIELDS,
        new Layout(partitioning, order),
        1,
        1,
        unique ? List.of(keys) : List.of(),
        new TableStatistics(rows, rows / files, files, fields));
  }

  private static TablePartitioning spread(List<Integer> keys, Random random) {
    List<DataType> types = Collections.nCopies(keys.size(), DataType.BIGINT);
    int partitions = List.of(150, 256, 600, 1200).get(random.nextInt(4));
    return switch (random.nextInt(8)) {
      case 0 -> new TablePartitioning.Unpartitioned(partitions);
      case 1, 2 -> {
        List<RoutingPoint> bounds =
            IntStream.range(1, partitions)
                .mapToObj(i -> RoutingPoint.of(new Value.Whole(1_200_000L * i / partitions)))
                .toList();
        Scheme ranges =
            Scheme.of(
                new Routing.Range(types, Collections.nCopies(keys.size(), SortDirection.ASC)),
                bounds);
        yield new TablePartitioning.Partitioned(ranges, keys, ranges);
      }
      default ->
          new TablePartitioning.Partitioned(
              Scheme.hash(types, partitions), keys, CLUSTER.slicesFor(types));
    };
  }
}
