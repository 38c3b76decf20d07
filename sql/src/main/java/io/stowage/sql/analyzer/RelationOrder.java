package io.stowage.sql.analyzer;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.sql.rewrite.draft.ColumnRenaming;
import io.stowage.sql.typing.BoundExpression;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The order of a bound relation's rows, in columns of its plan that its users do not see. For
 * {@code (SELECT * FROM routes ORDER BY day) r, unnest(stops)} the keys are the day, the route's
 * row id and the stop's ordinal. Keys that nothing reads are dropped from the plan.
 *
 * @param keys the order in which collecting aggregates, windows and ON CONFLICT take the rows
 * @param sorted the order that a LIMIT and a client get. Only an ORDER BY or the elements of a lone
 *     array ask for that sort, so a LIMIT of a long series or of a union can stop early.
 */
record RelationOrder(List<SortKey> keys, List<SortKey> sorted, Ties ties) {
  static final RelationOrder NONE = new RelationOrder(List.of(), List.of(), Ties.UNORDERED);
  static final RelationOrder ONE_ROW = new RelationOrder(List.of(), List.of(), Ties.NONE);

  /** What is known of the rows that agree in all keys, from the most to the least. */
  enum Ties {
    /** There are no such rows. */
    NONE,
    /** Any order of them is right. */
    UNORDERED,
    /** They have an order, for which {@link RelationOrderPlanner} has not yet been asked. */
    DEFERRED;

    Ties or(Ties other) {
      return compareTo(other) < 0 ? other : this;
    }
  }

  /** By a column in which no two rows agree. */
  static RelationOrder byPosition(SortKey position) {
    return new RelationOrder(List.of(position), List.of(), Ties.NONE);
  }

  static RelationOrder ofElements(Column ordinal) {
    return ONE_ROW.sortedBy(List.of(SortKey.ascending(ordinal)));
  }

  /** After an ORDER BY, which leaves its ties in this order. */
  RelationOrder sortedBy(List<SortKey> orderBy) {
    return new RelationOrder(both(orderBy, keys), orderBy, ties);
  }

  /** The order of a join of these rows with others. */
  RelationOrder joinedWith(RelationOrder other) {
    return new RelationOrder(both(keys, other.keys), List.of(), ties.or(other.ties));
  }

  /** The order once a function of the select list has made several rows of each. */
  RelationOrder expandedBy(RelationOrder elements) {
    return new RelationOrder(
        both(keys, elements.keys),
        sorted.isEmpty() && !equals(ONE_ROW) ? sorted : both(sorted, elements.sorted),
        ties.or(elements.ties));
  }

  RelationOrder deferred() {
    return new RelationOrder(keys, sorted, Ties.DEFERRED);
  }

  RelationOrder renamed(ColumnRenaming renaming) {
    UnaryOperator<SortKey> copy =
        key -> new SortKey(renaming.column(key.column()), key.direction());
    return new RelationOrder(
        keys.stream().map(copy).toList(), sorted.stream().map(copy).toList(), ties);
  }

  /** These fields, and the columns that a plan must also keep for the order to hold. */
  List<BoundExpression> keptBeside(List<BoundExpression> fields) {
    return Stream.concat(
            fields.stream(), keys.stream().map(key -> BoundExpression.of(key.column())))
        .toList();
  }

  static List<SortKey> both(List<SortKey> first, List<SortKey> then) {
    Map<Column, SortKey> all = new LinkedHashMap<>();
    Stream.concat(first.stream(), then.stream()).forEach(key -> all.putIfAbsent(key.column(), key));
    return List.copyOf(all.values());
  }
}
