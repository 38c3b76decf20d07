package io.stowage.coordinator.patch;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.Scan;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.Recipe;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.sql.rewrite.draft.OperatorExpressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The plan of a CREATE TABLE AS whose rows depend on nothing but the versions of stored tables. */
public record RecurringQuery(LogicalQuery query, String fingerprint, List<Scan> scans) {
  /**
   * Throws {@link FullRunNeeded} for any other plan.
   *
   * @param context all else that a later run must have in common with this one
   */
  public static RecurringQuery of(LogicalQuery query, TableLookup tables, List<?> context) {
    var fingerprint = new PlanFingerprint();
    fingerprint.add(context);
    fingerprint.add(List.copyOf(query.shared().keySet()));
    List<Scan> scans = new ArrayList<>();
    for (LogicalPlan node : query.nodes().toList()) {
      requireRepeatable(node.operator(), tables);
      fingerprint.add(List.of(withoutVariableParts(node.operator()), node.inputs().size()));
      if (node.operator() instanceof Scan scan) {
        scans.add(scan);
      }
    }
    FullRunNeeded.unless(!scans.isEmpty(), "it reads no table");
    return new RecurringQuery(query, fingerprint.digest(), scans);
  }

  /** In the order of {@link Recipe#inputs}. */
  public List<String> tables() {
    return scans.stream().map(Scan::table).distinct().toList();
  }

  /** {@code read} gives the version of a table that the run has read. */
  public Recipe recipe(Function<String, Table> read) {
    return new Recipe(
        fingerprint,
        scans.stream()
            .flatMap(scan -> DateBound.allOf(scan).stream())
            .map(DateBound::value)
            .toList(),
        tables().stream().map(read).map(Recipe.Input::of).toList());
  }

  private static void requireRepeatable(LogicalOperator operator, TableLookup tables) {
    FullRunNeeded.unless(!(operator instanceof RecursiveRows), "it is recursive");
    List<Expr> computed =
        operator instanceof Scan scan ? List.of(scan.filter()) : OperatorExpressions.of(operator);
    FullRunNeeded.unless(
        computed.stream().noneMatch(RecurringQuery::isRandom), "it has random values");
    if (operator instanceof Scan scan) {
      FullRunNeeded.unless(!scan.readsRowIds(), "it depends on where rows are stored");
      FullRunNeeded.unless(
          !tables.get(scan.table()).isExternal(), "it reads files outside the cluster");
      FullRunNeeded.unless(!PastTableName.isOne(scan.table()), "it reads a past version");
    }
  }

  private static boolean isRandom(Expr expr) {
    return expr instanceof FunctionCall call
        && (call.function() == ScalarFunction.RANDOM
            || call.function() == ScalarFunction.RANDOM_UUID
            || call.arguments().stream().anyMatch(RecurringQuery::isRandom));
  }

  private static LogicalOperator withoutVariableParts(LogicalOperator operator) {
    if (operator instanceof Scan scan) {
      return scan.withFilter(
          Expr.and(
              scan.filter().conjuncts().stream()
                  .map(
                      each ->
                          DateBound.of(each)
                              .map(bound -> bound.movedTo(0).condition())
                              .orElse(each))
                  .toList()));
    }
    return operator instanceof LogicalWrite write ? write.withReaderKeys(List.of()) : operator;
  }
}
