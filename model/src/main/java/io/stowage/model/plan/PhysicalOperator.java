package io.stowage.model.plan;

/** An algorithm that runs within one task. Only an {@link Exchange} moves rows between tasks. */
public sealed interface PhysicalOperator extends Operator
    permits TableScan,
        MaterializedScan,
        Values,
        GenerateSeries,
        RecursiveRows,
        Filter,
        Project,
        Expand,
        Unnest,
        PhysicalJoin,
        HashAggregate,
        StreamAggregate,
        PartialAggregate,
        Fold,
        Window,
        SpreadWindow,
        TopNPerGroup,
        Limit,
        TopN,
        PartialLimit,
        Sort,
        UnionAll,
        Exchange,
        ResultSink,
        TableWrite,
        DeletionVectorWrite {
  /** Whether it leaves files, instead of a task output. */
  default boolean writesFiles() {
    return this instanceof TableWrite || this instanceof DeletionVectorWrite;
  }
}
