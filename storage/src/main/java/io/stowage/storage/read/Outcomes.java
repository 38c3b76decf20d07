package io.stowage.storage.read;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.Value;
import io.stowage.storage.format.Bounds;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The results that a condition may have for rows within some min/max statistics. It is
 * conservative: it may allow a result that no row has, but never excludes one that a row has. For
 * example, if a page has x from 5 to 9 and no NULLs, {@code x > 3} can only be true, {@code x > 9}
 * only false, and {@code x = 7} either.
 */
record Outcomes(boolean mayBeTrue, boolean mayBeFalse, boolean mayBeNull) {
  private static final Outcomes ANY = new Outcomes(true, true, true);
  private static final Outcomes TRUE = new Outcomes(true, false, false);

  static Outcomes of(Expr condition, Function<Column, Bounds> columns) {
    return switch (condition) {
      case Literal literal -> ofBoolean(Bounds.of(literal.value()));
      case Column column -> ofBoolean(columns.apply(column));
      case Call call -> ofCall(call, columns);
    };
  }

  boolean alwaysTrue() {
    return !mayBeFalse && !mayBeNull;
  }

  private static Outcomes ofBoolean(Bounds bounds) {
    return equal(bounds, Bounds.of(Value.TRUE));
  }

  private static Outcomes ofCall(Call call, Function<Column, Bounds> columns) {
    Stream<Outcomes> parts = call.arguments().stream().map(argument -> of(argument, columns));
    IntFunction<Bounds> argument = index -> boundsOf(call.argument(index), columns);
    return switch (call.function()) {
      case AND -> parts.reduce(TRUE, Outcomes::and);
      case OR -> parts.reduce(TRUE.not(), Outcomes::or);
      case NOT -> of(call.argument(0), columns).not();
      case IS_NULL -> isNull(argument.apply(0));
      case IS_NOT_NULL -> isNull(argument.apply(0)).not();
      case EQUAL -> equal(argument.apply(0), argument.apply(1));
      case NOT_EQUAL -> equal(argument.apply(0), argument.apply(1)).not();
      case LESS -> less(argument.apply(0), argument.apply(1));
      case GREATER -> less(argument.apply(1), argument.apply(0));
      case LESS_OR_EQUAL -> less(argument.apply(1), argument.apply(0)).not();
      case GREATER_OR_EQUAL -> less(argument.apply(0), argument.apply(1)).not();
      case IN -> in(argument, call.arguments().size());
      default -> ANY;
    };
  }

  private static Bounds boundsOf(Expr expression, Function<Column, Bounds> columns) {
    return switch (expression) {
      case Literal literal -> Bounds.of(literal.value());
      case Column column -> columns.apply(column);
      case Call _ -> Bounds.unknown(1, 1);
    };
  }

  private static Outcomes isNull(Bounds bounds) {
    return new Outcomes(bounds.nulls() > 0, bounds.values() > 0, false);
  }

  private static Outcomes less(Bounds a, Bounds b) {
    return comparison(
        a, b, Value.compare(a.min(), b.max()) < 0, Value.compare(a.max(), b.min()) >= 0);
  }

  private static Outcomes equal(Bounds a, Bounds b) {
    int low = Value.compare(a.min(), b.max());
    int high = Value.compare(a.max(), b.min());
    return comparison(a, b, low <= 0 && high >= 0, low != 0 || high != 0);
  }

  /**
   * {@code mayHold} and {@code mayFail} are used only if both sides have a known minimum and
   * maximum.
   */
  private static Outcomes comparison(Bounds a, Bounds b, boolean mayHold, boolean mayFail) {
    boolean meet = a.values() > 0 && b.values() > 0;
    boolean unknown = !a.isKnown() || !b.isKnown();
    return new Outcomes(
        meet && (unknown || mayHold), meet && (unknown || mayFail), a.nulls() + b.nulls() > 0);
  }

  /** Stops at the first literal that may match, since a list may be longer than a page. */
  private static Outcomes in(IntFunction<Bounds> argument, int count) {
    Bounds value = argument.apply(0);
    Outcomes found = TRUE.not();
    for (int i = 1; i < count; i++) {
      found = found.or(equal(value, argument.apply(i)));
      if (found.mayBeTrue) {
        return found.alwaysTrue() ? found : ANY;
      }
    }
    return found;
  }

  private Outcomes not() {
    return new Outcomes(/* mayBeTrue= */ mayBeFalse, /* mayBeFalse= */ mayBeTrue, mayBeNull);
  }

  private Outcomes and(Outcomes other) {
    return new Outcomes(
        mayBeTrue && other.mayBeTrue, mayBeFalse || other.mayBeFalse, mayBeNull || other.mayBeNull);
  }

  private Outcomes or(Outcomes other) {
    return not().and(other.not()).not();
  }
}
