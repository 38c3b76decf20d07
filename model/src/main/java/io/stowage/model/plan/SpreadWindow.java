package io.stowage.model.plan;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One step of a window whose partitions are shared by many tasks. Each task learns what it needs of
 * the others from a small summary. The optimizer plans the steps without it. Once the rows are
 * there, the coordinator has them summarized, and makes a broadcast of that the second input.
 *
 * <pre>
 *   TOTALS                        ACROSS_RANGES
 *     rows, where they are          $1: RANGES
 *     Broadcast                           Sort
 *       PartialAggregate                    Repartition by ranges
 *         the same rows             Broadcast
 *                                     SUMMARY
 *                                       $1
 * </pre>
 */
public record SpreadWindow(Window window, Step step) implements PhysicalOperator {
  /** The most rows that a function may look back or ahead, across ranges. */
  private static final long FARTHEST_NEIGHBOUR = 100;

  /** A summary's columns have ids that no column of a query has. */
  private static final int FIRST_ID = -1_000_000;

  /** The number of the range that a row of a summary comes from. */
  public static final Column RANGE = new Column(FIRST_ID, "range", DataType.BIGINT);

  /** How many rows of that range come before an edge row, or up to the end of a partition. */
  public static final Column POSITION = new Column(FIRST_ID - 1, "position", DataType.BIGINT);

  /** A partition's rows in that range; NULL for an edge row. */
  public static final Column ROWS = new Column(FIRST_ID - 2, "rows", DataType.BIGINT);

  /** Likewise its groups of peers. */
  public static final Column PEERS = new Column(FIRST_ID - 3, "peers", DataType.BIGINT);

  private static final Column IS_STATE = new Column(FIRST_ID - 4, "is_state", DataType.BOOLEAN);

  /** What the operator does. */
  public enum Step {
    /** Appends the totals of its partition to each row. */
    TOTALS,
    /** Passes on rows that have been sorted into ranges. It ends a stage. */
    RANGES,
    /** Returns the counts, states and edge rows of the first and last partitions of a range. */
    SUMMARY,
    /** Computes the window over one range. */
    ACROSS_RANGES
  }

  /** Whether a window needs nothing but aggregates of its whole partitions. */
  public static boolean needsOnlyTotals(Window window) {
    return window.calls().stream()
        .allMatch(
            call ->
                call
                        instanceof
                        WindowCall.FramedAggregate(AggregateCall aggregate, WindowFrame frame)
                    && frame.start().isEmpty()
                    && frame.end().isEmpty()
                    && aggregate.function() != AggregateFunction.STRING_AGG);
  }

  /** Whether a range's summary can hold all that the rows of other ranges need of it. */
  public static boolean canRunInRanges(Window window) {
    return !window.order().isEmpty()
        && window.rankLimit().isEmpty()
        && window.calls().stream()
            .allMatch(call -> isCumulative(call) || reachOf(call) <= FARTHEST_NEIGHBOUR);
  }

  /** Whether a call needs only counts or states of the other ranges, and none of their rows. */
  public static boolean isCumulative(WindowCall call) {
    return switch (call) {
      case WindowCall.Ranking _, WindowCall.Ntile _ -> true;
      case WindowCall.LeadOrLag _, WindowCall.NthValue _ -> false;
      case WindowCall.FramedAggregate(AggregateCall aggregate, WindowFrame frame) ->
          aggregate.function() != AggregateFunction.STRING_AGG
              && (frame.start().isEmpty() || frame.end().isEmpty())
              && frame.days().isEmpty()
              && Stream.of(frame.start(), frame.end())
                  .allMatch(edge -> edge.isEmpty() || edge.equals(WindowFrame.CURRENT_ROW));
    };
  }

  /**
   * How many rows at each end of a partition's part a call may read; infinite if that is unknown.
   */
  private static double reachOf(WindowCall call) {
    return switch (call) {
      case WindowCall.LeadOrLag shift when !shift.ignoresNulls() ->
          Math.abs((double) shift.offset());
      case WindowCall.NthValue nth when !nth.ignoresNulls() ->
          Math.abs((double) nth.position()) + reachOf(nth.frame());
      case WindowCall.FramedAggregate(_, WindowFrame frame)
          when frame.start().isPresent() && frame.end().isPresent() ->
          reachOf(frame);
      case WindowCall _ -> Double.POSITIVE_INFINITY;
    };
  }

  /** Peers are never in different ranges, but other rows within a RANGE may be any number. */
  private static double reachOf(WindowFrame frame) {
    return Stream.concat(frame.start().stream(), frame.end().stream())
        .mapToDouble(
            edge ->
                edge.value() instanceof Value.Whole(long rows)
                        && frame.days().isEmpty()
                        && (rows == 0 || frame.unit() == WindowFrame.Unit.ROWS)
                    ? Math.abs((double) rows)
                    : Double.POSITIVE_INFINITY)
        .sum();
  }

  public SpreadWindow in(Step other) {
    return new SpreadWindow(window, other);
  }

  /** Whether it computes the window, and so has a summary as its second input when it runs. */
  public boolean readsSummary() {
    return step == Step.TOTALS || step == Step.ACROSS_RANGES;
  }

  /** The calls that read rows near the current one, or at the ends of its partition. */
  public List<WindowCall> neighbourCalls() {
    return window.calls().stream().filter(call -> !isCumulative(call)).toList();
  }

  /** How many rows at each end of a partition's part those need. */
  public int edgeRows() {
    return (int) neighbourCalls().stream().mapToDouble(SpreadWindow::reachOf).max().orElse(0);
  }

  /** The order by which rows are divided into ranges. */
  public List<SortKey> rangeOrder() {
    return Stream.concat(window.keys().stream().map(SortKey::ascending), window.order().stream())
        .toList();
  }

  /**
   * The order of each range. It also decides ties by the values that other ranges see, so that a
   * range that is computed again has the edges that its summary shows.
   */
  public List<SortKey> rowOrder() {
    return Stream.concat(
            rangeOrder().stream(),
            neighbourCalls().stream().flatMap(WindowCall::inputs).map(SortKey::ascending))
        .toList();
  }

  /** The input's columns that a summary has. */
  public List<Column> edgeColumns() {
    return rowOrder().stream().map(SortKey::column).distinct().toList();
  }

  /**
   * The aggregate whose states a summary has, with a call for each cumulative one of the window.
   */
  public Aggregate totals() {
    List<AggregateCall> calls =
        window.calls().stream()
            .flatMap(
                call ->
                    isCumulative(call) && call instanceof WindowCall.FramedAggregate framed
                        ? Stream.of(framed.aggregate())
                        : Stream.empty())
            .toList();
    List<Column> states =
        IntStream.range(0, calls.size())
            .mapToObj(
                i ->
                    new Column(
                        IS_STATE.id() - 1 - i,
                        calls.get(i).output().name() + "_state",
                        calls.get(i).stateType()))
            .toList();
    return new Aggregate(
        window.keys().stream().distinct().toList(),
        calls,
        Optional.of(new Aggregate.PartialStates(IS_STATE, states)));
  }

  /** The operator that makes its summary. */
  public PhysicalOperator summarizer() {
    return step == Step.TOTALS ? new PartialAggregate(totals()) : in(Step.SUMMARY);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return switch (step) {
      case TOTALS, ACROSS_RANGES -> window.columns(inputs);
      case RANGES -> inputs.getFirst();
      case SUMMARY ->
          Stream.of(
                  List.of(RANGE, POSITION, ROWS, PEERS),
                  totals().states().orElseThrow().columns(),
                  edgeColumns())
              .flatMap(List::stream)
              .toList();
    };
  }
}
