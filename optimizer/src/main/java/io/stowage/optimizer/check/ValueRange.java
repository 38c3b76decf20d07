package io.stowage.optimizer.check;

import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Values that one key may have: perhaps NULL, and perhaps those between two ends. An absent end is
 * unbounded.
 */
record ValueRange(boolean hasNull, boolean hasValues, Optional<End> low, Optional<End> high) {
  static final ValueRange ANY = new ValueRange(true, true, Optional.empty(), Optional.empty());
  static final ValueRange NOT_NULL =
      new ValueRange(false, true, Optional.empty(), Optional.empty());
  static final ValueRange NULL = new ValueRange(true, false, Optional.empty(), Optional.empty());

  private static final int MAX_LISTED = 1 << 12;

  record End(Value value, boolean inclusive) {}

  static ValueRange from(Value value, boolean inclusive, DataType type) {
    return new ValueRange(
        false, true, Optional.of(end(value, inclusive, type, 1)), Optional.empty());
  }

  static ValueRange upTo(Value value, boolean inclusive, DataType type) {
    return new ValueRange(
        false, true, Optional.empty(), Optional.of(end(value, inclusive, type, -1)));
  }

  static ValueRange only(Value value, DataType type) {
    return value.equals(Value.NULL) ? NULL : from(value, true, type).and(upTo(value, true, type));
  }

  boolean isEmpty() {
    return !hasNull && !hasValues;
  }

  ValueRange and(ValueRange other) {
    Optional<End> from = tighter(low, other.low, 1);
    Optional<End> to = tighter(high, other.high, -1);
    boolean open = true;
    if (from.isPresent() && to.isPresent()) {
      int order = Value.compare(from.get().value(), to.get().value());
      open = order < 0 || (order == 0 && from.get().inclusive() && to.get().inclusive());
    }
    return new ValueRange(hasNull && other.hasNull, hasValues && other.hasValues && open, from, to);
  }

  /** Every member, if there are few. */
  Optional<List<Value>> listed() {
    List<Value> members = new ArrayList<>(hasNull ? List.of(Value.NULL) : List.of());
    if (!hasValues) {
      return Optional.of(members);
    }
    if (low.isEmpty() || high.isEmpty()) {
      return Optional.empty();
    }
    Value last = high.get().value();
    Value next = low.get().value();
    while (Value.compare(next, last) < 0) {
      if (!(next instanceof Value.Whole(long whole)) || members.size() == MAX_LISTED) {
        return Optional.empty();
      }
      members.add(next);
      next = new Value.Whole(whole + 1);
    }
    members.add(last);
    return Optional.of(members);
  }

  /**
   * Where the member that comes first in a direction, or last, lies against a bound: negative if
   * before it, zero if at it.
   */
  int compareExtreme(boolean first, SortDirection direction, Value bound) {
    int outward = first ? -1 : 1;
    if (!hasValues || (hasNull && direction.nullsFirst() == first)) {
      return direction.compare(Value.NULL, bound);
    }
    if (bound.equals(Value.NULL)) {
      return direction.nullsFirst() ? 1 : -1;
    }
    Optional<End> extreme = first == direction.descending() ? high : low;
    int order = extreme.map(end -> direction.compare(end.value(), bound)).orElse(outward);
    return order == 0 && !extreme.orElseThrow().inclusive() ? -outward : order;
  }

  /** Moves an end {@code inward} onto a value of the type, where its values come in steps. */
  private static End end(Value value, boolean inclusive, DataType type, int inward) {
    if (value instanceof Value.Whole(long whole)
        && !inclusive
        && whole != Long.MIN_VALUE
        && whole != Long.MAX_VALUE) {
      return new End(new Value.Whole(whole + inward), true);
    }
    if (value instanceof Value.Exact(BigDecimal exact) && !type.equals(NumericType.PLAIN)) {
      BigDecimal onStep =
          exact.setScale(type.scale(), inward > 0 ? RoundingMode.CEILING : RoundingMode.FLOOR);
      boolean excluded = !inclusive && onStep.compareTo(exact) == 0;
      return new End(
          new Value.Exact(excluded ? onStep.add(BigDecimal.valueOf(inward, type.scale())) : onStep),
          true);
    }
    return new End(value, inclusive);
  }

  private static Optional<End> tighter(Optional<End> a, Optional<End> b, int inward) {
    if (a.isEmpty() || b.isEmpty()) {
      return a.isEmpty() ? b : a;
    }
    int order = inward * Value.compare(a.get().value(), b.get().value());
    return order > 0 || (order == 0 && !a.get().inclusive()) ? a : b;
  }
}
