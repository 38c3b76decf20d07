package io.stowage.bench.kernels;

import static io.stowage.bench.kernels.SensorSampleBatches.AMPLE_MEMORY;
import static io.stowage.bench.kernels.SensorSampleBatches.AT;
import static io.stowage.bench.kernels.SensorSampleBatches.DEPOT;
import static io.stowage.bench.kernels.SensorSampleBatches.LABEL;
import static io.stowage.bench.kernels.SensorSampleBatches.SHIPMENT;
import static io.stowage.bench.kernels.SensorSampleBatches.WEIGHT;
import static io.stowage.bench.kernels.SensorSampleBatches.by;

import io.stowage.execution.sort.SortOperator;
import io.stowage.execution.sort.SortedMergeOperator;
import io.stowage.execution.sort.TopNOperator;
import io.stowage.execution.window.TopNPerGroupOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.Window;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/** Sorting, merging and keeping the first of two million rows of five columns. */
@State(Scope.Thread)
@OperationsPerInvocation(SensorSampleBatches.ROWS)
public class SortBenchmark {
  private static final long TENTH_OF_THE_ROWS = 10 << 20;

  private final SensorSampleBatches shuffled = SensorSampleBatches.shuffled();

  /** The same rows, sorted. */
  @State(Scope.Thread)
  public static class Sorted {
    final SensorSampleBatches byShipment = SensorSampleBatches.shuffled().sorted(SHIPMENT);
  }

  /** The same rows in runs, each sorted by shipment and time. */
  @State(Scope.Thread)
  public static class Runs {
    @Param({"2", "32"})
    int count;

    List<SensorSampleBatches> runs = List.of();

    @Setup
    public void sort() {
      runs =
          SensorSampleBatches.shuffled().cut(count).stream()
              .map(run -> run.sorted(SHIPMENT, AT))
              .toList();
    }
  }

  @Benchmark
  public long byBigint() {
    return sort(AMPLE_MEMORY, new Sort(by(SHIPMENT), 0), shuffled);
  }

  @Benchmark
  public long byTwoKeys() {
    return sort(AMPLE_MEMORY, new Sort(by(SHIPMENT, AT), 0), shuffled);
  }

  @Benchmark
  public long byTwoKeysOnDisk() {
    return sort(TENTH_OF_THE_ROWS, new Sort(by(SHIPMENT, AT), 0), shuffled);
  }

  @Benchmark
  public long byDouble() {
    return sort(AMPLE_MEMORY, new Sort(by(WEIGHT), 0), shuffled);
  }

  @Benchmark
  public long byText() {
    return sort(AMPLE_MEMORY, new Sort(by(LABEL), 0), shuffled);
  }

  @Benchmark
  public long segmentsOfTen(Sorted rows) {
    return sort(AMPLE_MEMORY, new Sort(by(SHIPMENT, AT), 1), rows.byShipment);
  }

  @Benchmark
  public long mergeInterleaved(Runs rows) {
    return merge(by(SHIPMENT, AT), rows.runs);
  }

  @Benchmark
  public long mergeDisjoint(Sorted rows) {
    return merge(by(SHIPMENT), rows.byShipment.cut(32));
  }

  @Benchmark
  public long topHundred() {
    TopN plan = new TopN(by(WEIGHT), 100);
    return SensorSampleBatches.run(
        AMPLE_MEMORY, context -> new TopNOperator(context, plan, shuffled.rows()));
  }

  @Benchmark
  public long topThreePerDepot() {
    return topThreePer(DEPOT);
  }

  @Benchmark
  public long topThreePerShipment() {
    return topThreePer(SHIPMENT);
  }

  private long topThreePer(Column key) {
    TopNPerGroup plan =
        new TopNPerGroup(
            List.of(key), by(WEIGHT), new Window.RankLimit(WindowCall.Ranking.Kind.RANK, 3));
    return SensorSampleBatches.run(
        AMPLE_MEMORY, context -> new TopNPerGroupOperator(context, plan, shuffled.rows()));
  }

  private static long sort(long memory, Sort plan, SensorSampleBatches input) {
    return SensorSampleBatches.run(memory, context -> SortOperator.of(context, plan, input.rows()));
  }

  private static long merge(List<SortKey> order, List<SensorSampleBatches> runs) {
    return SensorSampleBatches.run(
        AMPLE_MEMORY,
        context ->
            new SortedMergeOperator(
                context, order, runs.stream().map(SensorSampleBatches::rows).toList()));
  }
}
