package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.type.Value;
import io.stowage.optimizer.estimate.RoundEstimates;
import io.stowage.optimizer.property.OfferedPartitioning;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A hash of all that the search can learn from a memo: its operators, estimates and offered
 * properties. The names of tables and the values of literals are not among that, apart from which
 * literals are equal. So equal fingerprints lead the search to the same choices.
 */
public final class MemoFingerprint {
  private final Map<Value, Integer> literals = new HashMap<>();
  private long value;

  public long value() {
    return value;
  }

  /** Does some work whose groups follow from those that exist, and so must not count. */
  public <T> T ignoring(Supplier<T> work) {
    long before = value;
    T result = work.get();
    value = before;
    return result;
  }

  public void add(Object... parts) {
    for (Object part : parts) {
      mix(part.hashCode());
    }
  }

  void addGroup(MemoGroup group) {
    add(
        group.columns(),
        group.offers().orders(),
        group.offers().single(),
        group.offers().replicated());
    for (OfferedPartitioning offer : group.offers().routings()) {
      add(offer.scheme(), offer.stored(), offer.bytes());
      offer.keys().forEach(this::addExpression);
    }
    mix(Double.doubleToLongBits(group.lowerBound()));
    group.estimate().forEachFigure(figure -> mix(Double.doubleToLongBits(figure)));
  }

  void addOperator(LogicalOperator operator) {
    add(operator.getClass());
    switch (operator) {
      case Scan scan -> {
        add(scan.fields(), scan.part());
        addExpression(scan.filter());
      }
      case Filter filter -> addExpression(filter.condition());
      case Project project -> project.assignments().forEach(one -> addExpression(one.value()));
      case Join join -> {
        add(join.kind(), join.keys(), join.output());
        addExpression(join.residual());
      }
      case Limit limit ->
          add(limit.order(), limit.count() <= 1, RoundEstimates.of((double) limit.end()));
      case LogicalWrite write -> {
        add(write.partitioning(), write.order(), write.globallyOrdered());
        write
            .readerKeys()
            .forEach(keys -> add(keys.fields(), RoundEstimates.of((double) keys.bytes())));
      }
      case Values _, GenerateSeries _, RecursiveRows _ -> {}
      case MaterializedScan _,
          Expand _,
          Unnest _,
          Aggregate _,
          Window _,
          UnionAll _,
          ResultSink _ ->
          add(operator);
    }
  }

  private void addExpression(Expr expr) {
    switch (expr) {
      case Column column -> mix(column.id());
      case Literal literal -> mix(~literals.computeIfAbsent(literal.value(), _ -> literals.size()));
      case FunctionCall call -> {
        add(call.function());
        // Only an equality makes a column constant. Other literals count through the estimates.
        boolean equates =
            call.function() == ScalarFunction.EQUAL
                || call.function() == ScalarFunction.NOT_DISTINCT;
        for (Expr argument : call.arguments()) {
          if (equates || !(argument instanceof Literal)) {
            addExpression(argument);
          }
        }
      }
    }
  }

  private void mix(long part) {
    long product = (value ^ part) * 0x9E3779B97F4A7C15L + 1;
    value = product ^ (product >>> 29);
  }
}
