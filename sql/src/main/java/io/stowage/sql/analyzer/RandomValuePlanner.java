package io.stowage.sql.analyzer;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.analyzer.RowIdentityPlanner.Identified;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.rewrite.draft.OperatorExpressions;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import io.stowage.sql.typing.BoundExpression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Plans {@code random()} and {@code gen_random_uuid()} as pure functions of a key and of the row's
 * identity. A task therefore gives the same rows however often, wherever and in how many pieces it
 * runs, and no rewrite has to know that a value is random.
 *
 * <pre>
 *   SELECT random() FROM a JOIN b ON ...
 *   as bound                   random(key, this_row)
 *   once its query is planned  random(key, a.row_id, b.row_id)
 * </pre>
 *
 * The key differs for each call in each job. In a correlated query the row of the enclosing query
 * is a further argument, which that query fills in when it is planned in its turn.
 */
public final class RandomValuePlanner {
  private static final ScopedValue<String> JOB_SECRET = ScopedValue.newInstance();
  private static final Set<String> FUNCTIONS =
      SqlToken.words("random gen_random_uuid uuid_generate_v4 uuidv4");

  private final StatementBindingContext context;
  private final RowIdentityPlanner identities;
  private final Supplier<Column> thisRow;
  private final Set<Column> outerRows = new HashSet<>();
  private int calls;

  RandomValuePlanner(StatementBindingContext context) {
    this.context = context;
    this.identities = new RowIdentityPlanner(context);
    this.thisRow = Suppliers.memoize(() -> context.ids.fresh("this_row", DataType.UUID));
  }

  /** Plans a job. All its attempts have the same secret, so one can adopt another's tasks. */
  public static <T> T inJob(String secret, Supplier<T> work) {
    return secret.isEmpty() ? work.get() : ScopedValue.where(JOB_SECRET, secret).call(work::get);
  }

  public static boolean isRandom(String function) {
    return FUNCTIONS.contains(function);
  }

  /** How many calls have been bound. */
  int calls() {
    return calls;
  }

  /** An item of a select list is bound again for each clause that names it, and has one value. */
  BoundExpression call(SqlToken name, NameScope scope) {
    return scope
        .subqueries()
        .computeIfAbsent(List.of(name), _ -> List.of(newCall(name, isComputedOnce(scope))))
        .getFirst();
  }

  private static boolean isComputedOnce(NameScope scope) {
    return switch (scope.clause().name()) {
      case "LIMIT", "OFFSET" -> true;
      case "VALUES", "FROM" -> scope.outwards().allMatch(each -> each.names().columns().isEmpty());
      default -> false;
    };
  }

  private BoundExpression newCall(SqlToken name, boolean isComputedOnce) {
    context.environment.gathered().ifPresent(GatheredParameters::noteRandomValue);
    String secret = JOB_SECRET.isBound() ? JOB_SECRET.get() : UUID.randomUUID().toString();
    byte[] hash = Hashing.sha256().hashUnencodedChars(secret + " random " + calls++).asBytes();
    Literal key = new Literal(Value.Binary.of(Arrays.copyOf(hash, 16)), DataType.BYTEA);
    Expr row = isComputedOnce ? Literal.bigint(0) : thisRow.get();
    Expr call =
        name.value().equals("random")
            ? FunctionCall.of(ScalarFunction.RANDOM, DataType.DOUBLE, key, row)
            : FunctionCall.of(ScalarFunction.RANDOM_UUID, DataType.UUID, key, row);
    return BoundExpression.of(ExpressionSimplifier.value(call));
  }

  /**
   * Gives the calls in the plan of one query the identities of the rows that they are computed for.
   */
  LogicalPlan resolve(LogicalPlan plan) {
    if (calls == 0) {
      return plan;
    }
    List<Column> outer = new ArrayList<>();
    if (!context.subqueries.freeColumns(plan).stream().allMatch(this::standsForRow)) {
      outer.add(context.ids.fresh("outer_row", DataType.UUID));
      outerRows.addAll(outer);
    }
    return resolve(plan, outer);
  }

  private LogicalPlan resolve(LogicalPlan plan, List<Column> outer) {
    if (context.subqueries.freeColumns(plan).stream().noneMatch(this::standsForRow)) {
      return plan;
    }
    LogicalOperator operator = plan.operator();
    List<LogicalPlan> inputs = new ArrayList<>(plan.inputs());
    inputs.replaceAll(input -> resolve(input, outer));
    if (operator instanceof Join) {
      inputs.set(0, withRowsForLateral(inputs.getFirst(), inputs.getLast(), outer));
    }
    if (OperatorExpressions.of(operator).stream()
        .allMatch(expr -> resolve(expr, outer).equals(expr))) {
      return new LogicalPlan(operator, inputs);
    }
    List<Identified> identified = inputs.stream().map(identities::identify).toList();
    List<Column> row =
        Stream.concat(
                identified.stream().flatMap(input -> input.identity().stream()), outer.stream())
            .toList();
    return new LogicalPlan(
        switch (operator) {
          case Filter filter -> new Filter(resolve(filter.condition(), row));
          case Project project ->
              new Project(
                  project.assignments().stream()
                      .map(it -> new Assignment(it.column(), resolve(it.value(), row)))
                      .toList());
          case Join join ->
              new Join(join.kind(), join.keys(), resolve(join.residual(), row), join.output());
          default ->
              throw new StowageException(
                  SqlState.FEATURE_NOT_SUPPORTED,
                  "a random value is not supported here; compute it in a subquery");
        },
        identified.stream().map(Identified::plan).toList());
  }

  private Expr resolve(Expr expr, List<Column> row) {
    return switch (expr) {
      case Literal _ -> expr;
      case Column column ->
          context.subqueries.mapArguments(
              column,
              argument ->
                  argument instanceof Column read && outerRows.contains(read)
                      ? RowIdentityPlanner.digest(row)
                      : resolve(argument, row));
      case FunctionCall call ->
          new FunctionCall(
              call.function(),
              call.arguments().contains(thisRow.get())
                  ? RowIdentityPlanner.arguments(call.argument(0), row)
                  : call.arguments().stream().map(argument -> resolve(argument, row)).toList(),
              call.type());
    };
  }

  /** The left side of a join, with the columns that stand for its row in a lateral right side. */
  private LogicalPlan withRowsForLateral(LogicalPlan left, LogicalPlan right, List<Column> outer) {
    Set<Column> read = context.subqueries.freeColumns(right);
    List<Column> wanted =
        read.stream()
            .filter(
                column ->
                    outerRows.contains(column)
                        && !outer.contains(column)
                        && !left.columns().contains(column))
            .toList();
    if (wanted.isEmpty() || Collections.disjoint(read, left.columns())) {
      return left;
    }
    Identified rows = identities.identify(left);
    Expr digest =
        RowIdentityPlanner.digest(Stream.concat(rows.identity().stream(), outer.stream()).toList());
    return new LogicalPlanBuilder(context.ids, rows.plan())
        .extend(wanted.stream().map(column -> new Assignment(column, digest)).toList())
        .build();
  }

  private boolean standsForRow(Column column) {
    return column.equals(thisRow.get()) || outerRows.contains(column);
  }
}
