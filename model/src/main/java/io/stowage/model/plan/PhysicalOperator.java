package io.stowage.model.plan;

/** Says how something is computed, within one task; only an {@link Exchange} crosses tasks. */
public sealed interface PhysicalOperator extends Operator
    permits TableScan,
        HeldScan,
        Values,
        Series,
        Filter,
        Project,
        Expand,
        PhysicalJoin,
        HashAggregate,
        StreamAggregate,
        PartialAggregate,
        Window,
        TopNPerGroup,
        Limit,
        TopN,
        PartialLimit,
        Sort,
        UnionAll,
        Exchange,
        Result,
        TableWrite {}
