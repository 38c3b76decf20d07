package io.stowage.sql.build;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.Values;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.typing.Casts;
import io.stowage.sql.typing.Functions;
import io.stowage.sql.typing.Literals;
import io.stowage.sql.typing.Spans;
import io.stowage.sql.typing.Term;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Plans the relations that are written out in a query's text: VALUES and generate_series. */
public record Constructors(ColumnIds ids) {
  private static final String BOUND = "a bound of generate_series";
  private static final int MAX_MONTHS = 1_000_000;

  public Relation values(List<List<Term>> rows) {
    List<List<Expr>> columns =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(i -> Casts.unify(rows.stream().map(row -> row.get(i)).toList()))
            .toList();
    if (!columns.stream().flatMap(List::stream).allMatch(Literal.class::isInstance)) {
      return new SetOperations(ids)
          .union(rows.stream().map(row -> new Relation(PlanBuilder.oneRow(), row)).toList(), true);
    }
    List<Column> names =
        IntStream.range(0, columns.size())
            .mapToObj(i -> ids.fresh("column" + (i + 1), columns.get(i).getFirst().type()))
            .toList();
    List<List<Value>> values =
        IntStream.range(0, rows.size())
            .mapToObj(
                row -> columns.stream().map(column -> ((Literal) column.get(row)).value()).toList())
            .toList();
    return Relation.of(LogicalPlan.of(new Values(names, values)));
  }

  public Relation series(String name, List<Term> arguments) {
    if (arguments.size() == 3 && arguments.stream().anyMatch(Constructors::isTime)) {
      return times(name, arguments);
    }
    if (arguments.size() < 2
        || arguments.size() > 3
        || !arguments.stream().allMatch(Constructors::isExact)) {
      throw new StowageException(
          SqlState.UNDEFINED_FUNCTION,
          "generate_series takes two or three integers or DECIMALs, or two TIMESTAMPs and an INTERVAL");
    }
    if (arguments.stream().anyMatch(a -> a.is(DataType.Kind.DECIMAL))) {
      return decimals(name, arguments);
    }
    List<OptionalLong> bounds = arguments.stream().map(a -> Literals.whole(a, BOUND)).toList();
    boolean narrow = arguments.stream().allMatch(a -> !a.is(DataType.Kind.BIGINT));
    Column column = ids.fresh(name, narrow ? DataType.INTEGER : DataType.BIGINT);
    OptionalLong step = bounds.size() == 3 ? bounds.getLast() : OptionalLong.of(1);
    long count = count(bounds.getFirst(), bounds.get(1), step);
    return Relation.of(
        LogicalPlan.of(new Series(column, bounds.getFirst().orElse(0), step.orElse(1), count)));
  }

  private Relation times(String name, List<Term> arguments) {
    Field bound = new Field(BOUND, DataType.TIMESTAMP);
    Term first = Term.of(Casts.assign(arguments.getFirst(), bound));
    Term last = Term.of(Casts.assign(arguments.get(1), bound));
    Term.Span step = Spans.require(arguments.getLast());
    OptionalLong stride =
        Literals.whole(Term.of(Spans.length(step)), "the step of generate_series");
    Term distance = Term.of(Spans.length(Functions.call("-", last, first)));
    long count = count(OptionalLong.of(0), Literals.whole(distance, bound.name()), stride);
    if (step.hasMonths() && count > 0) {
      return calendar(name, first, last, step, stride.orElse(0) > 0 ? "<=" : ">=");
    }
    return steps(name, first, step, count);
  }

  private Relation decimals(String name, List<Term> arguments) {
    List<Term> terms = Casts.unify(arguments).stream().map(Term::of).toList();
    Term step = terms.size() == 3 ? terms.getLast() : Term.whole(1);
    Term unit = Term.of(Literals.number("1e" + terms.getFirst().value().type().scale()));
    Function<Term, OptionalLong> inUnits =
        term -> Literals.whole(Functions.call("*", term, unit), BOUND);
    long count =
        count(inUnits.apply(terms.getFirst()), inUnits.apply(terms.get(1)), inUnits.apply(step));
    return steps(name, terms.getFirst(), step, count);
  }

  private Relation steps(String name, Term first, Term step, long count) {
    Column index = ids.fresh("index", DataType.BIGINT);
    PlanBuilder plan = new PlanBuilder(ids, LogicalPlan.of(new Series(index, 0, 1, count)));
    Term value = Functions.call("+", first, Functions.call("*", Term.of(index), step));
    return plan.select(List.of(Term.of(plan.column(value.value(), name))));
  }

  /**
   * Lists a series whose step has months. Months differ in length and each value is computed from
   * the one before it, so the Series operator cannot produce these.
   */
  private Relation calendar(String name, Term first, Term last, Term.Span step, String within) {
    List<List<Value>> rows = new ArrayList<>();
    for (Term time = first;
        Functions.holds(within, time, last);
        time = Functions.call("+", time, step)) {
      if (rows.size() == MAX_MONTHS) {
        throw new StowageException(
            SqlState.PROGRAM_LIMIT_EXCEEDED, "a series of months is too long");
      }
      rows.add(List.of(Literals.require(time.value(), name).value()));
    }
    return Relation.of(
        LogicalPlan.of(new Values(List.of(ids.fresh(name, DataType.TIMESTAMP)), rows)));
  }

  private static boolean isExact(Term term) {
    return term instanceof Term.Untyped
        || term.is(DataType.Kind.DECIMAL)
        || (term instanceof Term.Typed(Expr expr) && expr.type().isInteger());
  }

  private static boolean isTime(Term term) {
    return term instanceof Term.Span
        || term.is(DataType.Kind.DATE)
        || term.is(DataType.Kind.TIMESTAMP);
  }

  private static long count(OptionalLong first, OptionalLong last, OptionalLong step) {
    if (first.isEmpty() || last.isEmpty() || step.isEmpty()) {
      return 0;
    }
    if (step.getAsLong() == 0) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, "the step of generate_series must not be zero");
    }
    BigInteger stride = BigInteger.valueOf(step.getAsLong());
    BigInteger count =
        BigInteger.valueOf(last.getAsLong())
            .subtract(BigInteger.valueOf(first.getAsLong()))
            .add(stride)
            .divide(stride);
    if (count.signum() > 0 && count.bitLength() >= Long.SIZE) {
      throw new StowageException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the series has too many rows");
    }
    return count.max(BigInteger.ZERO).longValue();
  }
}
