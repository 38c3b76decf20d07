package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.CorrelatedComparison;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinBounds;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.optimizer.estimate.ColumnEstimate;
import io.stowage.optimizer.estimate.JoinKeySelectivity;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.estimate.RoundEstimates;
import io.stowage.optimizer.estimate.SelectivityEstimator;
import io.stowage.optimizer.fact.LogicalFacts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A tree of inner joins, flattened into its relations, its classes of equated columns, and its
 * other conditions. A set of relations is represented as a bit mask.
 */
final class JoinGraph {
  private static final int MOST_RELATIONS = Long.SIZE - 1;

  /** Periods and zones seldom overlap. */
  private static final double INTERVALS_PER_POINT = 2;

  private final List<MemoGroup> relations = new ArrayList<>();
  private final Map<Column, Integer> owners = new HashMap<>();
  private final List<KeyClass> classes = new ArrayList<>();
  private final Map<Column, KeyClass> classOfMember = new HashMap<>();
  private final List<Condition> conditions = new ArrayList<>();
  private final List<SearchedPair> searched = new ArrayList<>();
  private final List<Column> output;
  private final Map<Long, Double> rows = new HashMap<>();

  /**
   * Columns that must all be equal, one from each of {@code relations}. Any two may be joined,
   * though the query linked them only through a third.
   *
   * @param members those that are returned anyway come first
   * @param distinct for each relation, the distinct values of its member
   */
  private record KeyClass(List<Column> members, long relations, List<Double> distinct) {}

  /** A key class between a set and one more relation, with its distinct values in each. */
  private record Link(long relations, double earlier, double last) {}

  private record Condition(Expr test, long relations, double selectivity) {}

  /**
   * Two relations that can be joined without keys, by a search for their {@link JoinBounds}.
   *
   * @param intervals the one whose intervals hold a value of the other, or else 0
   */
  private record SearchedPair(long relations, long intervals) {
    boolean spans(long left, long right) {
      return (relations & left) != 0 && (relations & right) != 0;
    }
  }

  private JoinGraph(List<Column> output) {
    this.output = output;
  }

  static JoinGraph of(
      LogicalPlan tree, Function<LogicalPlan, MemoGroup> relation, MemoFingerprint fingerprint) {
    JoinGraph graph = new JoinGraph(tree.columns());
    List<Join> joins = new ArrayList<>();
    graph.takeApart(tree, joins, relation);
    EquatedColumns equated = new EquatedColumns();
    for (Join join : joins) {
      fingerprint.addOperator(join);
      join.residual().conjuncts().forEach(graph::addCondition);
      for (Join.Key key : join.keys()) {
        if (key.nullSafe()) {
          graph.addCondition(
              FunctionCall.predicate(ScalarFunction.NOT_DISTINCT, key.left(), key.right()));
        } else {
          equated.add(key.left(), key.right());
        }
      }
    }
    equated.classes.values().forEach(graph::addClass);
    graph.findSearchedPairs();
    graph.relations.forEach(input -> fingerprint.add(input.columns(), input.estimate().rows()));
    graph.conditions.forEach(condition -> fingerprint.add(condition.selectivity()));
    return graph;
  }

  private void findSearchedPairs() {
    Map<Long, List<Expr>> byPair = new LinkedHashMap<>();
    for (Condition condition : conditions) {
      if (Long.bitCount(condition.relations()) == 2) {
        byPair.computeIfAbsent(condition.relations(), _ -> new ArrayList<>()).add(condition.test());
      }
    }
    byPair.forEach(
        (pair, tests) -> {
          long inner = Long.lowestOneBit(pair);
          JoinBounds.of(Expr.and(tests), column -> isIn(column, inner))
              .filter(JoinBounds::areTwoSided)
              .ifPresent(
                  bounds -> {
                    long intervals =
                        (bounds.shareOne(CorrelatedComparison::outer) ? inner : 0)
                            | (bounds.shareOne(CorrelatedComparison::inner) ? pair ^ inner : 0);
                    searched.add(new SearchedPair(pair, Long.lowestOneBit(intervals)));
                  });
        });
  }

  private void takeApart(
      LogicalPlan plan, List<Join> joins, Function<LogicalPlan, MemoGroup> relation) {
    if (plan.isInnerJoin() && joins.size() + 1 < MOST_RELATIONS) {
      joins.add((Join) plan.operator());
      plan.inputs().forEach(input -> takeApart(input, joins, relation));
    } else {
      MemoGroup group = relation.apply(plan);
      group.columns().forEach(column -> owners.put(column, relations.size()));
      relations.add(group);
    }
  }

  /** Classes of equal columns, in the order in which they last grew. */
  private static final class EquatedColumns {
    private final Map<Column, Column> leaders = new HashMap<>();
    private final Map<Column, Set<Column>> classes = new LinkedHashMap<>();

    void add(Column a, Column b) {
      Column leader = leaders.getOrDefault(a, a);
      Set<Column> joined = take(a);
      for (Column member : take(b)) {
        joined.add(member);
        leaders.put(member, leader);
      }
      classes.put(leader, joined);
    }

    private Set<Column> take(Column member) {
      Set<Column> known = classes.remove(leaders.getOrDefault(member, member));
      return known != null ? known : new LinkedHashSet<>(List.of(member));
    }
  }

  private void addClass(Set<Column> equal) {
    Map<Integer, Column> members = new LinkedHashMap<>();
    Comparator<Column> returnedFirst =
        Comparator.comparing((Column c) -> !output.contains(c)).thenComparingInt(Column::id);
    for (Column column : equal.stream().sorted(returnedFirst).toList()) {
      Column sibling = members.putIfAbsent(owner(column), column);
      if (sibling != null) {
        addCondition(FunctionCall.predicate(ScalarFunction.EQUAL, sibling, column));
      }
    }
    classes.add(
        new KeyClass(
            List.copyOf(members.values()),
            relationsOf(members.values().stream()),
            distinctByRelation(members.values())));
    members.values().forEach(member -> classOfMember.put(member, classes.getLast()));
  }

  private void addCondition(Expr test) {
    long read = relationsOf(test.columns());
    conditions.add(
        new Condition(
            test,
            read == 0 ? 1 : read,
            RoundEstimates.of(SelectivityEstimator.of(test, this::estimate))));
  }

  int size() {
    return relations.size();
  }

  long all() {
    return (1L << relations.size()) - 1;
  }

  /** The relation in a set of one. */
  MemoGroup relation(long set) {
    return relations.get(Long.numberOfTrailingZeros(set));
  }

  /** The key classes, as a bit mask, that link two sets. */
  long links(long left, long right) {
    long links = 0;
    for (int i = 0; i < classes.size(); i++) {
      long members = classes.get(i).relations();
      if ((members & left) != 0 && (members & right) != 0) {
        links |= 1L << i;
      }
    }
    return links;
  }

  /** Whether two sets can be joined without testing every pair of their rows. */
  boolean connects(long left, long right) {
    for (SearchedPair pair : searched) {
      if (pair.spans(left, right)) {
        return true;
      }
    }
    return links(left, right) != 0;
  }

  /**
   * For each routing that a join could use, the key classes that it needs.
   *
   * @param stored reads the rows of {@code set}: one relation, or a stored join of two
   */
  List<Long> storedKeys(long set, MemoGroup stored) {
    return stored.offers().routings().stream()
        .map(offer -> classesOf(offer.keys(), set, stored.facts()))
        .filter(needed -> needed != 0)
        .toList();
  }

  private long classesOf(List<ColumnOrLiteral> keys, long set, LogicalFacts facts) {
    long needed = 0;
    for (ColumnOrLiteral key : keys) {
      OptionalInt found =
          IntStream.range(0, classes.size())
              .filter(
                  i ->
                      (classes.get(i).relations() & set) != 0
                          && facts.same(member(classes.get(i), set), key))
              .findFirst();
      if (found.isEmpty() && key instanceof Column) {
        return 0;
      }
      needed |= found.isPresent() ? 1L << found.getAsInt() : 0;
    }
    return needed;
  }

  /** The join of two disjoint sets. */
  Join join(long left, long right) {
    RowSizeAndCancellationGuard.checkCancelled();
    List<Join.Key> keys = new ArrayList<>();
    for (KeyClass keyClass : classes) {
      if ((keyClass.relations() & left) != 0 && (keyClass.relations() & right) != 0) {
        keys.add(new Join.Key(member(keyClass, left), member(keyClass, right), false));
      }
    }
    List<Expr> residual = new ArrayList<>();
    for (Condition condition : conditions) {
      if (isApplied(condition, left | right)
          && !isApplied(condition, left)
          && !isApplied(condition, right)) {
        nullSafeKey(condition.test(), left)
            .ifPresentOrElse(keys::add, () -> residual.add(condition.test()));
      }
    }
    return new Join(JoinKind.INNER, keys, Expr.and(residual), columns(left | right));
  }

  private Optional<Join.Key> nullSafeKey(Expr test, long left) {
    if (test instanceof FunctionCall call
        && call.function() == ScalarFunction.NOT_DISTINCT
        && call.argument(0) instanceof Column a
        && call.argument(1) instanceof Column b
        && a.type().keyType().equals(b.type().keyType())
        && isIn(a, left) != isIn(b, left)) {
      return Optional.of(isIn(a, left) ? new Join.Key(a, b, true) : new Join.Key(b, a, true));
    }
    return Optional.empty();
  }

  /** The columns of a set that are still needed above it. */
  List<Column> columns(long set) {
    if (Long.bitCount(set) == 1) {
      return relation(set).columns();
    }
    Set<Column> needed = new LinkedHashSet<>(output);
    for (KeyClass keyClass : classes) {
      if ((keyClass.relations() & set) != 0 && (keyClass.relations() & ~set) != 0) {
        needed.add(member(keyClass, set));
      }
    }
    conditions.stream()
        .filter(c -> !isApplied(c, set))
        .flatMap(c -> c.test().columns())
        .forEach(needed::add);
    return needed.stream().filter(column -> isIn(column, set)).toList();
  }

  /** The estimated rows of the join of a set. It is the same for every join order. */
  double rows(long set) {
    if (Long.bitCount(set) == 1) {
      return relation(set).estimate().rows();
    }
    Double known = rows.get(set);
    if (known == null) {
      known = rowsAfterJoining(set ^ Long.highestOneBit(set), Long.highestOneBit(set));
      rows.put(set, known);
    }
    return known;
  }

  private double rowsAfterJoining(long earlier, long last) {
    double count = rows(earlier) * rows(last) * shareMatchingInKeys(earlier, last);
    for (Condition condition : conditions) {
      if (isApplied(condition, earlier | last) && !isApplied(condition, earlier)) {
        count *= condition.selectivity();
      }
    }
    for (SearchedPair pair : searched) {
      if (pair.intervals() != 0 && pair.spans(earlier, last)) {
        count = Math.min(count, INTERVALS_PER_POINT * rows((earlier | last) ^ pair.intervals()));
      }
    }
    return Math.min(count, Double.MAX_VALUE / 1e100);
  }

  /**
   * The keys that one earlier relation has together are one compound key. Those of different
   * relations are independent, but each sees only the rows of {@code last} that the keys before it
   * have left. Of 73,000 dates, 260 match the days of an inventory, and those have 260 weeks and
   * not 10,000 to match with the week of a sale.
   */
  private double shareMatchingInKeys(long earlier, long last) {
    List<Link> linking = new ArrayList<>();
    for (KeyClass keyClass : classes) {
      if ((keyClass.relations() & earlier) != 0 && (keyClass.relations() & last) != 0) {
        linking.add(
            new Link(keyClass.relations(), distinct(keyClass, earlier), distinct(keyClass, last)));
      }
    }
    linking.sort(Comparator.comparingDouble(key -> key.earlier() / key.last()));
    double share = 1;
    double left = Double.MAX_VALUE;
    while (!linking.isEmpty()) {
      JoinKeySelectivity match = new JoinKeySelectivity();
      long holders = earlier;
      double kept = 1;
      for (Iterator<Link> keys = linking.iterator(); keys.hasNext(); ) {
        Link key = keys.next();
        if ((key.relations() & holders) != 0) {
          holders &= key.relations();
          double own = Math.min(left, key.last());
          match.add(key.earlier(), own);
          kept = Math.min(kept, key.earlier() / own);
          keys.remove();
        }
      }
      left = Math.min(left, rows(last));
      share *= match.share(rowsOfLargest(holders), left);
      left = Math.max(1, left * kept);
    }
    return share;
  }

  private double rowsOfLargest(long set) {
    double most = 1;
    for (long rest = set; rest != 0; rest &= rest - 1) {
      most = Math.max(most, relation(rest).estimate().rows());
    }
    return most;
  }

  OutputEstimate estimate(long set) {
    double[] matched = new double[relations.size()];
    Arrays.fill(matched, Double.MAX_VALUE);
    for (KeyClass keyClass : classes) {
      double common = distinct(keyClass, set);
      for (long rest = keyClass.relations() & set; rest != 0; rest &= rest - 1) {
        int owner = Long.numberOfTrailingZeros(rest);
        double share = common / keyClass.distinct().get(owner);
        if (share < 1) {
          matched[owner] = Math.min(matched[owner], Math.max(1, share * rows(1L << owner)));
        }
      }
    }
    return OutputEstimate.of(
        rows(set),
        columns(set),
        column -> {
          ColumnEstimate own = estimate(column).ofMatchedRows(matched[owner(column)]);
          KeyClass keyClass = classOfMember.get(column);
          return keyClass == null ? own : own.withDistinct(distinct(keyClass, set));
        });
  }

  private ColumnEstimate estimate(Column column) {
    return relations.get(owner(column)).estimate().column(column);
  }

  private List<Double> distinctByRelation(Collection<Column> members) {
    List<Double> distinct =
        new ArrayList<>(Collections.nCopies(relations.size(), Double.MAX_VALUE));
    members.forEach(member -> distinct.set(owner(member), estimate(member).distinct()));
    return distinct;
  }

  private double distinct(KeyClass keyClass, long set) {
    double fewest = Double.MAX_VALUE;
    for (long rest = keyClass.relations() & set; rest != 0; rest &= rest - 1) {
      fewest = Math.min(fewest, keyClass.distinct().get(Long.numberOfTrailingZeros(rest)));
    }
    return fewest;
  }

  /** The member that stands for a class in a set. It is the same one in whichever half holds it. */
  private Column member(KeyClass keyClass, long set) {
    for (Column member : keyClass.members()) {
      if (isIn(member, set)) {
        return member;
      }
    }
    throw new IllegalArgumentException("the class has no member in the set");
  }

  /** A condition is tested by the first join that has all its columns. */
  private static boolean isApplied(Condition condition, long set) {
    return Long.bitCount(set) > 1 && (condition.relations() & ~set) == 0;
  }

  private boolean isIn(Column column, long set) {
    return (set >> owner(column) & 1) != 0;
  }

  private long relationsOf(Stream<Column> columns) {
    return columns.mapToLong(column -> 1L << owner(column)).reduce(0, (a, b) -> a | b);
  }

  private int owner(Column column) {
    return Objects.requireNonNull(owners.get(column), () -> "no input of the join has " + column);
  }
}
