package io.stowage.optimizer.check;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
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
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Proves that a patch gives a table the rows of a full run. The patch was found by following a key
 * down from the output. This goes up from the scans instead, and derives for each operator the
 * expressions e for which the patch delivers just the full plan's rows with "e is a changed key".
 *
 * <p>An operator that the patch leaves as it is has none, and must read nothing that has changed.
 */
public final class PatchVerifier {
  /** The id of the shared subplan of the changed keys. The full query's own ids are one higher. */
  public static final int CHANGED_KEYS = 0;

  /** An expression of a table's fields, in which a column's id is the field's position. */
  private record KeySource(String table, Expr key) {
    static KeySource of(String table, Scan scan, Expr key) {
      return new KeySource(
          table,
          key.substitute(
              column ->
                  new Column(
                      scan.fields().get(scan.columns().indexOf(column)), "", column.type())));
    }
  }

  private final LogicalQuery full;
  private final Map<Scan, List<String>> changes;
  private final Set<KeySource> collected = new HashSet<>();
  private final Map<Integer, Set<Expr>> shared = new HashMap<>();

  /** The constants of each restriction, or none for one that reads {@link #CHANGED_KEYS}. */
  private final Set<Set<Value>> restrictions = new HashSet<>();

  private PatchVerifier(LogicalQuery full, Map<Scan, List<String>> changes) {
    this.full = full;
    this.changes = changes;
  }

  /**
   * Throws an internal error unless the patch is right.
   *
   * @param keys the plan that collects the changed keys
   * @param changes for each scan whose rows differ from the last run's, the tables that have those
   */
  public static void check(
      LogicalQuery full,
      LogicalPlan keys,
      LogicalQuery outdatedRows,
      LogicalQuery newRows,
      Map<Scan, List<String>> changes) {
    var verifier = new PatchVerifier(full, changes);
    keys.nodes().forEach(verifier::noteCollected);
    full.shared()
        .forEach(
            (id, plan) ->
                verifier.shared.put(
                    id,
                    verifier.keysOf(plan, Objects.requireNonNull(newRows.shared().get(id + 1)))));
    Set<Expr> written = verifier.keysOf(full.root().input(), newRows.root().input());
    LogicalPlan deleted = outdatedRows.root().input().input();
    var target = (Scan) (deleted.inputs().isEmpty() ? deleted : deleted.input()).operator();
    int field =
        target
            .fields()
            .get(
                target
                    .columns()
                    .indexOf(
                        (Column) verifier.restrictionOf(target.withFilter(Literal.TRUE), deleted)));
    require(newRows.root().columns().equals(full.root().columns()), "it writes other columns");
    require(
        written.contains(full.root().columns().get(field)) && verifier.restrictions.size() == 1,
        "it deletes other keys than it writes");
  }

  private void noteCollected(LogicalPlan node) {
    if (node.operator() instanceof Project project
        && node.input().operator() instanceof Scan scan) {
      Expr key = project.assignments().getFirst().value();
      collected.add(KeySource.of(scan.table(), scan, key));
      if (key instanceof FunctionCall call
          && call.function() == ScalarFunction.CAST
          && call.argument(0).type().castsToEqualKey(call.type())) {
        collected.add(KeySource.of(scan.table(), scan, call.argument(0)));
      }
    }
  }

  private Set<Expr> keysOf(LogicalPlan whole, LogicalPlan patch) {
    if (whole.operator() instanceof Scan scan) {
      return keysOfScan(scan, patch);
    }
    if (whole.operator() instanceof MaterializedScan reader) {
      require(
          patch
              .operator()
              .equals(
                  new MaterializedScan(
                      reader.outputId() + 1, reader.columns(), reader.positions())),
          "it reads another subplan");
      List<Column> stored = Objects.requireNonNull(full.shared().get(reader.outputId())).columns();
      Set<Expr> keys = Objects.requireNonNull(shared.get(reader.outputId()));
      return keys.isEmpty()
          ? keys
          : notEmpty(
              renamed(
                  keys, reader.positions().stream().map(stored::get).toList(), reader.columns()));
    }
    require(whole.operator().equals(patch.operator()), "it has another operator");
    List<Set<Expr>> inputs = new ArrayList<>();
    for (int i = 0; i < whole.inputs().size(); i++) {
      inputs.add(keysOf(whole.inputs().get(i), patch.inputs().get(i)));
    }
    return inputs.stream().allMatch(Set::isEmpty)
        ? Set.of()
        : notEmpty(above(whole.operator(), inputs));
  }

  private Set<Expr> keysOfScan(Scan scan, LogicalPlan patch) {
    if (patch.operator().equals(scan)) {
      require(!changes.containsKey(scan), "a changed input is not restricted");
      return Set.of();
    }
    Expr key = restrictionOf(scan, patch);
    require(
        changes.getOrDefault(scan, List.of()).stream()
            .allMatch(table -> collected.contains(KeySource.of(table, scan, key))),
        "some changed keys are not collected");
    return Set.of(key);
  }

  private Expr restrictionOf(Scan scan, LogicalPlan patch) {
    if (patch.operator() instanceof Join join) {
      require(
          join.kind() == JoinKind.SEMI
              && join.keys().size() == 1
              && join.keys().getFirst().nullSafe()
              && join.residual().equals(Literal.TRUE)
              && patch.input().operator().equals(scan)
              && patch.inputs().getLast().operator() instanceof MaterializedScan keys
              && keys.outputId() == CHANGED_KEYS,
          "a scan is not joined to the changed keys");
      restrictions.add(Set.of());
      return join.keys().getFirst().left();
    }
    var restricted = (Scan) patch.operator();
    List<Expr> conjuncts = new ArrayList<>(restricted.filter().conjuncts());
    List<Expr> tests = conjuncts.removeLast().disjuncts();
    require(
        conjuncts.equals(scan.filter().conjuncts())
            && restricted.withFilter(scan.filter()).equals(scan),
        "it has another scan");
    Expr key = ((FunctionCall) tests.getFirst()).argument(0);
    Set<Value> values = new HashSet<>();
    for (Expr each : tests) {
      var test = (FunctionCall) each;
      require(
          test.argument(0).equals(key)
              && (test.function() == ScalarFunction.IN
                  || test.function() == ScalarFunction.IS_NULL),
          "a scan is not limited to a list of days");
      test.arguments().stream().skip(1).forEach(listed -> values.add(((Literal) listed).value()));
      if (test.function() == ScalarFunction.IS_NULL) {
        values.add(Value.NULL);
      }
    }
    restrictions.add(values);
    return key;
  }

  private static Set<Expr> above(LogicalOperator operator, List<Set<Expr>> inputs) {
    Set<Expr> first = inputs.getFirst();
    return switch (operator) {
      case Filter _ -> first;
      case Project project ->
          renamed(
              first,
              project.assignments().stream().map(Project.Assignment::value).toList(),
              project.columns(List.of()));
      case Aggregate aggregate -> over(first, aggregate.keys());
      case Window window -> over(first, window.keys()).isEmpty() ? Set.of() : first;
      case Unnest unnest -> over(first, unnest.kept());
      case Expand expand -> over(first, expand.kept());
      case Join join -> over(aboveJoin(join, first, inputs.getLast()), join.output());
      case UnionAll union ->
          IntStream.range(0, inputs.size())
              .mapToObj(i -> renamed(inputs.get(i), union.sources().get(i), union.columns()))
              .reduce(
                  (one, other) -> one.stream().filter(other::contains).collect(Collectors.toSet()))
              .orElseThrow();
      case Limit _,
          Scan _,
          MaterializedScan _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          ResultSink _,
          LogicalWrite _ ->
          Set.of();
    };
  }

  private static Set<Expr> aboveJoin(Join join, Set<Expr> left, Set<Expr> right) {
    Set<Expr> leftOnRight = renamed(left, join.keysOn(JoinSide.LEFT), join.keysOn(JoinSide.RIGHT));
    Set<Expr> rightOnLeft = renamed(right, join.keysOn(JoinSide.RIGHT), join.keysOn(JoinSide.LEFT));
    require(
        left.isEmpty() || right.isEmpty() || !Collections.disjoint(leftOnRight, right),
        "a join matches rows of different keys");
    Set<Expr> keys = new HashSet<>();
    for (JoinSide side : JoinSide.values()) {
      Set<Expr> own = side == JoinSide.LEFT ? left : right;
      boolean keepsUnmatched = join.kind().keepsUnmatched(side);
      require(!own.isEmpty() || !keepsUnmatched, "a join would miss matches");
      if (!join.kind().pads(side)) {
        keys.addAll(own);
        if (!keepsUnmatched) {
          keys.addAll(side == JoinSide.LEFT ? rightOnLeft : leftOnRight);
        }
      }
    }
    return keys;
  }

  /**
   * The keys that can be computed from one of the columns, each of which holds one of the values.
   */
  private static Set<Expr> renamed(
      Set<Expr> keys, List<? extends Expr> values, List<Column> columns) {
    Set<Expr> result = new HashSet<>();
    for (int i = 0; i < values.size(); i++) {
      for (Expr key : keys) {
        Expr next = replaced(key, values.get(i), columns.get(i));
        if (next.columns().allMatch(columns.get(i)::equals)) {
          result.add(next);
        }
      }
    }
    return result;
  }

  private static Expr replaced(Expr expr, Expr part, Column column) {
    if (expr.equals(part)) {
      return column;
    }
    return expr instanceof FunctionCall call
        ? new FunctionCall(
            call.function(),
            call.arguments().stream().map(each -> replaced(each, part, column)).toList(),
            call.type())
        : expr;
  }

  private static Set<Expr> over(Set<Expr> keys, List<Column> columns) {
    return keys.stream()
        .filter(key -> key.columns().allMatch(columns::contains))
        .collect(Collectors.toSet());
  }

  private static Set<Expr> notEmpty(Set<Expr> keys) {
    require(!keys.isEmpty(), "an operator mixes rows of different keys");
    return keys;
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR, "a patch was rejected, because " + problem);
    }
  }
}
