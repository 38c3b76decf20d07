package io.stowage.bench.kernels;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.aggregate.AggregateAccumulator;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/** What exactness costs a grouped SUM or variance of DOUBLEs, in ns a row. */
@State(Scope.Benchmark)
@OperationsPerInvocation(DoubleSumBenchmark.ROWS)
public class DoubleSumBenchmark {
  private static final int BATCHES = 1000;
  static final int ROWS = BATCHES * Batch.TARGET_ROWS;

  @Param({"100", "500000"})
  public int groups;

  /** Over how many powers of two the values are spread. */
  @Param({"20", "200"})
  public int spread;

  private final double[][] values = new double[BATCHES][Batch.TARGET_ROWS];
  private final int[][] groupOfRow = new int[BATCHES][Batch.TARGET_ROWS];

  @Setup
  public void draw() {
    SplittableRandom random = new SplittableRandom(1);
    for (int b = 0; b < BATCHES; b++) {
      Arrays.setAll(values[b], _ -> Math.scalb(random.nextDouble(1, 2), random.nextInt(spread)));
      Arrays.setAll(groupOfRow[b], _ -> random.nextInt(groups));
    }
  }

  /** The sum whose bits depend on the order of the rows. */
  @Benchmark
  public double[] plainSum() {
    double[] sums = new double[groups];
    for (int b = 0; b < BATCHES; b++) {
      for (int row = 0; row < Batch.TARGET_ROWS; row++) {
        sums[groupOfRow[b][row]] += values[b][row];
      }
    }
    return sums;
  }

  @Benchmark
  public Vector exactSum() {
    return aggregate(AggregateFunction.SUM);
  }

  @Benchmark
  public Vector exactVariance() {
    return aggregate(AggregateFunction.VAR_SAMP);
  }

  private Vector aggregate(AggregateFunction function) {
    Column column = new Column(0, "x", DataType.DOUBLE);
    AggregateAccumulator accumulator =
        AggregateAccumulator.of(
            new AggregateCall(column, function, Optional.of(column), Optional.empty()));
    accumulator.grow(groups);
    for (int b = 0; b < BATCHES; b++) {
      accumulator.add(DoubleVector.of(values[b]), groupOfRow[b]);
    }
    return accumulator.results(0, groups);
  }
}
