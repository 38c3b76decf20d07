package io.stowage.coordinator.statement;

import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Table;
import java.util.List;

/**
 * Keeps the error of a table's own expression from quoting a row to a user who may only change it.
 */
record StoredValueGuard(Catalog catalog, UserIdentity user, Table table) {
  PlannedStatement around(PlannedStatement planned) {
    if (table.constraints().isEmpty() && table.layout().subpartitioning().isEmpty()) {
      return planned;
    }
    return new PlannedStatement(
        planned.readWriteSet(),
        planned.demand(),
        planned.files(),
        planned.claim(),
        attempt -> {
          try {
            return planned.body().run(attempt);
          } catch (StowageException e) {
            throw e.state().code().matches("(22|54)...") && !mayRead() ? withoutValue(e) : e;
          }
        });
  }

  private boolean mayRead() {
    var select = new RequiredPrivilege(table.name(), RequiredPrivilege.Right.SELECT);
    try {
      var _ = catalog.call(new CatalogQuery.ReadTables(user, List.of(select)));
      return true;
    } catch (StowageException _) {
      return false;
    }
  }

  private StowageException withoutValue(StowageException error) {
    return new StowageException(
        error.state(),
        "a new value, a constraint or the subpartitioning of table \"%s\" could not be computed for a row; seeing why takes SELECT on it"
            .formatted(table.name()));
  }
}
