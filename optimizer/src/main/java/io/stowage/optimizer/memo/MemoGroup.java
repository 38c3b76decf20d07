package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.fact.LogicalFacts;
import io.stowage.optimizer.property.OfferedProperties;
import io.stowage.optimizer.property.PropertyMatcher;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * A memo group: the equivalent logical expressions that compute one result, with the facts and
 * estimates that they share.
 */
public final class MemoGroup {
  private final List<Column> columns;
  private final PropertyMatcher matcher;
  private final OutputEstimate estimate;
  private final OfferedProperties offers;
  private final double lowerBound;
  private final Iterator<MemoExpression> unexplored;
  private final List<MemoExpression> expressions = new ArrayList<>();

  MemoGroup(
      MemoExpression first,
      Iterator<MemoExpression> others,
      List<Column> columns,
      PropertyMatcher matcher,
      OutputEstimate estimate,
      OfferedProperties offers,
      double lowerBound) {
    this.expressions.add(first);
    this.unexplored = others;
    this.columns = columns;
    this.matcher = matcher;
    this.estimate = estimate;
    this.offers = offers;
    this.lowerBound = lowerBound;
  }

  public List<Column> columns() {
    return columns;
  }

  /** The operator of the first expression. Only a join's group has more than one. */
  public LogicalOperator operator() {
    return expressions.getFirst().operator();
  }

  public LogicalFacts facts() {
    return matcher.facts();
  }

  public PropertyMatcher matcher() {
    return matcher;
  }

  public OutputEstimate estimate() {
    return estimate;
  }

  public OfferedProperties offers() {
    return offers;
  }

  /** A lower bound on the cost of any plan for this group. */
  public double lowerBound() {
    return lowerBound;
  }

  /** The most promising expressions, at most {@code breadth} of them. They are made on demand. */
  public List<MemoExpression> expressions(int breadth) {
    while (expressions.size() < breadth && unexplored.hasNext()) {
      expressions.add(unexplored.next());
    }
    return List.copyOf(expressions.subList(0, Math.min(breadth, expressions.size())));
  }

  public boolean hasMoreThan(int breadth) {
    return expressions.size() > breadth || unexplored.hasNext();
  }
}
