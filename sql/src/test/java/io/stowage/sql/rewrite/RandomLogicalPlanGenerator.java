package io.stowage.sql.rewrite;

import static io.stowage.model.expr.ScalarFunction.AND;
import static io.stowage.model.expr.ScalarFunction.IS_NULL;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A random raw query over small random tables. Wherever ties would matter it orders by every
 * column, so that its result is one multiset.
 */
final class RandomLogicalPlanGenerator {
  private static final int TABLES = 3;

  private final Random random;
  private final RandomPlanExpressions exprs;
  private final SortedMap<Integer, LogicalPlan> shared = new TreeMap<>();
  private int lastId;

  RandomLogicalPlanGenerator(long seed) {
    this.random = new Random(seed);
    this.exprs = new RandomPlanExpressions(random);
  }

  Map<String, List<List<Value>>> tables() {
    Map<String, List<List<Value>>> tables = new HashMap<>();
    for (int i = 0; i < TABLES; i++) {
      tables.put("t" + i, rows(RandomPlanExpressions.TYPES, random.nextInt(7)));
    }
    return tables;
  }

  LogicalQuery query(int operators) {
    for (int id = 0; id < 2; id++) {
      shared.put(id, plan(random.nextInt(3)));
    }
    LogicalPlan plan = plan(operators);
    List<Column> outputs = some(plan.columns(), 3);
    List<Field> fields = outputs.stream().map(c -> new Field(c.name(), c.type())).toList();
    return new LogicalQuery(
        shared, LogicalPlan.of(new ResultSink(fields, outputs, List.of()), plan));
  }

  private LogicalPlan plan(int operators) {
    if (operators <= 0) {
      return leaf();
    }
    int kind = random.nextInt(16);
    if (kind < 5) {
      int left = random.nextInt(operators);
      return kind == 0
          ? union(plan(left), plan(operators - 1 - left))
          : join(plan(left), plan(operators - 1 - left));
    }
    LogicalPlan input = plan(operators - 1);
    List<Column> columns = input.columns();
    return LogicalPlan.of(
        switch (kind) {
          case 5, 6, 7 -> project(columns, some(RandomPlanExpressions.TYPES, 3), some(columns, 4));
          case 8 -> Aggregate.of(keys(columns), List.of(aggregate(columns), aggregate(columns)));
          case 9, 10 -> window(columns);
          case 11 ->
              random.nextBoolean()
                  ? expand(columns)
                  : new Limit(byAll(columns), random.nextInt(2), random.nextInt(9));
          case 12 -> new Filter(exprs.condition(List.of(columns.getLast()), 0));
          default -> new Filter(exprs.condition(columns, 1));
        },
        input);
  }

  private LogicalPlan leaf() {
    int kind = random.nextInt(10);
    if (kind < 3 && !shared.isEmpty()) {
      int held = random.nextInt(shared.size());
      return LogicalPlan.of(
          MaterializedScan.whole(
              held, fresh(typesOf(Objects.requireNonNull(shared.get(held)).columns()))));
    }
    List<Column> columns = fresh(RandomPlanExpressions.TYPES);
    List<Integer> fields = IntStream.range(0, columns.size()).boxed().toList();
    return LogicalPlan.of(
        kind == 3
            ? new Values(columns, rows(RandomPlanExpressions.TYPES, random.nextInt(4)))
            : new Scan("t" + random.nextInt(TABLES), columns, fields, Literal.TRUE));
  }

  private LogicalPlan join(LogicalPlan left, LogicalPlan right) {
    JoinKind kind = random.nextInt(3) == 0 ? JoinKind.INNER : exprs.any(List.of(JoinKind.values()));
    List<Column> both = Stream.concat(left.columns().stream(), right.columns().stream()).toList();
    Expr link = exprs.link(left.columns(), right.columns());
    Expr condition =
        random.nextInt(3) == 0 ? FunctionCall.predicate(AND, link, exprs.condition(both, 1)) : link;
    List<Column> output = kind.isFilter() ? left.columns() : both;
    if (kind == JoinKind.INNER && random.nextBoolean()) {
      LogicalPlan cross =
          LogicalPlan.of(new Join(kind, List.of(), Literal.TRUE, output), left, right);
      return LogicalPlan.of(new Filter(condition), cross);
    }
    LogicalPlan join = LogicalPlan.of(new Join(kind, List.of(), condition, output), left, right);
    if (kind != JoinKind.LEFT || random.nextInt(4) > 0) {
      return join;
    }
    Filter unmatched =
        new Filter(
            FunctionCall.predicate(
                IS_NULL, exprs.operand(DataType.INTEGER, link.columns().toList())));
    return LogicalPlan.of(Project.keeping(left.columns()), LogicalPlan.of(unmatched, join));
  }

  private LogicalPlan union(LogicalPlan left, LogicalPlan right) {
    List<DataType> types = typesOf(left.columns());
    LogicalPlan matching = LogicalPlan.of(project(right.columns(), types, List.of()), right);
    return LogicalPlan.of(
        new UnionAll(fresh(types), List.of(left.columns(), matching.columns())), left, matching);
  }

  private Project project(List<Column> input, List<DataType> computed, List<Column> kept) {
    return new Project(
        Stream.concat(
                kept.stream().distinct().map(Assignment::keep),
                fresh(computed).stream().map(c -> new Assignment(c, exprs.scalar(c.type(), input))))
            .toList());
  }

  private AggregateCall aggregate(List<Column> input) {
    Column argument = exprs.any(input);
    boolean counts = random.nextBoolean();
    return new AggregateCall(
        fresh(counts ? DataType.BIGINT : argument.type()),
        counts ? AggregateFunction.COUNT : AggregateFunction.MAX,
        Optional.of(argument),
        Optional.empty());
  }

  private Window window(List<Column> input) {
    List<Column> first = input.subList(0, Math.min(2, input.size()));
    List<SortKey> order = keys(first).stream().map(SortKey::ascending).toList();
    Column rank = fresh(DataType.BIGINT);
    WindowCall call =
        switch (random.nextInt(4)) {
          case 0 -> new WindowCall.Ranking(rank, WindowCall.Ranking.Kind.RANK);
          case 1 -> new WindowCall.Ranking(rank, WindowCall.Ranking.Kind.DENSE_RANK);
          default -> new WindowCall.FramedAggregate(aggregate(input), WindowFrame.UP_TO_PEERS);
        };
    return new Window(
        keys(random.nextBoolean() ? first : input), order, List.of(call), Optional.empty());
  }

  private Expand expand(List<Column> input) {
    Column source = exprs.any(input);
    List<List<ColumnOrLiteral>> variants =
        List.of(
            List.of(source, Literal.bigint(0)),
            List.of(Literal.nullOf(source.type()), Literal.bigint(1)));
    return new Expand(keys(input), fresh(List.of(source.type(), DataType.BIGINT)), variants);
  }

  private static List<SortKey> byAll(List<Column> columns) {
    return columns.stream().map(SortKey::ascending).toList();
  }

  private List<Column> keys(List<Column> columns) {
    return some(columns, random.nextInt(3)).stream().distinct().toList();
  }

  private <T> List<T> some(List<T> options, int count) {
    return Stream.generate(() -> exprs.any(options)).limit(count).toList();
  }

  private List<List<Value>> rows(List<DataType> types, int count) {
    return Stream.generate(() -> types.stream().map(exprs::value).toList()).limit(count).toList();
  }

  private static List<DataType> typesOf(List<Column> columns) {
    return columns.stream().map(Column::type).toList();
  }

  private List<Column> fresh(List<DataType> types) {
    return types.stream().map(this::fresh).toList();
  }

  private Column fresh(DataType type) {
    lastId++;
    return new Column(lastId, "c" + lastId, type);
  }
}
