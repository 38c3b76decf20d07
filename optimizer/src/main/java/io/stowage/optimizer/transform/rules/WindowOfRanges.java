package io.stowage.optimizer.transform.rules;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.type.DataType;
import io.stowage.optimizer.transform.TransformationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Computes window functions, for {@link SplitLargeWindow}, from their values within a range of rows
 * and from the totals of the other ranges. It collects the calls that each of three operators
 * needs.
 */
final class WindowOfRanges {

  private static final Literal ONE = Literal.bigint(1);
  private static final WindowFrame EARLIER =
      new WindowFrame(WindowFrame.Unit.ROWS, Optional.empty(), Optional.of(Literal.bigint(-1)));
  private static final Set<AggregateFunction> RUNNING =
      Set.of(
          AggregateFunction.COUNT,
          AggregateFunction.SUM,
          AggregateFunction.MIN,
          AggregateFunction.MAX);

  /** Over the rows of one range. */
  final List<WindowCall> withinRange = new ArrayList<>();

  /** The totals of each range. */
  final List<AggregateCall> ofRange = new ArrayList<>();

  /** Over those totals. */
  final List<WindowCall> acrossRanges = new ArrayList<>();

  private final TransformationContext context;

  WindowOfRanges(TransformationContext context) {
    this.context = context;
  }

  /** Functions that look at neighbouring rows would need rows of the next range. */
  static boolean canCombine(WindowCall call) {
    return switch (call) {
      case WindowCall.Ranking _, WindowCall.Ntile _ -> true;
      case WindowCall.LeadOrLag _, WindowCall.NthValue _ -> false;
      case WindowCall.FramedAggregate(AggregateCall aggregate, WindowFrame frame) ->
          RUNNING.contains(aggregate.function())
              && AggregateSplitter.canSplit(aggregate)
              && !(aggregate.function().ignoresDuplicates()
                  && aggregate.output().type().equalValuesMayDiffer())
              && frame.start().isEmpty()
              && (frame.end().isEmpty() || frame.end().equals(WindowFrame.CURRENT_ROW));
    };
  }

  Expr valueOf(WindowCall call) {
    return switch (call) {
      case WindowCall.Ranking(Column _, WindowCall.Ranking.Kind kind) -> ranking(kind);
      case WindowCall.Ntile(Column output, long tiles) ->
          FunctionCall.of(ScalarFunction.CAST, output.type(), tile(Literal.bigint(tiles)));
      case WindowCall.FramedAggregate(AggregateCall aggregate, WindowFrame frame) ->
          frame.end().isEmpty()
              ? ofRanges(aggregate, WindowFrame.WHOLE)
              : running(aggregate, frame);
      case WindowCall.LeadOrLag _, WindowCall.NthValue _ ->
          throw new IllegalArgumentException(call + " cannot be combined");
    };
  }

  private Expr ranking(WindowCall.Ranking.Kind kind) {
    return switch (kind) {
      case ROW_NUMBER, RANK -> added(local(kind), ofRanges(rows(), EARLIER));
      case DENSE_RANK -> {
        Column local = local(kind);
        AggregateCall peerGroups =
            new AggregateCall(local, AggregateFunction.MAX, Optional.of(local), Optional.empty());
        yield added(local, ofRanges(peerGroups, AggregateFunction.SUM, EARLIER));
      }
      case PERCENT_RANK ->
          share(
              call(ScalarFunction.SUBTRACT, ranking(WindowCall.Ranking.Kind.RANK), ONE),
              call(ScalarFunction.GREATEST, call(ScalarFunction.SUBTRACT, allRows(), ONE), ONE));
      case CUME_DIST -> share(running(rows(), WindowFrame.UP_TO_PEERS), allRows());
    };
  }

  /**
   * The first tiles have one row more than the others. Of the two ways to count, the greater is
   * right.
   */
  private Expr tile(Literal tiles) {
    Expr before = call(ScalarFunction.SUBTRACT, ranking(WindowCall.Ranking.Kind.ROW_NUMBER), ONE);
    Expr all = allRows();
    Expr size = call(ScalarFunction.DIVIDE, all, tiles);
    Expr amongLarger = call(ScalarFunction.DIVIDE, before, call(ScalarFunction.ADD, size, ONE));
    Expr amongSmaller =
        call(
            ScalarFunction.DIVIDE,
            call(ScalarFunction.SUBTRACT, before, call(ScalarFunction.MODULO, all, tiles)),
            call(ScalarFunction.GREATEST, size, ONE));
    return call(ScalarFunction.ADD, call(ScalarFunction.GREATEST, amongLarger, amongSmaller), ONE);
  }

  private Expr running(AggregateCall aggregate, WindowFrame frame) {
    AggregateCall local = again(aggregate);
    withinRange.add(new WindowCall.FramedAggregate(local, frame));
    Column earlier = ofRanges(aggregate, EARLIER);
    return switch (aggregate.function()) {
      case MIN -> call(ScalarFunction.LEAST, local.output(), earlier);
      case MAX -> call(ScalarFunction.GREATEST, local.output(), earlier);
      default -> added(local.output(), earlier);
    };
  }

  private Column local(WindowCall.Ranking.Kind kind) {
    withinRange.add(new WindowCall.Ranking(context.newColumn("local_rank", DataType.BIGINT), kind));
    return withinRange.getLast().output();
  }

  /** An aggregate over the rows of all the ranges in a frame. */
  private Column ofRanges(AggregateCall aggregate, WindowFrame frame) {
    boolean counts = aggregate.function() == AggregateFunction.COUNT;
    return ofRanges(aggregate, counts ? AggregateFunction.SUM : aggregate.function(), frame);
  }

  private Column ofRanges(AggregateCall aggregate, AggregateFunction combining, WindowFrame frame) {
    ofRange.add(again(aggregate));
    AggregateCall combined =
        again(
            new AggregateCall(
                aggregate.output(),
                combining,
                Optional.of(ofRange.getLast().output()),
                Optional.empty()));
    acrossRanges.add(new WindowCall.FramedAggregate(combined, frame));
    return combined.output();
  }

  private Column allRows() {
    return ofRanges(rows(), WindowFrame.WHOLE);
  }

  private AggregateCall rows() {
    return new AggregateCall(
        context.newColumn("rows", DataType.BIGINT),
        AggregateFunction.COUNT,
        Optional.empty(),
        Optional.empty());
  }

  /** The same call, into a new column. */
  private AggregateCall again(AggregateCall call) {
    return new AggregateCall(
        context.newColumn(call.output().name(), call.output().type()),
        call.function(),
        call.argument(),
        call.filter());
  }

  /** The sum of those that are not NULL. */
  private static Expr added(Expr a, Expr b) {
    return FunctionCall.of(ScalarFunction.COALESCE, a.type(), call(ScalarFunction.ADD, a, b), a, b);
  }

  private static Expr share(Expr part, Expr whole) {
    return call(
        ScalarFunction.DIVIDE,
        FunctionCall.of(ScalarFunction.CAST, DataType.DOUBLE, part),
        FunctionCall.of(ScalarFunction.CAST, DataType.DOUBLE, whole));
  }

  private static Expr call(ScalarFunction function, Expr a, Expr b) {
    return FunctionCall.of(function, a.type(), a, b);
  }
}
