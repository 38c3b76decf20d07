package io.stowage.model.plan;

/** A join algorithm. */
public sealed interface PhysicalJoin extends PhysicalOperator permits HashJoin, MergeJoin {
  Join join();
}
