package io.stowage.sql.analyzer;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Computes the rows of an INSERT's VALUES as its job would store them, where folding constants is
 * enough for that. It gives nothing for a row that needs a worker, or that a worker would refuse by
 * NOT NULL or a CHECK. It throws what binding throws.
 */
public final class ConstantRowBinder {
  /** Only a worker knows whether a longer row is too large for it. */
  private static final int MOST_CHARACTERS = 64 << 10;

  private final StatementBindingContext context;
  private final ExpressionBinder cells;
  private final List<Field> fields;
  private final List<Integer> positions;
  private final List<Column> columns;
  private final List<Expr> checks = new ArrayList<>();
  private final List<List<Expr>> keys = new ArrayList<>();

  /** It has NULL for the fields that are given. */
  private final Optional<List<Value>> defaults;

  /** The environment's parameters may change from row to row. */
  public ConstantRowBinder(
      Table table,
      List<SqlToken> named,
      int width,
      BindingEnvironment environment,
      NameResolution resolution) {
    context = new StatementBindingContext(environment, resolution);
    cells =
        new ExpressionBinder(
            context,
            NameScope.outermost()
                .nested(FromClauseNamespace.empty(), ClauseContext.plain("VALUES")));
    fields = table.fields();
    positions = SetClauseBinder.positionsOf(table, named).stream().limit(width).toList();
    columns = fields.stream().map(field -> context.ids.fresh(field.name(), field.type())).toList();
    var stored = new StoredExpressionBinder(context);
    for (TableConstraint check : table.constraints()) {
      if (check.kind() == TableConstraint.Kind.CHECK) {
        checks.add(
            TypeCoercion.condition(
                stored.of(check, check.condition().orElseThrow(), fields, columns)));
      }
    }
    for (TableConstraint key : table.declaredKeys()) {
      keys.add(BoundKey.of(context, key, fields, columns).values());
    }
    List<Value> others = new ArrayList<>();
    for (int at = 0; at < fields.size(); at++) {
      Field field = fields.get(at);
      (positions.contains(at)
              ? Optional.<Value>of(Value.NULL)
              : storedValue(stored.defaultOf(field, NameScope.outermost()), field))
          .ifPresent(others::add);
    }
    defaults = Optional.of(others).filter(all -> all.size() == fields.size());
  }

  /** For each cell of a row, the position of its field. */
  public List<Integer> positions() {
    return positions;
  }

  public Optional<List<Value>> defaults() {
    return defaults;
  }

  /** The value of each of the table's fields. */
  public Optional<List<Value>> rowOf(List<ExpressionSyntax> given) {
    if (defaults.isEmpty() || given.size() != positions.size()) {
      return Optional.empty();
    }
    Value[] values = defaults.get().toArray(Value[]::new);
    for (int cell = 0; cell < given.size(); cell++) {
      Field field = fields.get(positions.get(cell));
      Optional<Value> value = storedValue(cells.assigned(given.get(cell), field).value(), field);
      if (value.isEmpty()) {
        return Optional.empty();
      }
      values[positions.get(cell)] = value.get();
    }
    List<Value> row = Arrays.asList(values);
    return isAccepted(row) ? Optional.of(row) : Optional.empty();
  }

  /** The row's value of the table's key with this number. Two are equal if they conflict. */
  public Optional<List<Value>> keyOf(int number, List<Value> row) {
    List<Expr> parts = keys.get(number);
    Value[] values = new Value[parts.size()];
    for (int at = 0; at < values.length; at++) {
      Optional<Value> value = valueIn(row, parts.get(at));
      if (value.isEmpty()) {
        return Optional.empty();
      }
      values[at] = Value.canonical(value.get());
    }
    return Optional.of(List.of(values));
  }

  private boolean isAccepted(List<Value> row) {
    long characters = 0;
    for (int at = 0; at < row.size(); at++) {
      if (row.get(at) instanceof Value.Null && fields.get(at).rules().required()) {
        return false;
      }
      characters += Value.characters(row.get(at));
    }
    for (Expr check : checks) {
      if (valueIn(row, check).filter(holds -> !holds.equals(Value.FALSE)).isEmpty()) {
        return false;
      }
    }
    return characters <= MOST_CHARACTERS;
  }

  private Optional<Value> storedValue(Expr assigned, Field field) {
    return context.random.calls() == 0
            && GatheredParameters.folded(assigned) instanceof Literal literal
            && GatheredParameters.isAlike(literal.type(), field.type())
        ? Optional.of(literal.value())
        : Optional.empty();
  }

  private Optional<Value> valueIn(List<Value> row, Expr expr) {
    if (expr instanceof Column column) {
      return Optional.of(row.get(columns.indexOf(column)));
    }
    Expr constant =
        expr.substitute(column -> new Literal(row.get(columns.indexOf(column)), column.type()));
    return ExpressionSimplifier.value(constant) instanceof Literal literal
        ? Optional.of(literal.value())
        : Optional.empty();
  }
}
