package io.stowage.model.stage;

import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says at which operators the naive plan would move rows. Tasks count bytes at those operators, so
 * that the coordinator can prove that a job shuffles no more than the naive plan would.
 */
public final class NaiveShuffleMeteringPoints {
  private NaiveShuffleMeteringPoints() {}

  /** Whether the naive plan repartitions or gathers the whole inputs of this operator. */
  public static boolean hasNaiveTwin(PhysicalOperator operator) {
    return switch (operator) {
      case HashJoin _, MergeJoin _, HashAggregate _, StreamAggregate _, Window _, Limit _ -> true;
      case SpreadWindow spread ->
          spread.step() == SpreadWindow.Step.TOTALS || spread.step() == SpreadWindow.Step.RANGES;
      case ResultSink result -> !result.order().isEmpty();
      case DeletionVectorWrite _ -> true;
      case TableWrite sink ->
          sink.write().partitioning().isPresent() || sink.write().globallyOrdered();
      case TableScan _,
          MaterializedScan _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          Filter _,
          Project _,
          Expand _,
          Unnest _,
          UnionAll _ ->
          false;
      case PartialAggregate _, Fold _, TopNPerGroup _, TopN _, PartialLimit _, Sort _, Exchange _ ->
          false;
    };
  }

  /** The inputs of an operator that its naive twin has too: all but the summary of a window. */
  public static List<PhysicalPlan> naiveInputs(PhysicalPlan twin) {
    return twin.operator() instanceof SpreadWindow ? List.of(twin.input()) : twin.inputs();
  }

  /** The nodes whose rows the naive plan moves for an operator that has a naive twin. */
  public static Stream<PhysicalPlan> movedInputs(PhysicalPlan twin) {
    return naiveInputs(twin).stream()
        .flatMap(
            input ->
                onlyPrepares(input.operator()) || input.operator() instanceof Exchange
                    ? movedInputs(input)
                    : Stream.of(input));
  }

  /** Whether this operator only prepares the rows of its inputs for one that has a naive twin. */
  public static boolean onlyPrepares(PhysicalOperator operator) {
    return operator instanceof Sort || operator instanceof UnionAll || shrinks(operator);
  }

  /**
   * Whether this operator reduces the input of one that has a naive twin. The naive plan would have
   * moved the unreduced input.
   */
  public static boolean shrinks(PhysicalOperator operator) {
    return operator instanceof Fold
        || operator instanceof PartialAggregate
        || operator instanceof TopNPerGroup
        || operator instanceof TopN
        || operator instanceof PartialLimit;
  }

  /**
   * Whether a task counts the bytes of this operator's inputs. The output of a whole task is always
   * counted.
   */
  public static boolean weighsInputs(PhysicalOperator operator) {
    return hasNaiveTwin(operator) || shrinks(operator);
  }

  /** Whether a task counts the bytes that this operator returns, whatever reads them. */
  public static boolean weighsOutput(PhysicalOperator operator) {
    return shrinks(operator) || operator instanceof Exchange;
  }
}
