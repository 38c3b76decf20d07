package io.stowage.sql.rewrite.column;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.UnionAll;
import io.stowage.sql.rewrite.draft.ColumnRenaming;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.draft.FreshColumnIdAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Puts a union directly under the operator that consumes it, so that the optimizer can move each
 * input, or leave it in place, on its own. A Project above a union is pushed into its inputs, and
 * nested unions are merged.
 */
public final class FlattenUnions {
  private final FreshColumnIdAllocator fresh;

  public FlattenUnions(FreshColumnIdAllocator fresh) {
    this.fresh = fresh;
  }

  public DraftPlan apply(DraftPlan node) {
    if (node.operator() instanceof Project project
        && node.input().operator() instanceof UnionAll union) {
      return computeInInputs(project, union, node.input().inputs());
    }
    return node.operator() instanceof UnionAll union ? flatten(union, node.inputs()) : node;
  }

  private DraftPlan computeInInputs(Project project, UnionAll union, List<DraftPlan> inputs) {
    List<DraftPlan> extended = new ArrayList<>();
    List<List<Column>> sources = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      ColumnRenaming toInput = ColumnRenaming.between(union.columns(), union.sources().get(i));
      List<Assignment> copies =
          project.assignments().stream()
              .map(
                  one ->
                      new Assignment(
                          fresh.next(one.column().name(), one.column().type()),
                          toInput.expr(one.value())))
              .toList();
      extended.add(inputs.get(i).extended(copies));
      sources.add(plusAssigned(union.sources().get(i), copies));
    }
    return DraftPlan.of(
        new UnionAll(plusAssigned(union.columns(), project.assignments()), sources), extended);
  }

  private static List<Column> plusAssigned(List<Column> columns, List<Assignment> assignments) {
    return Stream.concat(columns.stream(), assignments.stream().map(Assignment::column)).toList();
  }

  private static DraftPlan flatten(UnionAll union, List<DraftPlan> inputs) {
    List<DraftPlan> flat = new ArrayList<>();
    List<List<Column>> sources = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      List<Column> outer = union.sources().get(i);
      if (inputs.get(i).operator() instanceof UnionAll nested) {
        flat.addAll(inputs.get(i).inputs());
        nested
            .sources()
            .forEach(
                inner ->
                    sources.add(ColumnRenaming.between(nested.columns(), inner).columns(outer)));
      } else {
        flat.add(inputs.get(i));
        sources.add(outer);
      }
    }
    return DraftPlan.of(new UnionAll(union.columns(), sources), flat);
  }
}
