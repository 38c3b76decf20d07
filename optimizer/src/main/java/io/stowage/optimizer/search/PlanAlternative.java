package io.stowage.optimizer.search;

/**
 * One way to meet a goal that has not been costed yet: a small tree of physical operators whose
 * leaves are goals for their inputs.
 */
public sealed interface PlanAlternative permits OptimizationGoal, OperatorAlternative {}
