package io.stowage.coordinator.statement;

import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RangeBoundChooser;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Filter;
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
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.check.PlanChecker;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Within one attempt, finds new bounds among some of a table's files, and rewrites just those
 * files.
 */
record PartitionRewriter(
    PlanningSnapshot snapshot,
    OptimizerSettings settings,
    Table table,
    AttemptContext attemptContext) {
  /**
   * Ranks the rows of some files by their range keys, and gives a bound between each chosen row and
   * the smaller key before it.
   *
   * @param choice what follows WHERE, in terms of {@code ahead}, the number of rows with a smaller
   *     key, and {@code previous}, which is the same for the row before
   */
  List<RoutingPoint> boundsWhere(
      List<DataFile> files, List<Integer> keys, Routing.Range range, String choice)
      throws InterruptedException {
    return neighboursWhere(files, keys, range, "ahead > previous AND " + choice).stream()
        .map(row -> RangeBoundChooser.between(range, row.keyBefore(), row.key()))
        .toList();
  }

  private record Neighbours(RoutingPoint key, RoutingPoint keyBefore) {}

  private List<Neighbours> neighboursWhere(
      List<DataFile> files, List<Integer> keys, Routing.Range range, String choice)
      throws InterruptedException {
    TableManifest part = part(files);
    String text =
        """
        WITH a AS (SELECT %1$s FROM %2$s),
          b AS (SELECT *, rank() OVER (ORDER BY %3$s) - 1 AS ahead FROM a),
          c AS (SELECT *, lag(ahead) OVER w AS previous, %6$s FROM b WINDOW w AS (ORDER BY %3$s))
        SELECT %4$s, %7$s FROM c WHERE %5$s
        """
            .formatted(
                list(keys.size(), k -> sortable(table.fields().get(keys.get(k))) + " AS k" + k),
                SqlIdentifiers.quoteTable(table.name()),
                list(keys.size(), k -> "k" + k + range.directions().get(k).suffix()),
                list(keys.size(), k -> "k" + k),
                choice,
                list(keys.size(), k -> "lag(k%1$d) OVER w AS p%1$d".formatted(k)),
                list(keys.size(), k -> "p" + k));
    LogicalQuery query =
        snapshot.binder().bind((SqlStatement.Planned) StatementParser.parseOne(text));
    return attemptContext.runSideQuery(plan(query, part), part).stream()
        .map(
            row ->
                new Neighbours(
                    new RoutingPoint(row.subList(0, keys.size())),
                    new RoutingPoint(row.subList(keys.size(), row.size()))))
        .toList();
  }

  /** SQL cannot sort json, which is routed by its text. */
  private static String sortable(Field key) {
    String name = SqlIdentifiers.quote(key.name());
    if (key.type() instanceof ArrayType(DataType element) && element.equals(DataType.JSON)) {
      return name + "::text[]";
    }
    return key.type().equals(DataType.JSON) ? name + "::text" : name;
  }

  /** Writes the rows of these files into new ones, under another partitioning. */
  List<DataFile> write(List<DataFile> files, TablePartitioning partitioning)
      throws InterruptedException {
    return write(files, partitioning, 0);
  }

  List<DataFile> write(List<DataFile> files, TablePartitioning partitioning, int firstTask)
      throws InterruptedException {
    return write(
        files,
        partitioning,
        scan -> LogicalPlan.of(table.hasOrder() ? scan.withRowIds(position()) : scan),
        firstTask);
  }

  /**
   * Writes the rows at some positions of these files as one partition, in their order. Deleted rows
   * have positions too.
   *
   * @param firstTask each write of an attempt needs task ids of its own
   */
  List<DataFile> writeStretch(List<DataFile> files, long from, long to, int firstTask)
      throws InterruptedException {
    Column position = position();
    Expr within =
        Expr.and(
            List.of(
                FunctionCall.predicate(
                    ScalarFunction.GREATER_OR_EQUAL, position, Literal.bigint(from)),
                FunctionCall.predicate(ScalarFunction.LESS, position, Literal.bigint(to))));
    return write(
        files,
        new TablePartitioning.Unpartitioned(1),
        scan -> LogicalPlan.of(new Filter(within), LogicalPlan.of(scan.withRowIds(position))),
        firstTask);
  }

  private Column position() {
    return new Column(table.fields().size() + 1, "row_id", DataType.BIGINT);
  }

  private List<DataFile> write(
      List<DataFile> files,
      TablePartitioning partitioning,
      Function<Scan, LogicalPlan> rows,
      int firstTask)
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
    var write =
        new LogicalWrite(
            table.name(), fields, columns, table.layout().withPartitioning(partitioning));
    LogicalQuery query =
        LogicalQuery.of(
            LogicalPlan.of(
                table.hasOrder() ? write.keepingOrder(position()) : write,
                rows.apply(new Scan(table.name(), columns, positions, Literal.TRUE))));
    TableManifest part = part(files);
    PlanWithReplanSettings plan = plan(query, part);
    PlanChecker.checkRewrite(plan.checked().plan(), table);
    return ((ExecutedPlanOutput.Files) attemptContext.run(plan, part, firstTask).output())
        .contents()
        .files();
  }

  private PlanWithReplanSettings plan(LogicalQuery query, TableManifest part) {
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

  /**
   * The change that gives the table this partitioning, and {@code written} in place of {@code
   * replaced}.
   */
  TableChange rewrite(
      TablePartitioning partitioning, List<DataFile> replaced, List<DataFile> written) {
    Set<DataFile> gone = Set.copyOf(replaced);
    List<FileId> kept =
        filesWhere(file -> !gone.contains(file)).stream().map(DataFile::id).toList();
    return new TableChange.Rewrite(
        table.layoutVersion(),
        attemptContext.input(table.name()).table().dataVersion(),
        table.layout().withPartitioning(partitioning),
        kept,
        written);
  }

  List<DataFile> filesWhere(Predicate<DataFile> wanted) {
    return attemptContext.input(table.name()).files().stream().filter(wanted).toList();
  }

  private static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(", "));
  }
}
