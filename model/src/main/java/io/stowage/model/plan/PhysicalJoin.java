package io.stowage.model.plan;

/** A way to compute a join. */
public sealed interface PhysicalJoin extends PhysicalOperator permits HashJoin, MergeJoin {
  Join join();
}
