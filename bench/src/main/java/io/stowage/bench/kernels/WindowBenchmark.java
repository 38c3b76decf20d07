package io.stowage.bench.kernels;

import static io.stowage.bench.kernels.SensorSampleBatches.AT;
import static io.stowage.bench.kernels.SensorSampleBatches.WEIGHT;

import io.stowage.execution.window.WindowOperator;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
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
@OperationsPerInvocation(SensorSampleBatches.ROWS)
public class WindowBenchmark {
  private static final Column RANK = new Column(9, "rank", DataType.BIGINT);
  private static final Column RESULT = new Column(9, "result", DataType.DOUBLE);

  @Param({"true", "false"})
  boolean partitioned;

  private SensorSampleBatches readings = SensorSampleBatches.shuffled();

  @Setup
  public void sort() {
    readings =
        partitioned ? readings.sorted(SensorSampleBatches.SHIPMENT, AT) : readings.sorted(AT);
  }

  @Benchmark
  public long rank() {
    return run(new WindowCall.Ranking(RANK, WindowCall.Ranking.Kind.RANK));
  }

  @Benchmark
  public long lag() {
    return run(new WindowCall.LeadOrLag(RESULT, WEIGHT, -1, Literal.nullOf(DataType.DOUBLE)));
  }

  @Benchmark
  public long partitionSum() {
    return run(AggregateFunction.SUM, WindowFrame.WHOLE);
  }

  @Benchmark
  public long runningSum() {
    return run(AggregateFunction.SUM, WindowFrame.UP_TO_PEERS);
  }

  @Benchmark
  public long sumOfFourRows() {
    return run(AggregateFunction.SUM, trailing(WindowFrame.Unit.ROWS, 3));
  }

  @Benchmark
  public long maxOfThirtyDays() {
    return run(
        AggregateFunction.MAX,
        trailing(WindowFrame.Unit.RANGE, Duration.ofDays(30).toSeconds() * 1_000_000));
  }

  private static WindowFrame trailing(WindowFrame.Unit unit, long distance) {
    return new WindowFrame(unit, Optional.of(Literal.bigint(-distance)), WindowFrame.CURRENT_ROW);
  }

  private long run(AggregateFunction function, WindowFrame frame) {
    return run(
        new WindowCall.FramedAggregate(
            new AggregateCall(RESULT, function, Optional.of(WEIGHT), Optional.empty()), frame));
  }

  private long run(WindowCall call) {
    List<Column> keys = partitioned ? List.of(SensorSampleBatches.SHIPMENT) : List.of();
    Window plan = new Window(keys, SensorSampleBatches.by(AT), List.of(call), Optional.empty());
    return SensorSampleBatches.run(
        SensorSampleBatches.AMPLE_MEMORY,
        context -> new WindowOperator(context, plan, readings.rows()));
  }
}
