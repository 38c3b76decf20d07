package io.stowage.sql.rewrite.column;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Window;
import io.stowage.model.type.DataType;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.draft.FreshColumnIdAllocator;
import io.stowage.sql.rewrite.draft.OperatorExpressions;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Takes the fields of an external file's nested column right above its scan, if nothing else of it
 * is read. Its reader then sees that it need not decode the others, even if the query names them
 * only after a join.
 */
public final class ExtractFieldsAtScans {
  private static final Set<ScalarFunction> STEPS =
      Set.of(
          ScalarFunction.JSON_FIELD, ScalarFunction.JSON_PATH_STEP, ScalarFunction.JSONB_ELEMENT);

  private final Set<Column> documents = new HashSet<>();
  private final Set<Expr> paths = new LinkedHashSet<>();
  private final Set<Column> readWhole = new HashSet<>();

  private ExtractFieldsAtScans() {}

  public static DraftPlan apply(DraftPlan root, FreshColumnIdAllocator ids) {
    ExtractFieldsAtScans uses = new ExtractFieldsAtScans();
    uses.visit(root);
    Map<Expr, Column> extracted = new LinkedHashMap<>();
    for (Expr path : uses.paths) {
      if (path.columns().noneMatch(uses.readWhole::contains)) {
        extracted.put(path, ids.next("field", DataType.JSONB));
      }
    }
    return extracted.isEmpty()
            || !root.containsOperator(
                operator ->
                    operator instanceof Join
                        || operator instanceof Window
                        || operator instanceof Limit)
        ? root
        : root.bottomUp(node -> rewrite(node, extracted));
  }

  private void visit(DraftPlan node) {
    node.inputs().forEach(this::visit);
    if (node.operator() instanceof Scan scan && ExternalTableName.parse(scan.table()).isPresent()) {
      scan.columns().stream()
          .filter(column -> column.type().equals(DataType.JSONB))
          .forEach(documents::add);
    } else if (!documents.isEmpty()) {
      OperatorExpressions.of(node.operator()).forEach(this::visit);
    }
  }

  private void visit(Expr expr) {
    if (expr instanceof Column column) {
      readWhole.add(column);
    } else if (isPath(expr)) {
      paths.add(expr);
    } else if (expr instanceof FunctionCall call) {
      call.arguments().forEach(this::visit);
    }
  }

  private boolean isPath(Expr expr) {
    return expr instanceof FunctionCall call
        ? (STEPS.contains(call.function())
            && call.argument(1) instanceof Literal
            && isPath(call.argument(0)))
        : documents.contains(expr);
  }

  private static DraftPlan rewrite(DraftPlan node, Map<Expr, Column> extracted) {
    return switch (node.operator()) {
      case Scan _ ->
          node.extended(
              extracted.entrySet().stream()
                  .filter(path -> node.visible().covers(path.getKey()))
                  .map(
                      path ->
                          new Assignment(
                              path.getValue(),
                              FunctionCall.of(ScalarFunction.CAST, DataType.JSONB, path.getKey())))
                  .toList());
      case Filter filter -> node.with(new Filter(reading(filter.condition(), extracted)));
      case Project project ->
          node.with(
              new Project(
                  project.assignments().stream()
                      .map(one -> new Assignment(one.column(), reading(one.value(), extracted)))
                      .toList()));
      case Join join ->
          DraftPlan.join(
              join.kind(), join.keys(), reading(join.residual(), extracted), node.inputs());
      default -> node;
    };
  }

  /** A path is a TEXT. Its column is a jsonb, so that it need not be checked again. */
  private static Expr reading(Expr expr, Map<Expr, Column> extracted) {
    return ExpressionSimplifier.value(
        expr.replacing(extracted)
            .substitute(
                column ->
                    extracted.containsValue(column)
                        ? FunctionCall.of(ScalarFunction.CAST, DataType.TEXT, column)
                        : column));
  }
}
