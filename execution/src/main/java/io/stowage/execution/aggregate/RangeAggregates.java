package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.type.DataType;
import org.jspecify.annotations.Nullable;

/** COUNT, SUM, MIN, MAX, BOOL_AND and BOOL_OR of numbers, without any state. */
public final class RangeAggregates {
  private RangeAggregates() {}

  /** A call's result for each range, or null for another function or form of vector. */
  public static @Nullable Vector of(
      AggregateCall call, AggregateArgumentReader reader, Batch batch, RowRanges ranges) {
    if (!computes(call)) {
      return null;
    }
    Vector argument = reader.unfiltered(batch);
    return argument.isAllNull() && call.function() != AggregateFunction.COUNT
        ? Vector.allNull(call.output().type(), ranges.size)
        : of(call, argument, reader.counted(batch, ranges.arena), ranges);
  }

  /** Likewise, of an argument that has been filtered already. */
  public static @Nullable Vector of(AggregateCall call, Vector argument, RowRanges ranges) {
    boolean[] nulls = argument.nulls();
    return of(
        call,
        argument,
        nulls == null ? null : NullMasks.present(nulls, argument.size(), ranges.arena),
        ranges);
  }

  /** False if no vector of this call's argument would have a result. */
  public static boolean computes(AggregateCall call) {
    DataType type = call.output().type();
    return switch (call.function()) {
      case SUM -> !type.isByteString();
      case COUNT, MIN, MAX, BOOL_AND, BOOL_OR -> !type.isByteString() && !type.isFloatingPoint();
      default -> false;
    };
  }

  private static @Nullable Vector of(
      AggregateCall call, Vector argument, int @Nullable [] counted, RowRanges ranges) {
    AggregateFunction function = call.function();
    if (function == AggregateFunction.COUNT) {
      int[] counts = RangeTotals.counts(counted, argument.size(), ranges);
      return LongVector.coded(counts, 0, 1, ranges.longest(), null, ranges.size, ranges.arena);
    }
    if (function == AggregateFunction.SUM) {
      return RangeTotals.sums(
          argument.drawingFrom(ranges.arena), counted, call.output().type(), ranges);
    }
    boolean greatest = function == AggregateFunction.MAX || function == AggregateFunction.BOOL_OR;
    return RangeExtremes.of(argument, counted, greatest, ranges);
  }
}
