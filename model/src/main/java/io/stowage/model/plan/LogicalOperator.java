package io.stowage.model.plan;

/**
 * An operator that says what is computed, but not how. Those with only one implementation are also
 * physical operators.
 */
public sealed interface LogicalOperator extends Operator
    permits Scan,
        MaterializedScan,
        Values,
        GenerateSeries,
        RecursiveRows,
        Filter,
        Project,
        Expand,
        Unnest,
        Join,
        Aggregate,
        Window,
        Limit,
        UnionAll,
        ResultSink,
        LogicalWrite {}
