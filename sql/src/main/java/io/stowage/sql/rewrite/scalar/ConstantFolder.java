package io.stowage.sql.rewrite.scalar;

import io.stowage.columns.expression.CompiledProjection;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;

/** Computes calls on literals, with the kernels that the workers would use. */
public final class ConstantFolder {
  static final long MICROS_PER_DAY = 86_400_000_000L;

  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  /** A literal is sent to every worker with every stage that holds it. */
  private static final int LONGEST_TEXT = 1024;

  /**
   * A call that needs more text than this, as an argument or on the way, is left to the workers.
   */
  private static final int MOST_TEXT_TO_FOLD = 16 << 10;

  private ConstantFolder() {}

  /**
   * The value of a call whose arguments are literals. A call that fails has none: it stays, and
   * fails if a row ever reaches it.
   */
  static Optional<Literal> fold(FunctionCall call) {
    try {
      Value value =
          RowSizeAndCancellationGuard.current()
              .withRowBytes(MOST_TEXT_TO_FOLD)
              .apply(() -> compute(call))
              .value();
      boolean bulky = Value.characters(value) > LONGEST_TEXT;
      return bulky ? Optional.empty() : Optional.of(new Literal(value, call.type()));
    } catch (StowageException _) {
      RowSizeAndCancellationGuard.checkCancelled();
      return Optional.empty();
    }
  }

  /** The value of an expression that reads no column, or the error that a worker would raise. */
  public static Literal compute(Expr constant) {
    Batch row =
        CompiledProjection.compile(List.of(constant), List.of()).apply(Batch.of(1, List.of()));
    return new Literal(row.column(0).value(0, constant.type()), constant.type());
  }

  /** A literal as a number, which for a DATE or TIMESTAMP counts its units. */
  static Optional<BigDecimal> numberOf(Literal literal) {
    return switch (literal.value()) {
      case Value.Whole(long whole) -> Optional.of(BigDecimal.valueOf(whole));
      case Value.Exact(BigDecimal exact) -> Optional.of(exact);
      case Value.Real(double real) when Double.isFinite(real) -> Optional.of(new BigDecimal(real));
      case Value.Real _, Value.Text _, Value.Binary _, Value.Null _ -> Optional.empty();
    };
  }

  /** The inverse of {@link #numberOf}, rounding to a declared scale; empty if out of its range. */
  static Optional<Literal> literalOf(BigDecimal number, DataType type) {
    BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
    boolean fits =
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT ->
              rounded.unscaledValue().bitLength() < type.width() * Byte.SIZE;
          case DECIMAL -> rounded.precision() <= type.precision();
          case DATE -> isOrdinaryDay(rounded.doubleValue());
          case TIMESTAMP, TIMESTAMPTZ -> isOrdinaryDay(rounded.doubleValue() / MICROS_PER_DAY);
          case BOOLEAN,
              DOUBLE,
              REAL,
              TEXT,
              UUID,
              BYTEA,
              BYTES,
              TIME,
              INTERVAL,
              JSON,
              JSONB,
              ARRAY ->
              false;
        };
    boolean decimal = type.kind() == DataType.Kind.DECIMAL;
    Value value =
        decimal
            ? new Value.Exact(rounded.setScale(Math.max(type.scale(), 0), RoundingMode.UNNECESSARY))
            : new Value.Whole(rounded.longValue());
    return fits ? Optional.of(new Literal(value, type)) : Optional.empty();
  }

  private static boolean isOrdinaryDay(double day) {
    return FIRST_DAY <= day && day <= LAST_DAY;
  }
}
