package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Plans and runs ALTER TABLE ... SPLIT PARTITION. Only the files that span the new bound are
 * rewritten. The slices stay as they are, so the table remains co-located with the same tables as
 * before.
 */
record SplitPartitionPlanner(
    PlanningSnapshot snapshot, OptimizerSettings settings, Table table, int partition) {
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
        attemptContext ->
            AttemptResult.of(
                partitioning instanceof TablePartitioning.Partitioned routed
                    ? cut(routed, attemptContext)
                    : halve(attemptContext)));
  }

  private TableChange cut(TablePartitioning.Partitioned spread, AttemptContext attemptContext)
      throws InterruptedException {
    Scheme scheme = spread.scheme();
    if (scheme.isOpen() && scheme.routing() instanceof Routing.Range range) {
      Scheme wider = Scheme.open(range, scheme.partitions() + 1);
      return rewrite(
          attemptContext,
          new TablePartitioning.Partitioned(wider, spread.keys(), wider),
          List.of(),
          List.of());
    }
    RoutingInterval interval = scheme.interval(partition);
    List<DataFile> own =
        filesWhere(attemptContext, file -> interval.contains(file.interval(), scheme.routing()));
    RoutingPoint bound =
        switch (scheme.routing()) {
          case Routing.Hash _ -> middle(interval);
          case Routing.Range range ->
              median(own, spread.keys(), range, attemptContext)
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
    return rewrite(attemptContext, next, across, write(across, next, attemptContext));
  }

  /** A table that is one sorted partition becomes two ranges, and so is still read in order. */
  private TableChange halve(AttemptContext attemptContext) throws InterruptedException {
    List<SortField> order = table.layout().order();
    if (order.isEmpty() || table.layout().partitioning().partitions() > 1) {
      return splitUnpartitioned(attemptContext);
    }
    List<Integer> keys = order.stream().map(SortField::field).toList();
    var range =
        new Routing.Range(
            keys.stream().map(key -> table.fields().get(key).type()).toList(),
            order.stream().map(SortField::direction).toList());
    List<DataFile> all = attemptContext.input(table.name()).files();
    Optional<RoutingPoint> bound = median(all, keys, range, attemptContext);
    if (bound.isEmpty()) {
      return splitUnpartitioned(attemptContext);
    }
    Scheme halves = Scheme.of(range, List.of(bound.get()));
    TablePartitioning next = new TablePartitioning.Partitioned(halves, keys, halves);
    return rewrite(attemptContext, next, all, write(all, next, attemptContext));
  }

  /** The second half becomes the last partition, since the other files keep their numbers. */
  private TableChange splitUnpartitioned(AttemptContext attemptContext)
      throws InterruptedException {
    int last = table.layout().partitioning().partitions();
    List<DataFile> own = filesWhere(attemptContext, file -> file.partition() == partition);
    List<DataFile> halves =
        write(own, new TablePartitioning.Unpartitioned(2), attemptContext).stream()
            .map(file -> file.inPartition(file.partition() == 0 ? partition : last))
            .toList();
    return rewrite(attemptContext, new TablePartitioning.Unpartitioned(last + 1), own, halves);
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

  /** The key that has nearest to half of the rows before it, and at least one. */
  private Optional<RoutingPoint> median(
      List<DataFile> files, List<Integer> keys, Routing.Range range, AttemptContext attemptContext)
      throws InterruptedException {
    TableManifest part = part(files);
    String names = list(keys.size(), k -> "k" + k);
    String text =
        """
        SELECT %s FROM (SELECT %s, rank() OVER (ORDER BY %s) - 1 AS ahead FROM (SELECT %s FROM %s) AS a) AS b
        WHERE ahead > 0 ORDER BY abs(2 * ahead - %d), ahead LIMIT 1
        """
            .formatted(
                names,
                names,
                list(keys.size(), k -> "k" + k + range.directions().get(k).suffix()),
                list(
                    keys.size(),
                    k ->
                        SqlIdentifiers.quote(table.fields().get(keys.get(k)).name()) + " AS k" + k),
                SqlIdentifiers.quoteTable(table.name()),
                part.table().statistics().rows());
    LogicalQuery query =
        snapshot.binder().bind((SqlStatement.Planned) StatementParser.parseOne(text));
    return attemptContext.runSideQuery(plan(query, part, attemptContext), part).stream()
        .findFirst()
        .map(RoutingPoint::new);
  }

  private List<DataFile> write(
      List<DataFile> files, TablePartitioning partitioning, AttemptContext attemptContext)
      throws InterruptedException {
    if (files.isEmpty()) {
      return List.of();
    }
    List<Field> fields = table.fields();
    List<Integer> positions = IntStream.range(0, fields.size()).boxed().toList();
    List<Column> columns =
        positions.stream()
            .map(i -> new Column(i + 1, fields.get(i).name(), fields.get(i).type()))
            .toList();
    LogicalQuery query =
        LogicalQuery.of(
            LogicalPlan.of(
                new LogicalWrite(
                    table.name(), fields, columns, table.layout().withPartitioning(partitioning)),
                LogicalPlan.of(new Scan(table.name(), columns, positions, Literal.TRUE))));
    TableManifest part = part(files);
    return ((ExecutedPlanOutput.Files)
            attemptContext.run(plan(query, part, attemptContext), part, 0).output())
        .contents()
        .files();
  }

  private PlanWithReplanSettings plan(
      LogicalQuery query, TableManifest part, AttemptContext attemptContext) {
    return attemptContext
        .metrics()
        .planning(() -> snapshot.with(part.table()).plan(query, settings.distrustingContents()));
  }

  /**
   * A manifest of the table with only these files. An unpartitioned table is reduced to one
   * partition. It claims no bytes for its fields, because the shuffle budget would take those as
   * proven.
   */
  private TableManifest part(List<DataFile> files) {
    long rows = files.stream().mapToLong(DataFile::rows).sum();
    var statistics =
        new TableStatistics(
            rows, rows, files.size(), TableStatistics.empty(table.fields().size()).fields());
    Layout layout =
        table.layout().partitioning() instanceof TablePartitioning.Unpartitioned
            ? table.layout().withPartitioning(new TablePartitioning.Unpartitioned(1))
            : table.layout();
    return new TableManifest(
        new Table(
            table.name(),
            table.fields(),
            layout,
            table.layoutVersion(),
            table.dataVersion(),
            List.of(),
            statistics),
        files.stream().map(file -> file.inPartition(0)).toList());
  }

  private TableChange rewrite(
      AttemptContext attemptContext,
      TablePartitioning partitioning,
      List<DataFile> replaced,
      List<DataFile> written) {
    Set<DataFile> gone = Set.copyOf(replaced);
    List<FileId> kept =
        filesWhere(attemptContext, file -> !gone.contains(file)).stream()
            .map(DataFile::id)
            .toList();
    return new TableChange.Rewrite(
        table.layoutVersion(),
        attemptContext.input(table.name()).table().dataVersion(),
        table.layout().withPartitioning(partitioning),
        kept,
        written);
  }

  private List<DataFile> filesWhere(AttemptContext attemptContext, Predicate<DataFile> wanted) {
    return attemptContext.input(table.name()).files().stream().filter(wanted).toList();
  }

  private StowageException cannot(String reason) {
    return new StowageException(
        SqlState.INVALID_PARAMETER_VALUE,
        "partition %d of table \"%s\" cannot be split: %s"
            .formatted(partition, table.name(), reason));
  }

  private static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(", "));
  }
}
