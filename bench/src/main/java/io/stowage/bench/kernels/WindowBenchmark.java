package io.stowage.bench.kernels;

import static io.stowage.bench.kernels.Readings.AT;
import static io.stowage.bench.kernels.Readings.WEIGHT;

import io.stowage.execution.window.WindowOperator;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Frame;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Window;
import io.stowage.model.type.DataType;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/** Window functions over sorted rows, in partitions of ten rows or in a single one. */
@State(Scope.Thread)
@OperationsPerInvocation(Readings.ROWS)
public class WindowBenchmark {
  private static final Column RANK = new Column(9, "rank", DataType.BIGINT);
  private static final Column RESULT = new Column(9, "result", DataType.DOUBLE);

  @Param({"true", "false"})
  boolean partitioned;

  private Readings readings = Readings.shuffled();

  @Setup
  public void sort() {
    readings = partitioned ? readings.sorted(Readings.SHIPMENT, AT) : readings.sorted(AT);
  }

  @Benchmark
  public long rank() {
    return run(new WindowCall.Ranking(RANK, WindowCall.Ranking.Kind.RANK));
  }

  @Benchmark
  public long lag() {
    return run(new WindowCall.Shift(RESULT, WEIGHT, -1, Literal.nullOf(DataType.DOUBLE)));
  }

  @Benchmark
  public long partitionSum() {
    return run(AggregateFunction.SUM, Frame.WHOLE);
  }

  @Benchmark
  public long runningSum() {
    return run(AggregateFunction.SUM, Frame.UP_TO_PEERS);
  }

  @Benchmark
  public long sumOfFourRows() {
    return run(AggregateFunction.SUM, trailing(Frame.Unit.ROWS, 3));
  }

  @Benchmark
  public long maxOfThirtyDays() {
    return run(
        AggregateFunction.MAX,
        trailing(Frame.Unit.RANGE, Duration.ofDays(30).toSeconds() * 1_000_000));
  }

  private static Frame trailing(Frame.Unit unit, long distance) {
    return new Frame(unit, Optional.of(Literal.bigint(-distance)), Frame.CURRENT_ROW);
  }

  private long run(AggregateFunction function, Frame frame) {
    return run(
        new WindowCall.Framed(
            new AggregateCall(RESULT, function, Optional.of(WEIGHT), Optional.empty()), frame));
  }

  private long run(WindowCall call) {
    List<Column> keys = partitioned ? List.of(Readings.SHIPMENT) : List.of();
    Window plan = new Window(keys, Readings.by(AT), List.of(call), Optional.empty());
    return Readings.run(
        Readings.AMPLE_MEMORY, context -> new WindowOperator(context, plan, readings.rows()));
  }
}
