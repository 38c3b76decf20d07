package io.stowage.sql.lower;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Frame;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.build.Relation;
import io.stowage.sql.build.Windowing;
import io.stowage.sql.typing.Spans;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexFieldCollation;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexVisitorImpl;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.rex.RexWindowBound;
import org.jspecify.annotations.Nullable;

/** Lowers a projection, after the window functions in it. */
final class Projections {
  private final PlanBuilder plan;
  private final Expressions expressions;

  Projections(PlanBuilder plan, Expressions expressions) {
    this.plan = plan;
    this.expressions = expressions;
  }

  Relation lower(LogicalProject project) {
    windowsIn(project.getProjects()).values().forEach(this::window);
    List<Term> fields = new ArrayList<>();
    for (RexNode node : project.getProjects()) {
      String name =
          project
              .getRowType()
              .getFieldNames()
              .get(fields.size())
              .replaceFirst("(?s)\0.*|^\\$f\\d+$", "");
      Term term = expressions.term(node);
      boolean constant = term.columns().findAny().isEmpty();
      fields.add(
          constant
              ? term
              : term.map(expr -> name.isEmpty() ? plan.column(expr) : plan.column(expr, name)));
    }
    return plan.select(fields);
  }

  /** The window functions, by PARTITION BY and ORDER BY; any that another reads comes first. */
  private static Map<List<?>, List<RexOver>> windowsIn(List<RexNode> nodes) {
    Map<List<?>, List<RexOver>> windows = new LinkedHashMap<>();
    new RexVisitorImpl<@Nullable Void>(true) {
      @Override
      public @Nullable Void visitOver(RexOver over) {
        super.visitOver(over);
        boolean readsAnother = RexOver.containsOver(over.getOperands(), null);
        List<?> key =
            List.of(
                over.getWindow().partitionKeys,
                over.getWindow().orderKeys,
                readsAnother ? over : "");
        windows.computeIfAbsent(key, _ -> new ArrayList<>()).add(over);
        return null;
      }
    }.visitEach(nodes);
    return windows;
  }

  private void window(List<RexOver> calls) {
    RexWindow shared = calls.getFirst().getWindow();
    List<Column> keys =
        expressions.terms(shared.partitionKeys).stream()
            .filter(t -> t.columns().findAny().isPresent())
            .map(this::key)
            .toList();
    List<SortKey> order = new ArrayList<>();
    for (RexFieldCollation key : shared.orderKeys) {
      order.add(
          new SortKey(
              key(expressions.term(key.left)),
              Lowering.direction(key.getDirection(), key.getNullDirection())));
    }
    Windowing window = new Windowing(plan, keys, order);
    for (RexOver over : new LinkedHashSet<>(calls)) {
      List<Term> arguments = expressions.terms(over.getOperands());
      expressions
          .windows()
          .put(
              over,
              Aggregations.apply(
                  over.getAggOperator(),
                  name -> window.call(name, arguments, () -> frame(over.getWindow(), window))));
    }
    window.finish();
  }

  private Column key(Term term) {
    return plan.column(Spans.sortable(term));
  }

  private Frame frame(RexWindow written, Windowing window) {
    Frame.Unit unit = written.isRows() ? Frame.Unit.ROWS : Frame.Unit.RANGE;
    Optional<Literal> start = bound(written.getLowerBound(), unit, window);
    Optional<Literal> end = bound(written.getUpperBound(), unit, window);
    return start.isEmpty() && end.isEmpty() ? Frame.WHOLE : new Frame(unit, start, end);
  }

  private Optional<Literal> bound(RexWindowBound bound, Frame.Unit unit, Windowing window) {
    RexNode offset = bound.getOffset();
    if (offset == null) {
      return bound.isUnbounded() ? Optional.empty() : Frame.CURRENT_ROW;
    }
    return Optional.of(window.offset(unit, expressions.term(offset), bound.isPreceding() ? -1 : 1));
  }
}
