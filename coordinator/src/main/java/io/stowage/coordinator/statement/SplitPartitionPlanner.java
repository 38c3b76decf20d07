package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.optimizer.OptimizerSettings;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Plans and runs ALTER TABLE ... SPLIT PARTITION. Only the files that span the new bound are
 * rewritten. The slices stay as they are, so the table remains co-located with the same tables as
 * before.
 */
record SplitPartitionPlanner(
    PlanningSnapshot snapshot, OptimizerSettings settings, Table table, int partition) {
  /**
   * The writes of the new partitions share so many task ids. None starts at 0, so none adopts tasks
   * of another.
   */
  private static final int TASK_IDS = 1 << 23;

  PlannedStatement planStatement() {
    TablePartitioning partitioning = table.layout().partitioning();
    if (partitioning instanceof TablePartitioning.Replicated) {
      throw cannot(
          "a replicated table has one partition, whole on every worker; SET another layout instead");
    }
    if (partition >= partitioning.partitions()) {
      throw cannot("its partitions are numbered 0 to " + (partitioning.partitions() - 1));
    }
    snapshot.requireTwoMachines(table.name());
    TableVersionAssumption layout =
        new TableVersionAssumption(table.name(), table.layoutVersion(), OptionalLong.empty());
    return new PlannedStatement(
        new JobReadWriteSet(List.of(layout), Optional.of(table.name())),
        context -> {
          PartitionRewriter rewriter = new PartitionRewriter(snapshot, settings, table, context);
          return AttemptResult.of(
              partitioning instanceof TablePartitioning.Partitioned routed
                  ? cut(routed, rewriter)
                  : halve(rewriter));
        });
  }

  private TableChange cut(TablePartitioning.Partitioned spread, PartitionRewriter rewriter)
      throws InterruptedException {
    Scheme scheme = spread.scheme();
    if (scheme.isOpen() && scheme.routing() instanceof Routing.Range range) {
      Scheme wider = Scheme.open(range, scheme.partitions() + 1).in(scheme.group());
      return rewriter.rewrite(
          new TablePartitioning.Partitioned(wider, spread.keys(), wider), List.of(), List.of());
    }
    RoutingInterval interval = scheme.interval(partition);
    List<DataFile> own =
        rewriter.filesWhere(file -> interval.contains(file.interval(), scheme.routing()));
    RoutingPoint bound =
        switch (scheme.routing()) {
          case Routing.Hash _ -> middle(interval);
          case Routing.Range range ->
              median(own, spread.keys(), range, rewriter)
                  .or(() -> FallbackSplitPointChooser.within(interval, range))
                  .orElseThrow(
                      () ->
                          cannot(
                              "it has no room for another bound; SET a layout with BOUNDS instead"));
        };
    Scheme finer = scheme.cutAt(List.of(bound));
    TablePartitioning next =
        new TablePartitioning.Partitioned(finer, spread.keys(), spread.slices());
    List<DataFile> across =
        own.stream().filter(file -> finer.partitionsOf(file.interval()).count() > 1).toList();
    return rewriter.rewrite(next, across, rewriter.write(across, next));
  }

  /** A table of one sorted partition becomes ranges of its sort keys. */
  private TableChange halve(PartitionRewriter rewriter) throws InterruptedException {
    List<SortField> order = table.layout().order();
    if (order.isEmpty() || table.layout().partitioning().partitions() > 1) {
      return splitUnpartitioned(rewriter);
    }
    List<Integer> keys = order.stream().map(SortField::field).toList();
    var range =
        new Routing.Range(
            keys.stream().map(key -> table.fields().get(key).type()).toList(),
            order.stream().map(SortField::direction).toList());
    List<DataFile> all = rewriter.filesWhere(_ -> true);
    List<RoutingPoint> bounds = median(all, keys, range, rewriter).stream().toList();
    if (bounds.isEmpty()) {
      return splitUnpartitioned(rewriter);
    }
    Scheme ranges = Scheme.through(range, bounds.stream());
    TablePartitioning next = new TablePartitioning.Partitioned(ranges, keys, ranges);
    return rewriter.rewrite(next, all, rewriter.write(all, next));
  }

  /**
   * The table may have an order on columns that it lacks, so the second half must follow the first.
   * A file keeps its partition's number, and so the later partitions are written again too.
   */
  private TableChange splitUnpartitioned(PartitionRewriter rewriter) throws InterruptedException {
    List<DataFile> replaced = rewriter.filesWhere(file -> file.partition() >= partition);
    List<DataFile> written = new ArrayList<>();
    int partitions = table.layout().partitioning().partitions() + 1;
    for (var old :
        new TreeMap<>(replaced.stream().collect(Collectors.groupingBy(DataFile::partition)))
            .entrySet()) {
      int pieces = old.getKey() == partition ? 2 : 1;
      long rows = old.getValue().stream().mapToLong(DataFile::storedRows).sum();
      for (int piece = 0; piece < pieces; piece++) {
        int number = old.getKey() == partition ? partition + piece : old.getKey() + 1;
        rewriter
            .writeStretch(
                old.getValue(),
                rows * piece / pieces,
                rows * (piece + 1) / pieces,
                1 + number * (TASK_IDS / partitions))
            .forEach(file -> written.add(file.inPartition(number)));
      }
    }
    return rewriter.rewrite(new TablePartitioning.Unpartitioned(partitions), replaced, written);
  }

  private RoutingPoint middle(RoutingInterval interval) {
    BigInteger from =
        BigInteger.valueOf(interval.from().map(RoutingPoint::hash).orElse(Long.MIN_VALUE));
    BigInteger to =
        interval
            .to()
            .map(end -> BigInteger.valueOf(end.hash()))
            .orElse(BigInteger.ONE.shiftLeft(Long.SIZE - 1));
    BigInteger middle = from.add(to).shiftRight(1);
    if (middle.equals(from)) {
      throw cannot("it is a single hash value");
    }
    return RoutingPoint.ofHash(middle.longValueExact());
  }

  /** The bound that has nearest to half of the rows before it, and at least one. */
  private static Optional<RoutingPoint> median(
      List<DataFile> files, List<Integer> keys, Routing.Range range, PartitionRewriter rewriter)
      throws InterruptedException {
    long rows = files.stream().mapToLong(DataFile::rows).sum();
    return rewriter
        .boundsWhere(
            files,
            keys,
            range,
            "ahead > 0 ORDER BY abs(2 * ahead - %d), ahead LIMIT 1".formatted(rows))
        .stream()
        .findFirst();
  }

  private StowageException cannot(String reason) {
    return new StowageException(
        SqlState.INVALID_PARAMETER_VALUE,
        "partition %d of table \"%s\" cannot be split: %s"
            .formatted(partition, table.name(), reason));
  }
}
