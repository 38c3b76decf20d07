package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.sql.build.Grouping;
import io.stowage.sql.build.OrderedAggregate;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.rewrite.scalar.Risk;
import io.stowage.sql.subquery.SubqueryCalls;
import io.stowage.sql.syntax.GroupBy;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Aggregates;
import io.stowage.sql.typing.Logic;
import io.stowage.sql.typing.Spans;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The grouping of one SELECT. With {@code GROUP BY a + b}, the output {@code (a + b) * sum(c)} is
 * first bound to the columns of FROM and the result of the sum. Then {@link #regrouped} puts the
 * key in place of {@code a + b}, and any column of FROM that is left is an error.
 */
final class Aggregation {
  private final SubqueryCalls subqueries;
  private final PlanBuilder input;
  private final Namespace from;
  private final Token select;
  private final Map<Column, Reference> references = new HashMap<>();
  private final Map<List<?>, Term> results = new HashMap<>();
  private final Map<Expr, Integer> firstKeyWithValue = new HashMap<>();
  private Map<Expr, Integer> keys = Map.of();

  private @Nullable Grouping grouping;
  private Set<Column> ungrouped = Set.of();

  private record Reference(Namespace.Attribute column, Token token) {}

  Aggregation(SubqueryCalls subqueries, PlanBuilder input, Namespace from, Token select) {
    this.subqueries = subqueries;
    this.input = input;
    this.from = from;
    this.select = select;
  }

  /**
   * Declares the keys of GROUP BY. Equal expressions in {@code written} count as one key. {@code
   * values} is the same list, except that a key which was copied to keep two equal outputs apart
   * appears there as the original expression.
   */
  void groupBy(List<Expr> written, List<Expr> values, GroupBy clause) {
    Map<Expr, Integer> positions = new LinkedHashMap<>();
    written.forEach(key -> positions.putIfAbsent(key, positions.size()));
    List<Integer> positionOf = written.stream().map(positions::get).toList();
    for (int i = 0; i < values.size(); i++) {
      firstKeyWithValue.putIfAbsent(values.get(i), positionOf.get(i));
    }
    List<BitSet> sets = new ArrayList<>();
    for (List<Integer> members : clause.sets()) {
      BitSet set = new BitSet();
      members.forEach(member -> set.set(positionOf.get(member)));
      sets.add(set);
    }
    keys = positions;

    grouping =
        new Grouping(
            input,
            List.copyOf(positions.keySet()),
            clause.distinct() ? sets.stream().distinct().toList() : sets);
  }

  boolean isUsed() {
    return grouping != null;
  }

  void noteReference(Namespace.Attribute column, Token token) {
    column.value().columns().forEach(c -> references.putIfAbsent(c, new Reference(column, token)));
  }

  Term aggregate(String name, List<Term> arguments, boolean distinct, Optional<Expr> filter) {
    return results.computeIfAbsent(
        List.of(name, arguments, distinct, filter),
        _ -> {
          Optional<Expr> passes = filter.map(input::column);
          if (Aggregates.isOrdered(name)) {
            return OrderedAggregate.apply(name, arguments, passes, grouping());
          }
          List<Term> guarded =
              arguments.stream().map(a -> a.map(value -> guarded(value, passes))).toList();
          return Aggregates.apply(name, guarded, grouping().accumulator(distinct, passes));
        });
  }

  /** Binds a call of the function GROUPING. */
  Term missingKeys(List<Term> arguments) {
    List<Integer> positions = new ArrayList<>();
    for (Term argument : arguments) {
      Integer position = firstKeyWithValue.get(Spans.groupable(argument));
      if (position == null) {
        throw new StowageException(
            SqlState.GROUPING_ERROR, "the arguments of GROUPING must be in GROUP BY");
      }
      positions.add(position);
    }
    return results.computeIfAbsent(positions, _ -> Term.of(grouping().missing(positions)));
  }

  void finish() {
    grouping().finish();
    ungrouped = from.planColumns().collect(Collectors.toSet());
  }

  /**
   * Restates an expression in terms of the grouping's output columns. A constant stays a constant,
   * even if a key happens to equal it.
   */
  Term regrouped(Term term) {
    return term.map(this::regrouped);
  }

  /** The column in which a key comes out, NULL where a grouping set lacks it. */
  Optional<Expr> key(Expr expr) {
    return Optional.ofNullable(keys.get(expr)).map(grouping().keys()::get);
  }

  private Expr regrouped(Expr expr) {
    return switch (expr) {
      case Literal literal -> literal;
      case Column column -> key(column).orElseGet(() -> otherColumn(column));
      case Call call -> key(call).orElseGet(() -> withRegroupedArguments(call));
    };
  }

  /** {@code a || b || c} is one call, of which {@code a || b} may be a key. */
  private Expr withRegroupedArguments(Call call) {
    List<Expr> arguments = call.arguments();
    for (Expr key : call.function() == ScalarFunction.CONCAT ? keys.keySet() : Set.<Expr>of()) {
      if (key instanceof Call start
          && start.function() == ScalarFunction.CONCAT
          && Collections.indexOfSubList(arguments, start.arguments()) == 0) {
        arguments =
            Stream.concat(Stream.of(key), arguments.stream().skip(start.arguments().size()))
                .toList();
        break;
      }
    }
    return new Call(call.function(), arguments.stream().map(this::regrouped).toList(), call.type());
  }

  private Expr otherColumn(Column column) {
    if (!ungrouped.contains(column)) {
      return subqueries.mapArguments(column, this::regrouped);
    }
    Reference reference = references.get(column);
    throw (reference == null ? select : reference.token())
        .error(
            SqlState.GROUPING_ERROR,
            "column \"%s\" must be in GROUP BY or in an aggregate"
                .formatted(reference == null ? column.name() : reference.column()));
  }

  /** An argument is not computed for the rows that a FILTER leaves out. */
  private Expr guarded(Expr value, Optional<Expr> filter) {
    boolean mayFail = filter.isPresent() && subqueries.risk(value) != Risk.NONE;
    return mayFail ? Logic.when(filter.get(), value) : value;
  }

  private Grouping grouping() {
    if (grouping == null) {
      grouping = new Grouping(input, List.of());
    }
    return grouping;
  }
}
