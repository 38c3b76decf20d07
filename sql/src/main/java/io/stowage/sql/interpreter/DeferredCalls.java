package io.stowage.sql.interpreter;

import io.stowage.model.type.Value;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.PgValues;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.OrderByItem;
import io.stowage.sql.syntax.WindowSpecification;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The calls in a select list that are not functions of one row: aggregates, window functions and
 * set-returning functions. Each gets a variable of its own, which a loop around the loop of the
 * FROM clause sets before the select list reads it.
 */
final class DeferredCalls {
  private static final Set<String> RANKINGS = SqlToken.words("row_number rank dense_rank");

  private final InterpreterContext context;
  private final List<RowVariable> variables;
  private final GroupingCheck grouping;
  private final Map<RowVariable, InterpretedAggregate> aggregates = new LinkedHashMap<>();
  private final Map<RowVariable, Ranking> rankings = new LinkedHashMap<>();
  private final Map<RowVariable, Supplier<List<Value>>> sets = new LinkedHashMap<>();

  private record Ranking(
      String function,
      List<InterpretedExpression> partitionBy,
      List<InterpretedExpression> keys,
      Comparator<List<Value>> order) {}

  /** Makes a group's first row current again, and has the inputs of each aggregate. */
  private record Group(Runnable restore, Map<RowVariable, List<List<Value>>> inputs) {}

  private record RankedRow(Runnable restore, List<Value> keys) {}

  /** {@code from} are the variables of the FROM clause. */
  DeferredCalls(InterpreterContext context, List<RowVariable> from) {
    this.context = context;
    this.variables = new ArrayList<>(from);
    this.grouping = new GroupingCheck(context, from);
  }

  GroupingCheck grouping() {
    return grouping;
  }

  static boolean takes(ExpressionSyntax.FunctionCall call) {
    return call.over().isPresent()
        || InterpretedAggregate.exists(call.name())
        || ArrayFunctionInterpreter.SET_RETURNING.contains(call.name());
  }

  InterpretedExpression add(ExpressionSyntax.FunctionCall call, ExpressionInterpreter clause) {
    RowVariable result = context.newVariable();
    PgType type;
    if (call.over().isPresent()) {
      rankings.put(result, ranking(call, call.over().get(), clause));
      type = PgBaseType.INT8.type();
    } else if (InterpretedAggregate.exists(call.name())) {
      var tracked =
          context.tracking(() -> InterpretedAggregate.of(call, clause.in(clause.scope())));
      if (!tracked.reads().isEmpty() && !tracked.readsAny(variables)) {
        throw call.token().unsupported("an aggregate of nothing but an outer query's columns");
      }
      InterpretedAggregate aggregate = tracked.compiled();
      aggregates.put(result, aggregate);
      type = aggregate.type();
    } else {
      var set = clause.arrays().setReturning(call.token(), clause.compile(call.arguments()));
      sets.put(result, set.values());
      type = set.type();
    }
    variables.add(result);
    return new InterpretedExpression(type, () -> result.get(0));
  }

  int setCount() {
    return sets.size();
  }

  boolean hasAggregates() {
    return !aggregates.isEmpty();
  }

  /** A loop over the groups. Columns read in it are those of the group's first row. */
  RowLoop grouped(RowLoop rows, List<InterpretedExpression> keys) {
    InterpreterContext.MemoryAccount memory = context.newAccount();
    return body -> {
      memory.reset();
      Map<List<Value>, Group> groups = new LinkedHashMap<>();
      rows.forEach(
          () ->
              addRow(
                  groups.computeIfAbsent(
                      RowOrder.key(keys),
                      key -> {
                        memory.hold(key);
                        return new Group(RowVariable.capture(variables), new HashMap<>());
                      }),
                  memory));
      if (groups.isEmpty() && keys.isEmpty()) {
        groups.put(
            List.of(), new Group(() -> variables.forEach(RowVariable::setToNulls), Map.of()));
      }
      for (Group group : groups.values()) {
        group.restore().run();
        aggregates.forEach(
            (result, aggregate) ->
                result.set(
                    List.of(
                        aggregate
                            .function()
                            .apply(group.inputs().getOrDefault(result, List.of())))));
        body.run();
      }
    };
  }

  /** Adds the window functions, and then the set-returning functions, to a loop. */
  RowLoop rankedAndExpanded(RowLoop rows) {
    RowLoop loop = rows;
    for (var ranking : rankings.entrySet()) {
      loop = ranked(loop, ranking.getKey(), ranking.getValue());
    }
    return sets.isEmpty() ? loop : expanded(loop);
  }

  /** A loop over only the first rows in the order of some keys. */
  RowLoop first(
      RowLoop rows,
      List<InterpretedExpression> keys,
      Comparator<List<Value>> order,
      LongSupplier count) {
    InterpreterContext.MemoryAccount memory = context.newAccount();
    return body -> {
      memory.reset();
      List<RankedRow> all = new ArrayList<>();
      rows.forEach(() -> all.add(currentRow(keys, memory)));
      all.stream()
          .sorted(Comparator.comparing(RankedRow::keys, order))
          .limit(count.getAsLong())
          .forEachOrdered(
              row -> {
                row.restore().run();
                body.run();
              });
    };
  }

  private RankedRow currentRow(
      List<InterpretedExpression> keys, InterpreterContext.MemoryAccount memory) {
    return new RankedRow(
        RowVariable.capture(variables), memory.hold(InterpretedExpression.values(keys)));
  }

  private void addRow(Group group, InterpreterContext.MemoryAccount memory) {
    aggregates.forEach(
        (result, aggregate) -> {
          if (aggregate.filter().map(InterpretedExpression::isTrue).orElse(true)) {
            group
                .inputs()
                .computeIfAbsent(result, _ -> new ArrayList<>())
                .add(memory.hold(InterpretedExpression.values(aggregate.inputs())));
          }
        });
  }

  private static Ranking ranking(
      ExpressionSyntax.FunctionCall call,
      WindowSpecification window,
      ExpressionInterpreter clause) {
    if (!RANKINGS.contains(call.name()) || window.base().isPresent()) {
      throw call.token()
          .unsupported("this window in a query of the catalogs", "only ranks can be computed");
    }
    List<InterpretedExpression> keys =
        clause.compile(window.orderBy().stream().map(OrderByItem::key).toList());
    return new Ranking(
        call.name(),
        clause.compile(window.partitionBy()),
        keys,
        RowOrder.of(window.orderBy(), 0, RowOrder.typesOf(keys)));
  }

  private RowLoop ranked(RowLoop rows, RowVariable result, Ranking ranking) {
    InterpreterContext.MemoryAccount memory = context.newAccount();
    return body -> {
      memory.reset();
      Map<List<Value>, List<RankedRow>> partitions = new LinkedHashMap<>();
      rows.forEach(
          () ->
              partitions
                  .computeIfAbsent(
                      RowOrder.key(ranking.partitionBy()),
                      key -> {
                        memory.hold(key);
                        return new ArrayList<>();
                      })
                  .add(currentRow(ranking.keys(), memory)));
      for (List<RankedRow> partition : partitions.values()) {
        partition.sort(Comparator.comparing(RankedRow::keys, ranking.order()));
        long rank = 0;
        for (int i = 0; i < partition.size(); i++) {
          boolean ties =
              i > 0
                  && ranking.order().compare(partition.get(i).keys(), partition.get(i - 1).keys())
                      == 0;
          if (!ties || ranking.function().equals("row_number")) {
            rank = ranking.function().equals("dense_rank") ? rank + 1 : i + 1;
          }
          partition.get(i).restore().run();
          result.set(List.of(PgValues.of(rank)));
          body.run();
        }
      }
    };
  }

  /** The sets advance together, and those that end early are NULL from there on. */
  private RowLoop expanded(RowLoop rows) {
    return body ->
        rows.forEach(
            () -> {
              Map<RowVariable, Iterator<Value>> remaining = new HashMap<>();
              sets.forEach((result, set) -> remaining.put(result, set.get().iterator()));
              while (remaining.values().stream().anyMatch(Iterator::hasNext)) {
                context.step();
                remaining.forEach(
                    (result, set) -> result.set(List.of(set.hasNext() ? set.next() : Value.NULL)));
                body.run();
              }
            });
  }
}
