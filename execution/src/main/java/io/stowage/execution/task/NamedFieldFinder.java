package io.stowage.execution.task;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.external.FieldSelection;
import io.stowage.model.json.JsonText;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Unnest;
import io.stowage.model.type.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the fields of a scan's nested columns that its stage reads. For {@code Project [city :=
 * json_text(json_field(consignee, 'city'))]} over the scan, that is only the city. A column that
 * reaches any operator but a filter, a projection or an Unnest is needed whole.
 */
final class NamedFieldFinder {
  private final Map<Column, FieldSelection> needed = new HashMap<>();

  private NamedFieldFinder() {}

  /** A selection for each of the scan's columns. */
  static List<FieldSelection> of(PhysicalPlan stage, Scan scan) {
    NamedFieldFinder finder = new NamedFieldFinder();
    finder.visit(stage, true);
    finder.read(scan.filter(), FieldSelection.WHOLE);
    return scan.columns().stream().map(finder::neededOf).toList();
  }

  private void visit(PhysicalPlan node, boolean isReadWhole) {
    if (isReadWhole) {
      node.columns().forEach(column -> read(column, FieldSelection.WHOLE));
    }
    boolean readsInputsWhole = false;
    switch (node.operator()) {
      case Filter filter -> read(filter.condition(), FieldSelection.WHOLE);
      case Project project ->
          project.assignments().forEach(one -> read(one.value(), neededOf(one.column())));
      case Unnest unnest -> {
        for (int i = 0; i < unnest.sources().size(); i++) {
          read(unnest.sources().get(i), neededOf(unnest.elements().get(i)));
        }
      }
      default -> readsInputsWhole = true;
    }
    for (PhysicalPlan input : node.inputs()) {
      visit(input, readsInputsWhole);
    }
  }

  private FieldSelection neededOf(Column column) {
    return needed.getOrDefault(column, FieldSelection.NONE);
  }

  private void read(Expr expr, FieldSelection ofResult) {
    if (expr instanceof Column column) {
      needed.merge(column, ofResult, FieldSelection::plus);
    } else if (expr instanceof FunctionCall call) {
      for (int i = 0; i < call.arguments().size(); i++) {
        read(call.argument(i), i == 0 ? ofFirstArgument(call, ofResult) : FieldSelection.WHOLE);
      }
    }
  }

  private static FieldSelection ofFirstArgument(FunctionCall call, FieldSelection ofResult) {
    FieldSelection ofKey =
        call.arguments().getLast() instanceof Literal(Value.Text(String key), _)
            ? FieldSelection.of(key, ofResult)
            : FieldSelection.WHOLE;
    return switch (call.function()) {
      case JSON_FIELD, JSON_EXISTS -> ofKey;
      // The step may be an index too.
      case JSON_PATH_STEP ->
          call.argument(1) instanceof Literal(Value.Text(String key), _)
                  && JsonText.index(key).isEmpty()
              ? ofKey
              : ofKey.plus(ofResult);
      case JSON_ELEMENT, JSONB_ELEMENT, JSON_ELEMENTS, ARRAY_ELEMENT, ARRAY_SLICE -> ofResult;
      case IS_NULL, IS_NOT_NULL, CARDINALITY, JSON_ARRAY_LENGTH, JSON_TYPEOF -> FieldSelection.NONE;
      case CAST ->
          call.type().heldAs().equals(call.argument(0).type().heldAs())
              ? ofResult
              : FieldSelection.WHOLE;
      default -> FieldSelection.WHOLE;
    };
  }
}
