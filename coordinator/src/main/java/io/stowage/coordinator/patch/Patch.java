package io.stowage.coordinator.patch;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.optimizer.check.PatchVerifier;
import io.stowage.sql.rewrite.draft.ColumnRenaming;
import io.stowage.sql.rewrite.draft.FreshColumnIdAllocator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The queries that bring an output up to date. They amount to:
 *
 * <pre>
 *   changed := SELECT DISTINCT k FROM (added rows, removed rows, rows that a bound has moved over)
 *   DELETE FROM output WHERE k IN changed
 *   INSERT INTO output (the job's query, with "k IN changed" at each scan that k reaches)
 * </pre>
 *
 * NULL is a key like any other. The query as it was bound says which keys have changed. The rows
 * are computed by the logical plan of a full run, since that is what the byte bound rests on.
 */
public final class Patch {
  private final KeyedQuery bound;
  private final KeyedQuery optimized;
  private final Table output;
  private final PatchKey key;
  private final List<ScanChange> changes;
  private final FreshColumnIdAllocator ids;
  private final Set<Column> ownColumns = new HashSet<>();

  /** A query for the ids of the output's outdated rows, and the write of those in their place. */
  public record Queries(LogicalQuery outdatedRows, LogicalQuery newRows) {}

  record KeyedQuery(LogicalQuery query, PatchKey key) {}

  Patch(KeyedQuery bound, KeyedQuery optimized, Table output, List<ScanChange> changes) {
    this.bound = bound;
    this.optimized = optimized;
    this.output = output;
    this.key = bound.key();
    this.changes = changes;
    this.ids = new FreshColumnIdAllocator(optimized.query());
  }

  /** The columns of its queries that a full run does not have. */
  public Set<Column> ownColumns() {
    return Set.copyOf(ownColumns);
  }

  /** If not, the naive plan has no exchange for its write. */
  public boolean declaresLayout() {
    return ((LogicalWrite) bound.query().root().operator()).partitioning().isPresent();
  }

  private Column newColumn(String name, DataType type) {
    Column column = ids.next(name, type);
    ownColumns.add(column);
    return column;
  }

  public int keyField() {
    return key.field();
  }

  public boolean isByDay() {
    return key.isDay();
  }

  /** A query for the day of each changed row. */
  public LogicalQuery changedKeys() {
    LogicalPlan keys = distinctKeys().input();
    var result =
        new ResultSink(
            List.of(new Field("key", keys.columns().getFirst().type())), keys.columns(), List.of());
    return LogicalQuery.of(LogicalPlan.of(result, keys));
  }

  /** The queries that find the changed keys themselves, on the workers that store them. */
  public Queries byPartitionKey() {
    LogicalPlan keys = distinctKeys();
    DataType type = keys.columns().getFirst().type();
    return queries(
        keys,
        true,
        (scan, value) -> {
          Column changed = newColumn("changed", type);
          return LogicalPlan.of(
              new Join(
                  JoinKind.SEMI,
                  List.of(new Join.Key((Column) value, changed, true)),
                  Literal.TRUE,
                  scan.columns()),
              LogicalPlan.of(scan),
              LogicalPlan.of(MaterializedScan.whole(PatchVerifier.CHANGED_KEYS, List.of(changed))));
        });
  }

  /** The queries for the result of {@link #changedKeys}, which must not be empty. */
  public Queries byDays(List<Value> days) {
    return queries(
        distinctKeys(),
        false,
        (scan, day) ->
            LogicalPlan.of(
                scan.withFilter(
                    Expr.and(
                        Stream.concat(
                                scan.filter().conjuncts().stream(), Stream.of(isAmong(day, days)))
                            .toList()))));
  }

  private static Expr isAmong(Expr day, List<Value> days) {
    List<Expr> arguments = new ArrayList<>(List.of(day));
    days.stream()
        .filter(each -> !each.equals(Value.NULL))
        .forEach(each -> arguments.add(new Literal(each, day.type())));
    Expr listed = new FunctionCall(ScalarFunction.IN, arguments, DataType.BOOLEAN);
    Expr missing = FunctionCall.predicate(ScalarFunction.IS_NULL, day);
    if (!days.contains(Value.NULL)) {
      return listed;
    }
    return days.size() == 1 ? missing : FunctionCall.predicate(ScalarFunction.OR, listed, missing);
  }

  private Queries queries(
      LogicalPlan keys, boolean readsKeys, BiFunction<Scan, Expr, LogicalPlan> restriction) {
    SortedMap<Integer, LogicalPlan> shared = new TreeMap<>();
    if (readsKeys) {
      shared.put(PatchVerifier.CHANGED_KEYS, keys);
    }
    var outdated = new LogicalQuery(shared, outdatedRows(restriction));
    PatchVerifier.check(
        bound.query(),
        keys,
        outdated,
        newRows(bound, shared, restriction),
        changes.stream()
            .collect(
                Collectors.groupingBy(
                    ScanChange::scan,
                    Collectors.mapping(change -> change.source().name(), Collectors.toList()))));
    LogicalQuery fresh = newRows(optimized, shared, restriction);
    PatchVerifier.check(optimized.query(), keys, outdated, fresh, Map.of());
    return new Queries(outdated, fresh);
  }

  private LogicalQuery newRows(
      KeyedQuery full,
      SortedMap<Integer, LogicalPlan> keys,
      BiFunction<Scan, Expr, LogicalPlan> restriction) {
    SortedMap<Integer, LogicalPlan> shared = new TreeMap<>(keys);
    full.query()
        .shared()
        .forEach((id, plan) -> shared.put(id + 1, restricted(plan, full.key(), restriction)));
    LogicalPlan root = full.query().root();
    var write =
        new LogicalWrite(output.name(), output.fields(), root.columns(), output.layout())
            .avoidingExchange(!declaresLayout());
    return new LogicalQuery(
        shared, LogicalPlan.of(write, restricted(root.input(), full.key(), restriction)));
  }

  private LogicalPlan outdatedRows(BiFunction<Scan, Expr, LogicalPlan> restriction) {
    Field field = output.fields().get(key.field());
    Column stored = newColumn(field.name(), field.type());
    Column rowId = newColumn("row_id", DataType.BIGINT);
    Scan scan =
        new Scan(output.name(), List.of(stored), List.of(key.field()), Literal.TRUE)
            .withRowIds(rowId);
    return LogicalPlan.of(
        new ResultSink(List.of(new Field(rowId.name(), rowId.type())), List.of(rowId), List.of()),
        LogicalPlan.of(Project.keeping(List.of(rowId)), restriction.apply(scan, stored)));
  }

  private static LogicalPlan restricted(
      LogicalPlan plan, PatchKey key, BiFunction<Scan, Expr, LogicalPlan> restriction) {
    return switch (plan.operator()) {
      case Scan scan when key.inScans().containsKey(scan) -> restriction.apply(scan, key.in(scan));
      case MaterializedScan reader ->
          LogicalPlan.of(
              new MaterializedScan(reader.outputId() + 1, reader.columns(), reader.positions()));
      case LogicalOperator other ->
          new LogicalPlan(
              other,
              plan.inputs().stream().map(input -> restricted(input, key, restriction)).toList());
    };
  }

  private LogicalPlan distinctKeys() {
    List<DataType> types =
        changes.stream().map(change -> key.in(change.scan()).type()).distinct().toList();
    DataType type = types.size() == 1 ? types.getFirst() : types.getFirst().keyType();
    List<LogicalPlan> parts = changes.stream().map(change -> keysOf(change, type)).toList();
    LogicalPlan all =
        parts.size() == 1
            ? parts.getFirst()
            : new LogicalPlan(
                new UnionAll(
                    List.of(newColumn("changed", type)),
                    parts.stream().map(LogicalPlan::columns).toList()),
                parts);
    return LogicalPlan.of(Aggregate.of(all.columns(), List.of()), all);
  }

  private LogicalPlan keysOf(ScanChange change, DataType type) {
    Expr own = key.in(change.scan());
    List<Column> read = Stream.concat(own.columns(), change.filter().columns()).distinct().toList();
    List<Column> copies =
        read.stream().map(column -> newColumn(column.name(), column.type())).toList();
    ColumnRenaming renaming = ColumnRenaming.between(read, copies);
    Expr value =
        renaming.expr(
            own.type().equals(type) ? own : FunctionCall.of(ScalarFunction.CAST, type, own));
    Column result = value instanceof Column column ? column : newColumn("changed", type);
    return LogicalPlan.of(
        new Project(List.of(new Project.Assignment(result, value))),
        LogicalPlan.of(
            new Scan(
                change.source().name(),
                copies,
                read.stream().map(column -> ScanChange.fieldOf(change.scan(), column)).toList(),
                renaming.expr(change.filter()))));
  }
}
