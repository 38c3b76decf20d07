package io.stowage.sql.bind;

import io.stowage.model.limit.PlanningClock;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.analyzer.ConstantRowBinder;
import io.stowage.sql.analyzer.GivenRows;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.typing.BoundExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Tells, without a job, that INSERTs of one form are certain to write all their rows, and collects
 * those rows. Writing the collection at once has the effect of the statements in turn.
 *
 * <p>It knows the table as its binder has it, and must be told of every row that is added since. A
 * key is then free if it lies outside that table's bounds, and has not been seen. DO UPDATE writes
 * a row whether or not its key is free, so it needs neither.
 */
public final class InsertForecast {
  /** What the rows of one call may take, and about what should be collected before a job. */
  public static final long MOST_ROW_BYTES = 16 << 20;

  private static final int BYTES_PER_OBJECT = 32;

  private final StatementBinder binder;
  private final Table table;
  private final List<TableConstraint> keys;

  /** The positions of the fields that DO UPDATE copies. */
  private final List<Integer> updated;

  /** The values that each key has had. Only an INSERT without DO UPDATE needs them. */
  private final List<Set<List<Value>>> taken = new ArrayList<>();

  private long takenBytes;
  private final List<List<Value>> rows = new ArrayList<>();
  private final Map<List<Value>, List<Value>> rowsByKey = new HashMap<>();
  private long rowBytes;
  private List<Integer> positions = List.of();
  private Optional<List<Value>> defaults = Optional.empty();

  /** A whole row, and its value of each key. Those that conflict with nothing are empty. */
  private record KeyedRow(List<Value> values, List<List<Value>> keys) {}

  private record Computed(ConstantRowBinder binder, List<KeyedRow> rows) {}

  private InsertForecast(StatementBinder binder, ValuesInsert insert) {
    this.binder = binder;
    table = binder.tables().get(insert.form().table());
    keys = table.declaredKeys();
    updated = insert.updated().isEmpty() ? List.of() : binder.positions(table, insert.updated());
    keys.forEach(_ -> taken.add(new HashSet<>()));
  }

  /** Empty if an INSERT of this form can fail on this table in a way that only a job can tell. */
  public static Optional<InsertForecast> of(StatementBinder binder, ValuesInsert insert) {
    return Optional.of(new InsertForecast(binder, insert)).filter(InsertForecast::isPossible);
  }

  private boolean isPossible() {
    if (table.layout().subpartitioning().isPresent()
        || keys.stream().anyMatch(key -> key.condition().isPresent())) {
      return false;
    }
    // An updated row must meet every constraint because the proposed one does.
    return updated.isEmpty()
        || (keys.size() == 1
            && keys.getFirst().isPlainKey()
            && table.constraints().stream()
                .filter(check -> check.kind() == TableConstraint.Kind.CHECK)
                .allMatch(check -> updated.containsAll(check.fields())));
  }

  /** Whether the table has the same columns, defaults and constraints for a later binder. */
  public boolean holdsFor(StatementBinder later) {
    Table now = later.tables().get(table.name());
    return now.fields().equals(table.fields())
        && now.constraints().equals(table.constraints())
        && now.layout().subpartitioning().isEmpty();
  }

  /** Takes note of executions that a job has run. After false, it must not be used again. */
  public boolean noteWritten(ValuesInsert insert, List<List<ParameterValue>> executions) {
    if (keys.isEmpty() || !updated.isEmpty()) {
      return true;
    }
    Optional<Computed> written = compute(insert, executions);
    written.ifPresent(all -> all.rows().forEach(this::takeKeysOf));
    return written.isPresent();
  }

  /** Collects the rows of all these executions, or of none. It may throw what binding throws. */
  public boolean collect(ValuesInsert insert, List<List<ParameterValue>> executions) {
    Optional<Computed> computed =
        compute(insert, executions)
            .filter(all -> rows.isEmpty() || all.binder().defaults().equals(defaults))
            .filter(
                all ->
                    updated.isEmpty()
                        ? areFree(all.rows()) && areDistinct(all.rows(), all.rows().size())
                        : areDistinct(all.rows(), insert.rowsEach()));
    if (computed.isEmpty()) {
      return false;
    }
    positions = computed.get().binder().positions();
    defaults = computed.get().binder().defaults();
    computed.get().rows().forEach(this::add);
    return true;
  }

  /** About the memory of the rows that it has collected. */
  public long rowBytes() {
    return rowBytes;
  }

  /** Likewise, of the keys that it remembers. */
  public long keyBytes() {
    return takenBytes;
  }

  /** Hands the rows over, for the statement that the first of them came with. */
  public GivenRows takeRows() {
    List<List<Value>> cells = new ArrayList<>(rows.size());
    for (List<Value> row : rows) {
      List<Value> own = new ArrayList<>(positions.size());
      positions.forEach(at -> own.add(row.get(at)));
      cells.add(own);
    }
    rows.clear();
    rowsByKey.clear();
    rowBytes = 0;
    return new GivenRows(positions.stream().map(table.fields()::get).toList(), cells);
  }

  private void add(KeyedRow row) {
    rowBytes += bytesOf(row.values());
    if (updated.isEmpty()) {
      takeKeysOf(row);
    } else if (!row.keys().getFirst().isEmpty()) {
      rowBytes += bytesOf(row.keys().getFirst());
      List<Value> earlier = rowsByKey.putIfAbsent(row.keys().getFirst(), row.values());
      if (earlier != null) {
        updated.forEach(at -> earlier.set(at, row.values().get(at)));
        return;
      }
    }
    rows.add(row.values());
  }

  private void takeKeysOf(KeyedRow row) {
    for (int key = 0; key < keys.size(); key++) {
      taken.get(key).add(row.keys().get(key));
      takenBytes += bytesOf(row.keys().get(key));
    }
  }

  private static long bytesOf(List<Value> values) {
    long bytes = BYTES_PER_OBJECT * (2L + values.size());
    for (Value value : values) {
      bytes += 2L * Value.characters(value);
    }
    return bytes;
  }

  private boolean areFree(List<KeyedRow> all) {
    for (int key = 0; key < keys.size(); key++) {
      List<Integer> bounded = boundedFieldsOf(keys.get(key));
      for (KeyedRow row : all) {
        List<Value> value = row.keys().get(key);
        if (!value.isEmpty()
            && (taken.get(key).contains(value) || mayBeStored(bounded, row.values()))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Those of the key's own fields whose statistics are bounds, and not estimates. */
  private List<Integer> boundedFieldsOf(TableConstraint key) {
    return key.keys().stream()
        .flatMap(part -> key.fieldOf(part).stream())
        .filter(
            field -> {
              DataType type = table.fields().get(field).type();
              return type.isInteger()
                  || type.equals(DataType.DATE)
                  || type.equals(DataType.TIMESTAMP)
                  || type.equals(DataType.TIMESTAMPTZ);
            })
        .toList();
  }

  private boolean mayBeStored(List<Integer> bounded, List<Value> row) {
    for (int field : bounded) {
      FieldStatistics known = table.statistics().ofField(field);
      if (row.get(field) instanceof Value.Whole(long value)
          && known.min() instanceof Value.Whole(long least)
          && known.max() instanceof Value.Whole(long greatest)
          && (value < least || value > greatest)) {
        return false;
      }
    }
    return table.statistics().files() > 0;
  }

  /** Whether no key repeats within any group of so many consecutive rows. */
  private boolean areDistinct(List<KeyedRow> all, int group) {
    for (int key = 0; group > 1 && key < keys.size(); key++) {
      Set<List<Value>> seen = new HashSet<>();
      for (int at = 0; at < all.size(); at++) {
        if (at % group == 0) {
          seen.clear();
        }
        List<Value> value = all.get(at).keys().get(key);
        if (!value.isEmpty() && !seen.add(value)) {
          return false;
        }
      }
    }
    return true;
  }

  private Optional<Computed> compute(ValuesInsert insert, List<List<ParameterValue>> executions) {
    return PlanningClock.timed(
        () ->
            binder.readsEachAsOneType(insert.statement(), GatheredWriteQuery.leastTyped(executions))
                ? computeWithOwnTypes(insert, executions)
                : Optional.empty());
  }

  private Optional<Computed> computeWithOwnTypes(
      ValuesInsert insert, List<List<ParameterValue>> executions) {
    List<BoundExpression> parameters = new ArrayList<>();
    var rowBinder =
        new ConstantRowBinder(
            table,
            insert.columns(),
            insert.form().width(),
            new BindingEnvironment(binder.tables(), parameters, binder.now(), binder.user()),
            insert.values().token().resolution());
    List<KeyedRow> computed = new ArrayList<>();
    long bytes = 0;
    for (List<ParameterValue> execution : executions) {
      RowSizeAndCancellationGuard.checkCancelled();
      parameters.clear();
      execution.forEach(value -> parameters.add(StatementBinder.term(value)));
      for (ExpressionSyntax.Row cells : insert.values().rows()) {
        Optional<KeyedRow> row =
            rowBinder.rowOf(cells.fields()).flatMap(values -> withKeys(rowBinder, values));
        bytes += row.map(own -> bytesOf(own.values())).orElse(0L);
        if (row.isEmpty() || bytes > MOST_ROW_BYTES) {
          return Optional.empty();
        }
        computed.add(row.get());
      }
    }
    return Optional.of(new Computed(rowBinder, computed));
  }

  private Optional<KeyedRow> withKeys(ConstantRowBinder rowBinder, List<Value> row) {
    List<List<Value>> values = new ArrayList<>(keys.size());
    for (TableConstraint key : keys) {
      Optional<List<Value>> value = rowBinder.keyOf(values.size(), row);
      if (value.isEmpty()) {
        return Optional.empty();
      }
      values.add(key.nullsEqual() || !value.get().contains(Value.NULL) ? value.get() : List.of());
    }
    return Optional.of(new KeyedRow(row, values));
  }
}
