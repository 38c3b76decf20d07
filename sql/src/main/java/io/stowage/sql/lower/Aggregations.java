package io.stowage.sql.lower;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.sql.build.ColumnIds;
import io.stowage.sql.build.Grouping;
import io.stowage.sql.build.OrderedAggregate;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.build.Relation;
import io.stowage.sql.calcite.OpaqueAggregate;
import io.stowage.sql.calcite.Subqueries;
import io.stowage.sql.subquery.RowCount;
import io.stowage.sql.typing.Aggregates;
import io.stowage.sql.typing.Casts;
import io.stowage.sql.typing.Spans;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.util.ImmutableBitSet;

/** Lowers one aggregation. */
final class Aggregations {
  private final Aggregate rel;
  private final List<Term> input;
  private final Grouping grouping;
  private final List<Term> fields = new ArrayList<>();

  private Aggregations(Aggregate rel, List<Term> input, PlanBuilder plan) {
    this.rel = rel;
    this.input = input;
    List<Integer> positions = rel.getGroupSet().asList();
    List<Term> keys = plan.columns(positions.stream().map(input::get).toList());
    List<Expr> values =
        keys.stream()
            .map(k -> k instanceof Term.Span span ? Spans.micros(span) : k.value())
            .toList();
    this.grouping =
        new Grouping(plan, values, rel.getGroupSets().stream().map(this::amongKeys).toList());
    for (Term key : keys) {
      Column column = grouping.keys().get(fields.size());
      fields.add(key.map(_ -> column));
    }
  }

  static Relation lower(Aggregate rel, Relation input, ColumnIds ids) {
    if (Subqueries.isScalar(rel) && RowCount.of(input.plan()) != RowCount.ANY) {
      // The outer join that Calcite puts above supplies the NULL if there is no row.
      return input;
    }
    PlanBuilder plan = new PlanBuilder(ids, input.plan());
    Aggregations aggregations = new Aggregations(rel, input.fields(), plan);
    List<Term> results = rel.getAggCallList().stream().map(aggregations::call).toList();
    aggregations.grouping.finish();
    // Too many rows are an error only where the value is needed, so that check stays an expression.
    aggregations.fields.addAll(Subqueries.isScalar(rel) ? results : plan.columns(results));
    return new Relation(plan.build(), aggregations.fields);
  }

  /** Calls a function by its name, and points at it if that fails. */
  static Term apply(SqlAggFunction function, Function<String, Term> call) {
    String name = function.getName().toLowerCase(Locale.ROOT);
    return function instanceof OpaqueAggregate opaque
        ? opaque.token().blame(() -> call.apply(name))
        : call.apply(name);
  }

  private BitSet amongKeys(ImmutableBitSet set) {
    BitSet positions = new BitSet();
    set.forEachInt(field -> positions.set(rel.getGroupSet().indexOf(field)));
    return positions;
  }

  private Term call(AggregateCall call) {
    List<Term> arguments = call.getArgList().stream().map(input::get).toList();
    Optional<Expr> filter =
        call.hasFilter()
            ? Optional.of(Casts.condition(input.get(call.filterArg)))
            : Optional.empty();
    Aggregates.Accumulator into = grouping.accumulator(call.isDistinct(), filter);
    return switch (call.getAggregation().getKind()) {
      case GROUPING ->
          Term.of(
              grouping.missing(
                  call.getArgList().stream().map(rel.getGroupSet()::indexOf).toList()));
      case LITERAL_AGG -> Expressions.literal((RexLiteral) call.rexList.getFirst());
      case SINGLE_VALUE ->
          Spans.unified(
              arguments,
              values -> {
                Expr value = into.min(values.getFirst());
                return Call.of(
                    ScalarFunction.ONLY_ROW, value.type(), into.count(Optional.empty()), value);
              });
      default ->
          apply(
              call.getAggregation(),
              name ->
                  Aggregates.isOrdered(name)
                      ? OrderedAggregate.apply(name, arguments, filter, grouping)
                      : Aggregates.apply(name, arguments, into));
    };
  }
}
