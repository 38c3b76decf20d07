package io.stowage.coordinator.statement;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds, before a second layout is built, the partition keys that would overload one of its slices.
 *
 * <p>A table's statistics list only values with about 5% of the rows or more. But among 600 slices,
 * a customer with 2% of the rows already fills one slice twelve times over. So a query counts the
 * keys in a sample of about 100 rows for each slice. Of 60,000 sampled rows that customer has
 * 1,200, and any key with over 200 is hot.
 *
 * <p>Rows are sampled by a hash of a unique key, or else of all their fields. Rows that are equal
 * in every field are therefore sampled all together or not at all.
 *
 * @param keys the positions in the table of the layout's partition keys
 */
record HotKeySampler(Table table, List<Integer> keys, int slices) {
  private static final int SAMPLED_ROWS_PER_SLICE = 100;

  /** An omitted key is stored in the catalog, and sent with every plan that reads the layout. */
  private static final int LONGEST_TEXT = 128;

  /** Returns a query for the values of the first key that are part of a hot combination. */
  LogicalQuery query() {
    List<Integer> identifying =
        table.uniqueKeys().stream()
            .findFirst()
            .orElseGet(() -> IntStream.range(0, table.fields().size()).boxed().toList());
    List<Integer> fields = Stream.concat(keys.stream(), identifying.stream()).distinct().toList();
    List<Column> columns = fields.stream().map(this::column).toList();
    long rows = table.statistics().rows();
    long oneIn = Math.max(1, rows / ((long) SAMPLED_ROWS_PER_SLICE * slices));
    long sampledRows = rows / oneIn;
    Column count = new Column(table.fields().size() + 1, "count", DataType.BIGINT);
    LogicalPlan counts =
        LogicalPlan.of(
            Aggregate.of(
                columns.subList(0, keys.size()),
                List.of(
                    new AggregateCall(
                        count, AggregateFunction.COUNT, Optional.empty(), Optional.empty()))),
            LogicalPlan.of(new Scan(table.name(), columns, fields, isSampled(columns, oneIn))));
    Expr isHot =
        FunctionCall.predicate(
            ScalarFunction.GREATER,
            count,
            Literal.bigint((long) SecondLayout.mostRowsOfOneKey(sampledRows, slices)));
    Column firstKey = columns.getFirst();
    return LogicalQuery.of(
        LogicalPlan.of(
            new ResultSink(
                List.of(new Field("key", firstKey.type())), List.of(firstKey), List.of()),
            LogicalPlan.of(new Filter(isHot), counts)));
  }

  /** The keys to omit: those that the query found, and those that the statistics show. */
  List<Value> keysToOmit(List<List<Value>> queryResult) {
    return Stream.concat(hotByStatistics().stream(), queryResult.stream().map(List::getFirst))
        .filter(key -> Value.characters(key) <= LONGEST_TEXT)
        .distinct()
        .toList();
  }

  /** The hot keys that are known without reading the table. Combinations of keys are not. */
  List<Value> hotByStatistics() {
    TableStatistics statistics = table.statistics();
    return keys.size() == 1
        ? SecondLayout.keysToOmit(
            statistics.fields().get(keys.getFirst()), statistics.rows(), slices)
        : List.of();
  }

  private static Expr isSampled(List<Column> columns, long oneIn) {
    Expr hash = new FunctionCall(ScalarFunction.KEY_HASH, List.copyOf(columns), DataType.BIGINT);
    return FunctionCall.predicate(
        ScalarFunction.EQUAL,
        FunctionCall.of(ScalarFunction.MODULO, DataType.BIGINT, hash, Literal.bigint(oneIn)),
        Literal.bigint(0));
  }

  private Column column(int position) {
    Field field = table.fields().get(position);
    return new Column(position + 1, field.name(), field.type());
  }
}
