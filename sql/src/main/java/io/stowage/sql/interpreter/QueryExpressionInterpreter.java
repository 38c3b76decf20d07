package io.stowage.sql.interpreter;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.LongMath;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.Value;
import io.stowage.sql.interpreter.InterpreterContext.Tracked;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.PgValues;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.FromClauseItem;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.QueryExpression;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Compiles queries: WITH, VALUES, set operations and limits here, and each SELECT by itself. */
record QueryExpressionInterpreter(InterpreterContext context) {
  /** A query that reads no row of another is computed at most once. */
  VirtualTable compile(QueryExpression query, ColumnScope scope) {
    Tracked<VirtualTable> table = context.tracking(() -> typed(query(query, scope)));
    VirtualTable compiled = table.compiled();
    return table.reads().isEmpty()
        ? new VirtualTable(compiled.columns(), Suppliers.memoize(compiled.rows()::get))
        : compiled;
  }

  ExpressionInterpreter expressions(ColumnScope scope) {
    return new ExpressionInterpreter(context, scope, this::compile, Optional.empty());
  }

  /** Sorts the rows of a set operation, as {@code SELECT * FROM table ORDER BY ...} would. */
  private VirtualTable sorted(VirtualTable table, QueryExpression query, ColumnScope scope) {
    if (query.orderBy().isEmpty()) {
      return table;
    }
    SqlToken name = query.token().synthetic(SqlToken.Kind.QUOTED_NAME, "");
    var from = new FromClauseItem.NamedTable(List.of(name), Optional.empty());
    return new SelectInterpreter(
            QueryBody.Select.all(query.token(), Optional.of(from)),
            expressions(scope.with(name.value(), new Tracked<>(typed(table), Set.of()))))
        .compile(query.orderBy());
  }

  private VirtualTable query(QueryExpression query, ColumnScope outer) {
    ColumnScope scope = outer;
    for (QueryExpression.WithQuery with : query.with()) {
      ColumnScope before = scope;
      scope = scope.with(with.name().value(), context.tracking(() -> withQuery(with, before)));
    }
    boolean isCut = query.limit().isPresent() || query.offset().isPresent();
    LongSupplier offset = count(query.offset(), scope, 0);
    LongSupplier limit = count(query.limit(), scope, Long.MAX_VALUE);
    Optional<LongSupplier> needed =
        query.limit().map(_ -> () -> LongMath.saturatedAdd(offset.getAsLong(), limit.getAsLong()));
    VirtualTable all =
        query.body() instanceof QueryBody.Select select
            ? new SelectInterpreter(select, expressions(scope)).compile(query.orderBy(), needed)
            : sorted(body(query.body(), scope), query, scope);
    if (!isCut) {
      return all;
    }
    return new VirtualTable(
        all.columns(),
        () -> all.rows().get().stream().skip(offset.getAsLong()).limit(limit.getAsLong()).toList());
  }

  private LongSupplier count(
      Optional<ExpressionSyntax> written, ColumnScope scope, long otherwise) {
    ExpressionInterpreter clause = expressions(scope);
    InterpretedExpression count =
        clause
            .types()
            .cast(
                written.map(clause::compile).orElse(InterpretedExpression.NULL),
                PgBaseType.INT8.type());
    return () -> {
      long value = count.value() instanceof Value.Whole(long whole) ? whole : otherwise;
      if (value < 0) {
        throw new StowageException(SqlState.INVALID_LIMIT, "LIMIT and OFFSET must not be negative");
      }
      return value;
    };
  }

  private VirtualTable body(QueryBody body, ColumnScope scope) {
    return switch (body) {
      case QueryExpression query -> query(query, scope);
      case QueryBody.Select select ->
          new SelectInterpreter(select, expressions(scope)).compile(List.of());
      case QueryBody.ValuesList values ->
          combined(
              QueryBody.SetOperation.Kind.UNION,
              true,
              values.rows().stream().map(row -> oneRow(row, scope)).toList());
      case QueryBody.SetOperation operation ->
          combined(
              operation.kind(),
              operation.all(),
              operation.inputs().stream().map(input -> body(input, scope)).toList());
    };
  }

  private VirtualTable oneRow(ExpressionSyntax.Row row, ColumnScope scope) {
    List<InterpretedExpression> fields = expressions(scope).compile(row.fields());
    return new VirtualTable(
        IntStream.range(0, fields.size())
            .mapToObj(i -> new ResultColumn("column" + (i + 1), fields.get(i).type()))
            .toList(),
        () -> List.of(InterpretedExpression.values(fields)));
  }

  private VirtualTable combined(
      QueryBody.SetOperation.Kind kind, boolean keepsRepeats, List<VirtualTable> written) {
    List<ResultColumn> columns = commonColumns(written);
    List<VirtualTable> inputs = written.stream().map(input -> cast(input, columns)).toList();
    List<PgType> types = columns.stream().map(ResultColumn::type).toList();
    return new VirtualTable(
        columns,
        () -> {
          List<List<Value>> rows = new ArrayList<>();
          if (kind == QueryBody.SetOperation.Kind.UNION) {
            inputs.forEach(input -> rows.addAll(input.rows().get()));
          } else {
            Multiset<List<Value>> right = HashMultiset.create();
            inputs.getLast().rows().get().forEach(row -> right.add(RowOrder.key(row, types)));
            for (List<Value> row : inputs.getFirst().rows().get()) {
              List<Value> key = RowOrder.key(row, types);
              boolean matched = keepsRepeats ? right.remove(key) : right.contains(key);
              if (matched == (kind == QueryBody.SetOperation.Kind.INTERSECT)) {
                rows.add(row);
              }
            }
          }
          return keepsRepeats ? rows : RowOrder.firstOfEach(rows, types, 0, types.size()).toList();
        });
  }

  private VirtualTable withQuery(QueryExpression.WithQuery with, ColumnScope scope) {
    if (with.recursive().isPresent()
        && with.query().isBare()
        && with.query().body() instanceof QueryBody.SetOperation union
        && union.kind() == QueryBody.SetOperation.Kind.UNION) {
      return recursive(with, union, scope);
    }
    return FromClauseInterpreter.renamed(compile(with.query(), scope), with.columns());
  }

  /**
   * Runs the union's last input on the rows that the round before it found, until there are none.
   */
  private VirtualTable recursive(
      QueryExpression.WithQuery with, QueryBody.SetOperation union, ColumnScope scope) {
    List<VirtualTable> starts =
        union.inputs().stream()
            .limit(union.inputs().size() - 1)
            .map(each -> body(each, scope))
            .toList();
    VirtualTable start =
        FromClauseInterpreter.renamed(combined(union.kind(), true, starts), with.columns());
    List<List<Value>> latest = new ArrayList<>();
    var lastRound =
        new Tracked<>(
            new VirtualTable(start.columns(), () -> latest), Set.of(context.newVariable()));
    Tracked<VirtualTable> written =
        context.tracking(
            () -> body(union.inputs().getLast(), scope.with(with.name().value(), lastRound)));
    if (!written.readsAny(lastRound.reads())) {
      return FromClauseInterpreter.renamed(
          combined(union.kind(), union.all(), List.of(start, written.compiled())), with.columns());
    }
    VirtualTable step = cast(written.compiled(), start.columns());
    InterpreterContext.MemoryAccount memory = context.newAccount();
    return new VirtualTable(
        start.columns(),
        () -> {
          memory.reset();
          List<List<Value>> found = new ArrayList<>();
          Set<List<Value>> seen = new HashSet<>();
          for (VirtualTable round = start; ; round = step) {
            List<List<Value>> rows = round.rows().get();
            latest.clear();
            for (List<Value> row : rows) {
              if (union.all() || seen.add(row.stream().map(Value::canonical).toList())) {
                found.add(row);
                latest.add(memory.hold(row));
              }
            }
            if (latest.isEmpty()) {
              return List.copyOf(found);
            }
          }
        });
  }

  /** The table with text in place of any unknown type. */
  private VirtualTable typed(VirtualTable table) {
    return cast(table, commonColumns(List.of(table)));
  }

  private static List<ResultColumn> commonColumns(List<VirtualTable> tables) {
    List<ResultColumn> first = tables.getFirst().columns();
    tables.forEach(table -> requireWidth(table, first.size()));
    return IntStream.range(0, first.size())
        .mapToObj(
            i ->
                new ResultColumn(
                    first.get(i).name(),
                    PgTypeCoercion.common(
                        tables.stream().map(table -> table.columns().get(i).type()).toList())))
        .toList();
  }

  /** The table's rows, with their values cast to the types of these columns. */
  VirtualTable cast(VirtualTable table, List<ResultColumn> columns) {
    requireWidth(table, columns.size());
    if (table.columns().equals(columns)) {
      return table;
    }
    RowVariable row = context.newVariable();
    PgTypeCoercion types = new PgTypeCoercion(context.database());
    List<InterpretedExpression> values = new ArrayList<>();
    for (InterpretedExpression value : PredicateInterpreter.columnsOf(table, row)) {
      InterpretedExpression typed =
          value.isUntyped()
              ? new InterpretedExpression(PgBaseType.TEXT.type(), value.evaluator())
              : value;
      InterpretedExpression cast = types.cast(typed, columns.get(values.size()).type());
      values.add(
          value.isUntyped() && cast.type().is(PgBaseType.NUMERIC) ? unrounded(typed, cast) : cast);
    }
    return new VirtualTable(
        columns,
        () -> {
          List<List<Value>> rows = new ArrayList<>();
          for (List<Value> next : table.rows().get()) {
            row.set(next);
            rows.add(InterpretedExpression.values(values));
          }
          return rows;
        });
  }

  /** A column of quoted numbers gets its scale before their values are known. */
  private static InterpretedExpression unrounded(
      InterpretedExpression text, InterpretedExpression number) {
    return number.map(
        number.type(),
        value -> {
          String written = PgValues.string(text.value()).strip();
          if (Value.compare(value, new Value.Exact(new BigDecimal(written))) != 0) {
            throw new StowageException(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                "'%s' has more places than its column, a %s; write it without quotes"
                    .formatted(written, number.type()));
          }
          return value;
        });
  }

  private static void requireWidth(VirtualTable table, int columns) {
    if (table.columns().size() != columns) {
      throw new StowageException(SqlState.SYNTAX_ERROR, "the rows differ in length");
    }
  }
}
