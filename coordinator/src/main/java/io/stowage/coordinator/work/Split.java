package io.stowage.coordinator.work;

import io.stowage.catalog.job.Change;
import io.stowage.catalog.job.Intent;
import io.stowage.coordinator.run.Product;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Point;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Query;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Write;
import io.stowage.model.table.Assumption;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.optimizer.Settings;
import io.stowage.sql.statement.Statement;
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
record Split(Snapshot snapshot, Settings settings, Table table, int partition) {
  Work work() {
    Spread spread = table.layout().spread();
    if (spread instanceof Spread.Replicated) {
      throw cannot(
          "a replicated table has one partition, whole on every worker; SET another layout instead");
    }
    if (partition >= spread.partitions()) {
      throw cannot("its partitions are numbered 0 to " + (spread.partitions() - 1));
    }
    snapshot.requireTwoMachines(table.name());
    Assumption layout = new Assumption(table.name(), table.layoutVersion(), OptionalLong.empty());
    return new Work(
        new Intent(List.of(layout), Optional.of(table.name())),
        site ->
            Harvest.of(
                spread instanceof Spread.Partitioned routed ? cut(routed, site) : halve(site)));
  }

  private Change cut(Spread.Partitioned spread, Site site) throws InterruptedException {
    Scheme scheme = spread.scheme();
    if (scheme.isOpen() && scheme.routing() instanceof Routing.Range range) {
      Scheme wider = Scheme.open(range, scheme.partitions() + 1);
      return rewrite(
          site, new Spread.Partitioned(wider, spread.keys(), wider), List.of(), List.of());
    }
    Interval interval = scheme.interval(partition);
    List<DataFile> own =
        filesWhere(site, file -> interval.contains(file.interval(), scheme.routing()));
    Point bound =
        switch (scheme.routing()) {
          case Routing.Hash _ -> middle(interval);
          case Routing.Range range ->
              median(own, spread.keys(), range, site)
                  .or(() -> SpareBound.within(interval, range))
                  .orElseThrow(
                      () ->
                          cannot(
                              "it has no room for another bound; SET a layout with BOUNDS instead"));
        };
    Scheme finer = scheme.cutAt(List.of(bound));
    Spread next = new Spread.Partitioned(finer, spread.keys(), spread.slices());
    List<DataFile> across =
        own.stream().filter(file -> finer.partitionsOf(file.interval()).count() > 1).toList();
    return rewrite(site, next, across, write(across, next, site));
  }

  /** A table that is one sorted partition becomes two ranges, and so is still read in order. */
  private Change halve(Site site) throws InterruptedException {
    List<SortField> order = table.layout().order();
    if (order.isEmpty() || table.layout().spread().partitions() > 1) {
      return deal(site);
    }
    List<Integer> keys = order.stream().map(SortField::field).toList();
    var range =
        new Routing.Range(
            keys.stream().map(key -> table.fields().get(key).type()).toList(),
            order.stream().map(SortField::direction).toList());
    List<DataFile> all = site.input(table.name()).files();
    Optional<Point> bound = median(all, keys, range, site);
    if (bound.isEmpty()) {
      return deal(site);
    }
    Scheme halves = Scheme.of(range, List.of(bound.get()));
    Spread next = new Spread.Partitioned(halves, keys, halves);
    return rewrite(site, next, all, write(all, next, site));
  }

  /** The second half becomes the last partition, since the other files keep their numbers. */
  private Change deal(Site site) throws InterruptedException {
    int last = table.layout().spread().partitions();
    List<DataFile> own = filesWhere(site, file -> file.partition() == partition);
    List<DataFile> halves =
        write(own, new Spread.Unpartitioned(2), site).stream()
            .map(file -> file.inPartition(file.partition() == 0 ? partition : last))
            .toList();
    return rewrite(site, new Spread.Unpartitioned(last + 1), own, halves);
  }

  private Point middle(Interval interval) {
    BigInteger from = BigInteger.valueOf(interval.from().map(Point::hash).orElse(Long.MIN_VALUE));
    BigInteger to =
        interval
            .to()
            .map(end -> BigInteger.valueOf(end.hash()))
            .orElse(BigInteger.ONE.shiftLeft(Long.SIZE - 1));
    BigInteger middle = from.add(to).shiftRight(1);
    if (middle.equals(from)) {
      throw cannot("it is a single hash value");
    }
    return Point.ofHash(middle.longValueExact());
  }

  /** The key that has nearest to half of the rows before it, and at least one. */
  private Optional<Point> median(
      List<DataFile> files, List<Integer> keys, Routing.Range range, Site site)
      throws InterruptedException {
    Manifest part = part(files);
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
                    keys.size(), k -> quoted(table.fields().get(keys.get(k)).name()) + " AS k" + k),
                quoted(table.name()),
                part.table().statistics().rows());
    Query query = snapshot.binder().bind((Statement.Planned) StatementParser.parseOne(text));
    return site.ask(plan(query, part, site), part).stream().findFirst().map(Point::new);
  }

  private List<DataFile> write(List<DataFile> files, Spread spread, Site site)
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
    Query query =
        Query.of(
            LogicalPlan.of(
                new Write(
                    table.name(),
                    fields,
                    columns,
                    Optional.of(spread),
                    table.layout().order(),
                    List.of()),
                LogicalPlan.of(new Scan(table.name(), columns, positions, Literal.TRUE))));
    Manifest part = part(files);
    return ((Product.Files) site.run(plan(query, part, site), part, 0).product())
        .contents()
        .files();
  }

  private Plan plan(Query query, Manifest part, Site site) {
    return site.tally()
        .planning(() -> snapshot.with(part.table()).plan(query, settings.distrustingContents()));
  }

  /**
   * A manifest of the table with only these files. An unpartitioned table is reduced to one
   * partition. It claims no bytes for its fields, because the shuffle budget would take those as
   * proven.
   */
  private Manifest part(List<DataFile> files) {
    long rows = files.stream().mapToLong(DataFile::rows).sum();
    var statistics =
        new TableStatistics(
            rows, rows, files.size(), TableStatistics.empty(table.fields().size()).fields());
    Layout layout =
        table.layout().spread() instanceof Spread.Unpartitioned
            ? new Layout(new Spread.Unpartitioned(1), table.layout().order())
            : table.layout();
    return new Manifest(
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

  private Change rewrite(
      Site site, Spread spread, List<DataFile> replaced, List<DataFile> written) {
    Set<DataFile> gone = Set.copyOf(replaced);
    List<FileId> kept =
        filesWhere(site, file -> !gone.contains(file)).stream().map(DataFile::id).toList();
    return new Change.Rewrite(
        table.layoutVersion(),
        site.input(table.name()).table().dataVersion(),
        new Layout(spread, table.layout().order()),
        kept,
        written);
  }

  private List<DataFile> filesWhere(Site site, Predicate<DataFile> wanted) {
    return site.input(table.name()).files().stream().filter(wanted).toList();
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

  private static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
