package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.fact.Facts;
import io.stowage.optimizer.property.Matcher;
import io.stowage.optimizer.property.Offers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * A memo group: the equivalent logical expressions that compute one result, with the facts and
 * estimates that they share.
 */
public final class Group {
  private final List<Column> columns;
  private final Matcher matcher;
  private final Estimate estimate;
  private final Offers offers;
  private final double floor;
  private final Iterator<Expression> unexplored;
  private final List<Expression> expressions = new ArrayList<>();

  Group(
      Expression first,
      Iterator<Expression> others,
      List<Column> columns,
      Matcher matcher,
      Estimate estimate,
      Offers offers,
      double floor) {
    this.expressions.add(first);
    this.unexplored = others;
    this.columns = columns;
    this.matcher = matcher;
    this.estimate = estimate;
    this.offers = offers;
    this.floor = floor;
  }

  public List<Column> columns() {
    return columns;
  }

  /** The operator of the first expression. Only a join's group has more than one. */
  public LogicalOperator operator() {
    return expressions.getFirst().operator();
  }

  public Facts facts() {
    return matcher.facts();
  }

  public Matcher matcher() {
    return matcher;
  }

  public Estimate estimate() {
    return estimate;
  }

  public Offers offers() {
    return offers;
  }

  /** A lower bound on the cost of any plan for this group. */
  public double floor() {
    return floor;
  }

  /** The most promising expressions, at most {@code breadth} of them. They are made on demand. */
  public List<Expression> expressions(int breadth) {
    while (expressions.size() < breadth && unexplored.hasNext()) {
      expressions.add(unexplored.next());
    }
    return List.copyOf(expressions.subList(0, Math.min(breadth, expressions.size())));
  }

  public boolean hasMoreThan(int breadth) {
    return expressions.size() > breadth || unexplored.hasNext();
  }
}
