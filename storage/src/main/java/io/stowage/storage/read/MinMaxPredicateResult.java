package io.stowage.storage.read;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.Value;
import io.stowage.storage.format.MinMaxStatistics;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * The results that a condition may have for rows within some min/max statistics. It is
 * conservative: it may allow a result that no row has, but never excludes one that a row has. For
 * example, if a page has x from 5 to 9 and no NULLs, {@code x > 3} can only be true, {@code x > 9}
 * only false, and {@code x = 7} either.
 */
record MinMaxPredicateResult(boolean mayBeTrue, boolean mayBeFalse, boolean mayBeNull) {
  private static final int PARTS_ALWAYS_READ = 32;
  private static final MinMaxPredicateResult ANY = new MinMaxPredicateResult(true, true, true);
  private static final MinMaxPredicateResult TRUE = new MinMaxPredicateResult(true, false, false);

  static MinMaxPredicateResult of(Expr condition, Function<Column, MinMaxStatistics> columns) {
    return switch (condition) {
      case Literal literal -> ofBoolean(MinMaxStatistics.of(literal.value()));
      case Column column -> ofBoolean(columns.apply(column));
      case FunctionCall call -> ofCall(call, columns);
    };
  }

  boolean alwaysTrue() {
    return !mayBeFalse && !mayBeNull;
  }

  private static MinMaxPredicateResult ofBoolean(MinMaxStatistics bounds) {
    return equal(bounds, MinMaxStatistics.of(Value.TRUE));
  }

  private static MinMaxPredicateResult ofCall(
      FunctionCall call, Function<Column, MinMaxStatistics> columns) {
    IntFunction<MinMaxPredicateResult> part = index -> of(call.argument(index), columns);
    IntFunction<MinMaxStatistics> argument = index -> boundsOf(call.argument(index), columns);
    return switch (call.function()) {
      case AND -> any(index -> part.apply(index).not(), call.arguments().size()).not();
      case OR -> any(part, call.arguments().size());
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

  /** The OR of some parts. Of very many, it looks no further once one of them may be true. */
  private static MinMaxPredicateResult any(IntFunction<MinMaxPredicateResult> part, int count) {
    MinMaxPredicateResult found = TRUE.not();
    for (int i = 0; i < count; i++) {
      if (i >= PARTS_ALWAYS_READ && found.mayBeTrue) {
        return found.alwaysTrue() ? found : found.or(ANY);
      }
      found = found.or(part.apply(i));
    }
    return found;
  }

  private static MinMaxStatistics boundsOf(
      Expr expression, Function<Column, MinMaxStatistics> columns) {
    return switch (expression) {
      case Literal literal -> MinMaxStatistics.of(literal.value());
      case Column column -> columns.apply(column);
      case FunctionCall _ -> MinMaxStatistics.unknown(1, 1);
    };
  }

  private static MinMaxPredicateResult isNull(MinMaxStatistics bounds) {
    return new MinMaxPredicateResult(bounds.nulls() > 0, bounds.values() > 0, false);
  }

  private static MinMaxPredicateResult less(MinMaxStatistics a, MinMaxStatistics b) {
    return comparison(
        a, b, Value.compare(a.min(), b.max()) < 0, Value.compare(a.max(), b.min()) >= 0);
  }

  private static MinMaxPredicateResult equal(MinMaxStatistics a, MinMaxStatistics b) {
    int low = Value.compare(a.min(), b.max());
    int high = Value.compare(a.max(), b.min());
    return comparison(a, b, low <= 0 && high >= 0, low != 0 || high != 0);
  }

  /**
   * {@code mayHold} and {@code mayFail} are used only if both sides have a known minimum and
   * maximum.
   */
  private static MinMaxPredicateResult comparison(
      MinMaxStatistics a, MinMaxStatistics b, boolean mayHold, boolean mayFail) {
    boolean meet = a.values() > 0 && b.values() > 0;
    boolean unknown = !a.isKnown() || !b.isKnown();
    return new MinMaxPredicateResult(
        meet && (unknown || mayHold), meet && (unknown || mayFail), a.nulls() + b.nulls() > 0);
  }

  /** Stops at the first literal that may match, since a list may be longer than a page. */
  private static MinMaxPredicateResult in(IntFunction<MinMaxStatistics> argument, int count) {
    MinMaxStatistics value = argument.apply(0);
    MinMaxPredicateResult found = TRUE.not();
    for (int i = 1; i < count; i++) {
      found = found.or(equal(value, argument.apply(i)));
      if (found.mayBeTrue) {
        return found.alwaysTrue() ? found : ANY;
      }
    }
    return found;
  }

  private MinMaxPredicateResult not() {
    return new MinMaxPredicateResult(
        /* mayBeTrue= */ mayBeFalse, /* mayBeFalse= */ mayBeTrue, mayBeNull);
  }

  private MinMaxPredicateResult and(MinMaxPredicateResult other) {
    return new MinMaxPredicateResult(
        mayBeTrue && other.mayBeTrue, mayBeFalse || other.mayBeFalse, mayBeNull || other.mayBeNull);
  }

  private MinMaxPredicateResult or(MinMaxPredicateResult other) {
    return not().and(other.not()).not();
  }
}
