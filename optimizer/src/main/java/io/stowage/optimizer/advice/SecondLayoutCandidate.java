package io.stowage.optimizer.advice;

import io.stowage.model.plan.PhysicalPlan;

/**
 * A second layout that would keep rows out of an exchange.
 *
 * @param exchange the plan's own node, to be compared by identity
 * @param share the estimated share of the exchange's bytes that would no longer move. It is below
 *     one only if the exchange moves a union of several inputs.
 */
public record SecondLayoutCandidate(PhysicalPlan exchange, LayoutProposal proposal, double share) {}
