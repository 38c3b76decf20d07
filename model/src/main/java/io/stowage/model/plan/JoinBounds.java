package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.CorrelatedComparison;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The comparisons in a join's condition by which its inner rows can be searched, so that not every
 * pair has to be tested. Every matching pair meets all the bounds of at least one branch.
 *
 * <p>{@code o.code BETWEEN i.low AND i.high} is one branch, with an upper bound on {@code low} and
 * a lower bound on {@code high}. {@code o.a = i.a OR o.b = i.b} is two branches, each with both
 * bounds on one column.
 */
public record JoinBounds(List<List<Bound>> branches) {
  private static final int MOST_BRANCHES = 8;
  private static final int MOST_BOUNDS = 4;

  /**
   * An upper or a lower bound on an inner value. A NULL fails it, unless it is the open end of an
   * interval, as in {@code until IS NULL OR at < until}.
   */
  public record Bound(
      CorrelatedComparison comparison, boolean innerNullPasses, boolean outerNullPasses) {
    private Bound with(CorrelatedComparison other) {
      return new Bound(other, innerNullPasses, outerNullPasses);
    }
  }

  /** Empty if the condition has nothing to search by. */
  public static Optional<JoinBounds> of(Expr condition, Predicate<Column> isInner) {
    List<Bound> common = boundsIn(guarded(condition, isInner), isInner);
    List<Expr> conjuncts = condition.conjuncts();
    Stream<JoinBounds> disjunctions =
        IntStream.range(0, conjuncts.size())
            .mapToObj(i -> ofDisjunction(conjuncts.subList(0, i), conjuncts.get(i), isInner))
            .flatMap(Optional::stream);
    return Stream.concat(
            common.isEmpty() ? Stream.empty() : Stream.of(new JoinBounds(List.of(common))),
            disjunctions)
        .min(Comparator.comparing(bounds -> !bounds.areTwoSided()));
  }

  /** Whether each branch is closed at both ends, and so is likely to leave few rows. */
  public boolean areTwoSided() {
    return branches.stream()
        .allMatch(
            bounds ->
                bounds.stream().map(bound -> bound.comparison().isUpperBound()).distinct().count()
                    == 2);
  }

  /**
   * Looser bounds, which compare only so many first characters wherever the inner value is a
   * computed text. Texts that differ may have equal prefixes, so those bounds include their ends.
   */
  public JoinBounds onPrefixes(int characters) {
    return mapping(bound -> onPrefix(bound, characters));
  }

  private static Bound onPrefix(Bound bound, int characters) {
    CorrelatedComparison whole = bound.comparison();
    if (whole.inner() instanceof Column
        || !whole.inner().type().equals(DataType.TEXT)
        || !whole.outer().type().equals(DataType.TEXT)) {
      return bound;
    }
    UnaryOperator<Expr> prefix =
        text ->
            FunctionCall.of(ScalarFunction.LEFT, DataType.TEXT, text, Literal.bigint(characters));
    return bound.with(
        new CorrelatedComparison(
            whole.isUpperBound() ? ScalarFunction.LESS_OR_EQUAL : ScalarFunction.GREATER_OR_EQUAL,
            prefix.apply(whole.inner()),
            prefix.apply(whole.outer())));
  }

  /** Whether all bounds have the same value on one side, which is then a point in an interval. */
  public boolean shareOne(Function<CorrelatedComparison, Expr> side) {
    return branches.size() == 1
        && branches.getFirst().stream().map(Bound::comparison).map(side).distinct().count() == 1;
  }

  /**
   * The bounds by which a join searches one input. Beside keys, a bound that is open at one end
   * leaves too many of a key's rows to be worth a search.
   */
  public static Optional<JoinBounds> searchedBy(Join join, List<Column> inner) {
    return of(join.residual(), inner::contains)
        .filter(bounds -> join.keys().isEmpty() || bounds.areTwoSided());
  }

  private static Optional<JoinBounds> ofDisjunction(
      List<Expr> earlier, Expr conjunct, Predicate<Column> isInner) {
    if (!(conjunct instanceof FunctionCall call)
        || call.function() != ScalarFunction.OR
        || call.arguments().size() > MOST_BRANCHES
        || readsOneSide(call, isInner)) {
      return Optional.empty();
    }
    List<List<Bound>> branches = new ArrayList<>();
    for (Expr branch : call.arguments()) {
      List<Bound> own = boundsIn(withHashedKey(guarded(branch, isInner), isInner), isInner);
      Optional<JoinBounds> found =
          own.isEmpty() ? of(branch, isInner) : Optional.of(new JoinBounds(List.of(own)));
      if (found.isEmpty()) {
        return Optional.empty();
      }
      branches.addAll(found.get().branches());
    }
    return Optional.of(new JoinBounds(branches))
        .filter(_ -> branches.size() <= MOST_BRANCHES)
        .map(bounds -> bounds.guardedBy(earlier, isInner));
  }

  /** As {@link #guarded}, for tests before an OR. They come last, so that no branch walks them. */
  private JoinBounds guardedBy(List<Expr> earlier, Predicate<Column> isInner) {
    List<Expr> ofInner = earlier.stream().filter(one -> one.columns().allMatch(isInner)).toList();
    List<Expr> ofOuter =
        earlier.stream()
            .filter(one -> !one.columns().allMatch(isInner) && one.columns().noneMatch(isInner))
            .toList();
    return mapping(
        bound -> {
          CorrelatedComparison plain = bound.comparison();
          return bound.with(
              new CorrelatedComparison(
                  plain.function(),
                  onlyIf(ofInner, plain.inner()),
                  onlyIf(ofOuter, plain.outer())));
        });
  }

  private JoinBounds mapping(UnaryOperator<Bound> change) {
    return new JoinBounds(
        branches.stream().map(bounds -> bounds.stream().map(change).toList()).toList());
  }

  /**
   * The conjuncts that read both rows. In {@code i.is_number AND o.id = i.code::int}, a search must
   * not cast every code, so a computed value is NULL for rows that fail an earlier test of their
   * own.
   */
  private static List<Expr> guarded(Expr condition, Predicate<Column> isInner) {
    List<Expr> ofInner = new ArrayList<>();
    List<Expr> ofOuter = new ArrayList<>();
    List<Expr> conjuncts = new ArrayList<>();
    for (Expr conjunct : condition.conjuncts()) {
      if (conjunct.columns().allMatch(isInner)) {
        ofInner.add(conjunct);
      } else if (conjunct.columns().noneMatch(isInner)) {
        ofOuter.add(conjunct);
      } else {
        for (Expr test : PrefixBounds.of(conjunct)) {
          conjuncts.add(
              CorrelatedComparison.of(test, isInner)
                  .<Expr>map(
                      c ->
                          FunctionCall.predicate(
                              c.function(), onlyIf(ofInner, c.inner()), onlyIf(ofOuter, c.outer())))
                  .orElse(test));
        }
      }
    }
    return conjuncts;
  }

  private static boolean readsOneSide(Expr test, Predicate<Column> isInner) {
    return test.columns().allMatch(isInner) || test.columns().noneMatch(isInner);
  }

  private static Expr onlyIf(List<Expr> tests, Expr value) {
    return tests.isEmpty() || value instanceof Column
        ? value
        : FunctionCall.of(
            ScalarFunction.CASE,
            value.type(),
            Expr.and(List.copyOf(tests)),
            value,
            Literal.nullOf(value.type()));
  }

  /**
   * Rows are sorted by one value, which is not NULL. So a key of several columns, or one in which
   * NULLs match, is sought by its hash.
   */
  private static List<Expr> withHashedKey(List<Expr> conjuncts, Predicate<Column> isInner) {
    List<CorrelatedComparison> key =
        conjuncts.stream()
            .flatMap(conjunct -> CorrelatedComparison.of(conjunct, isInner).stream())
            .filter(c -> c.isEquality() && c.readsBothRows())
            .filter(c -> c.inner().type().keyType().equals(c.outer().type().keyType()))
            .toList();
    if (key.size() < 2 && key.stream().allMatch(c -> c.function() == ScalarFunction.EQUAL)) {
      return conjuncts;
    }
    Expr sameHash =
        FunctionCall.predicate(
            ScalarFunction.EQUAL,
            hashOf(key, CorrelatedComparison::inner),
            hashOf(key, CorrelatedComparison::outer));
    return Stream.concat(Stream.of(sameHash), conjuncts.stream()).toList();
  }

  /** NULL for a row that matches nothing because of a NULL. */
  private static Expr hashOf(
      List<CorrelatedComparison> key, Function<CorrelatedComparison, Expr> side) {
    List<Expr> present =
        key.stream()
            .filter(c -> c.function() == ScalarFunction.EQUAL)
            .<Expr>map(c -> FunctionCall.predicate(ScalarFunction.IS_NOT_NULL, side.apply(c)))
            .toList();
    Expr hash =
        new FunctionCall(ScalarFunction.KEY_HASH, key.stream().map(side).toList(), DataType.BIGINT);
    return onlyIf(present, hash);
  }

  /** Equalities come first, since the rows are sorted by the first bound. */
  private static List<Bound> boundsIn(List<Expr> conjuncts, Predicate<Column> isInner) {
    return conjuncts.stream()
        .flatMap(conjunct -> comparisonIn(conjunct, isInner).stream())
        .sorted(Comparator.comparing(bound -> bound.comparison().isBound()))
        .flatMap(JoinBounds::withoutEquality)
        .limit(MOST_BOUNDS)
        .toList();
  }

  private static Stream<Bound> withoutEquality(Bound bound) {
    CorrelatedComparison comparison = bound.comparison();
    return comparison.isBound()
        ? Stream.of(bound)
        : Stream.of(ScalarFunction.LESS_OR_EQUAL, ScalarFunction.GREATER_OR_EQUAL)
            .map(
                function ->
                    new CorrelatedComparison(function, comparison.inner(), comparison.outer()))
            .map(bound::with);
  }

  /** Recognizes a comparison, also in an OR with tests of its columns for NULL. */
  private static Optional<Bound> comparisonIn(Expr conjunct, Predicate<Column> isInner) {
    List<Column> openEnds = new ArrayList<>();
    List<Expr> others = new ArrayList<>();
    for (Expr disjunct : conjunct.disjuncts()) {
      if (disjunct instanceof FunctionCall test
          && test.function() == ScalarFunction.IS_NULL
          && test.argument(0) instanceof Column column) {
        openEnds.add(column);
      } else {
        others.add(disjunct);
      }
    }
    if (others.size() != 1) {
      return Optional.empty();
    }
    return CorrelatedComparison.of(others.getFirst(), isInner)
        .filter(c -> c.readsBothRows() && (c.isBound() || c.function() == ScalarFunction.EQUAL))
        .filter(
            c ->
                openEnds.stream()
                    .allMatch(end -> isNullWith(end, c.inner()) || isNullWith(end, c.outer())))
        .map(
            c ->
                new Bound(
                    c, openEnds.stream().anyMatch(isInner), !openEnds.stream().allMatch(isInner)));
  }

  /** Whether a value is NULL whenever the column is. */
  private static boolean isNullWith(Column column, Expr value) {
    return value.equals(column)
        || (value instanceof FunctionCall call
            && call.function().isStrict()
            && call.arguments().stream().anyMatch(argument -> isNullWith(column, argument)));
  }
}
