package io.stowage.model.plan;

/** Says what is computed. Those that can be computed in only one way are physical too. */
public sealed interface LogicalOperator extends Operator
    permits Scan,
        HeldScan,
        Values,
        Series,
        Filter,
        Project,
        Expand,
        Join,
        Aggregate,
        Window,
        Limit,
        UnionAll,
        Result,
        Write {}
