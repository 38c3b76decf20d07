package io.stowage.optimizer;

import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.TableVersionAssumption;
import java.util.List;

/**
 * A plan that the checker has accepted.
 *
 * @param query what it was made from
 * @param assumptions the table versions that it relies on
 * @param transformations the names of the transformation rules that changed its logical plan
 * @param alternativesTried how many alternatives the search costed
 * @param budgetExhausted whether the search stopped before it had seen every join order
 */
public record CheckedPlan(
    LogicalQuery query,
    JobPlan plan,
    List<TableVersionAssumption> assumptions,
    List<String> transformations,
    double cost,
    long alternativesTried,
    boolean budgetExhausted) {}
