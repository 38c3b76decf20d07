package io.stowage.sql.reference;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.type.ArrayCursor;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a logical plan over tables held in lists. Ties keep the order in which rows came. */
public final class ReferencePlanInterpreter {
  private final Map<String, List<List<Value>>> tables;
  private final Map<Integer, List<List<Value>>> held = new HashMap<>();

  private ReferencePlanInterpreter(Map<String, List<List<Value>>> tables) {
    this.tables = tables;
  }

  /** The rows of the query's result, or those it would write, in its order if it has one. */
  public static List<List<Value>> run(LogicalQuery query, Map<String, List<List<Value>>> tables) {
    ReferencePlanInterpreter interpreter = new ReferencePlanInterpreter(tables);
    query.shared().forEach((id, plan) -> interpreter.held.put(id, interpreter.output(plan)));
    return interpreter.output(query.root());
  }

  private List<List<Value>> output(LogicalPlan plan) {
    List<Column> columns = plan.columns();
    return rows(plan).stream().map(row -> row.evaluate(columns)).toList();
  }

  private List<InterpretedRow> rows(LogicalPlan plan) {
    List<List<InterpretedRow>> inputs = plan.inputs().stream().map(this::rows).toList();
    List<InterpretedRow> input = inputs.isEmpty() ? List.of() : inputs.getFirst();
    Stream<InterpretedRow> rows =
        switch (plan.operator()) {
          case Scan scan ->
              read(tables.get(scan.table()), scan.columns(), scan.fields())
                  .filter(row -> row.satisfies(scan.filter()));
          case MaterializedScan scan ->
              read(held.get(scan.outputId()), scan.columns(), scan.positions());
          case Values values ->
              values.rows().stream().map(row -> InterpretedRow.of(values.columns(), row));
          case RecursiveRows _ ->
              throw new IllegalArgumentException("the coordinator supplies a recursion's rows");
          case GenerateSeries series -> series(series);
          case Filter filter -> input.stream().filter(row -> row.satisfies(filter.condition()));
          case Project project -> {
            List<Expr> values = project.assignments().stream().map(Assignment::value).toList();
            yield input.stream()
                .map(row -> InterpretedRow.of(plan.columns(), row.evaluate(values)));
          }
          case Unnest unnest -> input.stream().flatMap(row -> unnest(unnest, row));
          case Expand expand -> input.stream().flatMap(row -> expand(expand, row));
          case Join join -> join(join, plan, input, inputs.getLast());
          case Aggregate aggregate -> aggregate(aggregate, input);
          case Window window ->
              InterpretedRow.groups(input, window.keys()).stream()
                  .flatMap(group -> ReferenceWindowFunctions.over(window, group));
          case Limit limit ->
              sorted(input, limit.order()).skip(limit.offset()).limit(limit.count());
          case UnionAll union -> union(union, inputs);
          case ResultSink result -> sorted(input, result.order());
          case LogicalWrite write -> sorted(input, write.order());
        };
    return rows.toList();
  }

  private static Stream<InterpretedRow> read(
      @Nullable List<List<Value>> source, List<Column> columns, List<Integer> positions) {
    return Objects.requireNonNull(source, () -> "nothing to read " + columns + " from").stream()
        .map(row -> InterpretedRow.of(columns, positions.stream().map(row::get).toList()));
  }

  private static Stream<InterpretedRow> series(GenerateSeries series) {
    return LongStream.range(0, series.count())
        .mapToObj(i -> new Value.Whole(series.first() + i * series.step()))
        .map(value -> new InterpretedRow(Map.of(series.column(), value)));
  }

  private static Stream<InterpretedRow> unnest(Unnest unnest, InterpretedRow row) {
    List<List<Value>> lists = new ArrayList<>();
    for (Value source : row.evaluate(unnest.sources())) {
      DataType type = unnest.elements().get(lists.size()).type();
      List<Value> elements = new ArrayList<>();
      if (source instanceof Value.Whole(long count)) {
        LongStream.range(0, count).mapToObj(Value.Whole::new).forEach(elements::add);
      } else if (source instanceof Value.Binary) {
        for (ArrayCursor cursor = ArrayCursor.of(source); cursor.next(); ) {
          elements.add(cursor.value(type));
        }
      }
      lists.add(elements);
    }
    int count = lists.stream().mapToInt(List::size).max().orElseThrow();
    unnest
        .ordinal()
        .ifPresent(
            _ ->
                lists.add(
                    LongStream.rangeClosed(1, count).<Value>mapToObj(Value.Whole::new).toList()));
    InterpretedRow kept = InterpretedRow.of(unnest.kept(), row.evaluate(unnest.kept()));
    return IntStream.range(0, Math.max(count, unnest.keepsEmpty() ? 1 : 0))
        .mapToObj(
            i ->
                kept.plus(
                    InterpretedRow.of(
                        unnest.defined(),
                        lists.stream()
                            .map(list -> i < list.size() ? list.get(i) : Value.NULL)
                            .toList())));
  }

  private static Stream<InterpretedRow> expand(Expand expand, InterpretedRow row) {
    InterpretedRow kept = InterpretedRow.of(expand.kept(), row.evaluate(expand.kept()));
    return expand.variants().stream()
        .map(variant -> kept.plus(InterpretedRow.of(expand.varied(), row.evaluate(variant))));
  }

  private static Stream<InterpretedRow> join(
      Join join, LogicalPlan plan, List<InterpretedRow> left, List<InterpretedRow> right) {
    List<InterpretedRow> rows = new ArrayList<>();
    BitSet matchedRight = new BitSet();
    for (InterpretedRow one : left) {
      List<InterpretedRow> pairs = new ArrayList<>();
      for (int i = 0; i < right.size(); i++) {
        if (agree(join, one, right.get(i)) && one.plus(right.get(i)).satisfies(join.residual())) {
          pairs.add(one.plus(right.get(i)));
          matchedRight.set(i);
        }
      }
      InterpretedRow padded = one.plus(InterpretedRow.nulls(plan.inputs().getLast().columns()));
      rows.addAll(
          switch (join.kind()) {
            case INNER, RIGHT -> pairs;
            case LEFT, FULL -> pairs.isEmpty() ? List.of(padded) : pairs;
            case SEMI -> pairs.isEmpty() ? List.of() : List.of(one);
            case ANTI -> pairs.isEmpty() ? List.of(one) : List.of();
          });
    }
    if (join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL) {
      IntStream.range(0, right.size())
          .filter(i -> !matchedRight.get(i))
          .forEach(i -> rows.add(InterpretedRow.nulls(plan.input().columns()).plus(right.get(i))));
    }
    return rows.stream().map(row -> InterpretedRow.of(join.output(), row.evaluate(join.output())));
  }

  private static boolean agree(Join join, InterpretedRow left, InterpretedRow right) {
    for (Join.Key key : join.keys()) {
      Value value = left.get(key.left());
      if (Value.compare(value, right.get(key.right())) != 0
          || (value.equals(Value.NULL) && !key.nullSafe())) {
        return false;
      }
    }
    return true;
  }

  private static Stream<InterpretedRow> aggregate(Aggregate aggregate, List<InterpretedRow> input) {
    List<Column> keys = aggregate.keys();
    Collection<List<InterpretedRow>> groups =
        keys.isEmpty() ? List.of(input) : InterpretedRow.groups(input, keys);
    return groups.stream()
        .map(
            group -> {
              Map<Column, Value> row = new HashMap<>();
              keys.forEach(key -> row.put(key, group.getFirst().get(key)));
              aggregate
                  .calls()
                  .forEach(
                      call ->
                          row.put(call.output(), ReferenceAggregateFunctions.over(call, group)));
              return new InterpretedRow(row);
            });
  }

  private static Stream<InterpretedRow> union(UnionAll union, List<List<InterpretedRow>> inputs) {
    return IntStream.range(0, inputs.size())
        .boxed()
        .flatMap(i -> inputs.get(i).stream().map(row -> row.evaluate(union.sources().get(i))))
        .map(values -> InterpretedRow.of(union.columns(), values));
  }

  private static Stream<InterpretedRow> sorted(List<InterpretedRow> rows, List<SortKey> order) {
    return rows.stream().sorted(InterpretedRow.order(order));
  }
}
