package io.stowage.coordinator.statement;

import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.reply.MaterializedTable;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.Scan;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.table.View;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.ViewDefinitionBinder;
import io.stowage.sql.statement.LayoutClauses;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** What the planning of a statement must know about the materialized views that it names. */
record MaterializedViews(PlanningSnapshot snapshot) {
  /** Fails early where Commit would refuse the change. */
  void checkTarget(SqlStatement statement) {
    Optional<String> target =
        statement.writes().filter(name -> snapshot.tables().find(name).isPresent());
    if (target.isEmpty()
        || TableChangeBuilder.ifExists(statement).equals(Optional.of(SqlStatement.IfExists.FAIL))) {
      return;
    }
    boolean isOne =
        snapshot.materialized().stream().anyMatch(view -> view.name().equals(target.get()));
    if (statement instanceof SqlStatement.CreateTableAs create
        && create.materializing().isPresent()) {
      if (!isOne) {
        throw ObjectKind.TABLE.isNot(ObjectKind.MATERIALIZED_VIEW, target.get());
      }
    } else if (isOne
        && (statement instanceof SqlStatement.Planned
            || statement instanceof SqlStatement.Truncate
            || statement.fills().isPresent())) {
      throw ObjectKind.MATERIALIZED_VIEW.isNot(ObjectKind.TABLE, target.get());
    }
  }

  /** Binds any statement, and throws if it reads a materialized view that has no data. */
  LogicalQuery bind(SqlStatement.Planned statement, List<ParameterValue> parameters) {
    LogicalQuery query =
        statement instanceof SqlStatement.CreateTableAs create && create.isRefresh()
            ? bindRefresh(create)
            : snapshot.binder().bind(statement, parameters);
    for (MaterializedTable view : snapshot.materialized()) {
      if (!view.populated()
          && query
              .nodes()
              .anyMatch(
                  node ->
                      node.operator() instanceof Scan scan && scan.table().equals(view.name()))) {
        throw View.Materialization.unpopulated(view.name());
      }
    }
    return query;
  }

  /**
   * Adds to the rows that a statement writes what makes them a materialized view, if they are one.
   */
  UnaryOperator<TableChange.TableContents> definitionOf(SqlStatement.CreateTableAs create) {
    if (create.materializing().isEmpty()) {
      return UnaryOperator.identity();
    }
    SqlStatement.Materializing how = create.materializing().get();
    View view =
        how.definition()
            .map(new ViewDefinitionBinder(snapshot.binder())::bind)
            .orElseGet(() -> snapshot.tables().findView(create.table()).orElseThrow());
    View defined =
        view.materialized(
            new View.Materialization(
                view.materialization().map(View.Materialization::layout).orElse(how.layout()),
                how.withData()));
    return rows -> rows.withDefinition(Optional.of(defined));
  }

  private LogicalQuery bindRefresh(SqlStatement.CreateTableAs refresh) {
    View view = snapshot.tables().findView(refresh.table()).orElseThrow();
    LayoutClauses layout =
        LayoutClauses.parse(view.materialization().orElseThrow().layout())
            .writtenIn(SqlTimeZone.ofSetting(view.timeZone()));
    return snapshot.binder().bind(refresh.withLayout(layout));
  }
}
