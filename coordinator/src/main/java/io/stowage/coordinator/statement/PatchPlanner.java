package io.stowage.coordinator.statement;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.patch.ChangedRows;
import io.stowage.coordinator.patch.FullRunNeeded;
import io.stowage.coordinator.patch.PatchChooser;
import io.stowage.coordinator.patch.RecurringQuery;
import io.stowage.coordinator.request.IncrementalMode;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.systemtables.SystemTableScanInliner;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.Recipe;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.sql.statement.SqlStatement;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Plans a CREATE OR REPLACE TABLE AS or a REFRESH as a patch of the rows that its last run left.
 * See journal/patched-outputs.md.
 */
final class PatchPlanner {
  private final Catalog catalog;
  private final PlanningSnapshot snapshot;
  private final OptimizerSettings settings;
  private final JobSettings session;
  private Optional<RecurringQuery> recurring = Optional.empty();
  private Optional<PatchRunner> patch = Optional.empty();
  private String note = "";

  /** {@code mayPatch} is false after a fault, a lost race or a patch that turned out dear. */
  PatchPlanner(
      Catalog catalog,
      PlanningSnapshot snapshot,
      OptimizerSettings settings,
      JobSettings session,
      boolean mayPatch,
      SqlStatement.CreateTableAs create,
      LogicalQuery query) {
    this.catalog = catalog;
    this.snapshot = snapshot;
    this.settings = settings;
    this.session = session;

    Optional<Table> output =
        snapshot
            .tables()
            .find(create.table())
            .filter(_ -> create.ifExists() == SqlStatement.IfExists.REPLACE);
    try {
      recurring = Optional.of(recurring(create, query));
      if (output.isPresent()) {
        FullRunNeeded.unless(mayPatch && settings.trustContents(), "it is being tried again");
        FullRunNeeded.unless(
            create.materializing().isEmpty() || create.isRefresh(), "it is defined anew");
        FullRunNeeded.unless(
            !create.excludesConstraints() || output.get().constraints().isEmpty(),
            "its constraints are dropped");
        patch = Optional.of(plan(recurring.get(), output.get()));
        note = patch.get().describe();
      }
    } catch (FullRunNeeded reason) {
      note =
          output.isEmpty()
              ? ""
              : "The table is computed in full, because " + reason.getMessage() + ".\n";
    }
  }

  Optional<PatchRunner> patch() {
    return patch;
  }

  /** The line of EXPLAIN that says whether a table which exists is patched, and why not. */
  String note() {
    return note;
  }

  /** Of a full run. A table that it has not pinned was planned away, as it was then. */
  Optional<Recipe> recipe(AttemptContext context) {
    return recurring.map(
        query ->
            query.recipe(
                name -> context.pinned(name).orElseGet(() -> snapshot.tables().get(name))));
  }

  private RecurringQuery recurring(SqlStatement.CreateTableAs create, LogicalQuery query) {
    FullRunNeeded.unless(session.incremental() != IncrementalMode.OFF, "incremental is off");
    FullRunNeeded.unless(settings.planner() == PlannerMode.AWARE, "only the planner aware patches");
    FullRunNeeded.unless(
        snapshot.closed().isEmpty(), "it reads a table that is open to you only through a view");
    FullRunNeeded.unless(
        Stream.concat(
                create.reads().stream(),
                snapshot.views().stream()
                    .flatMap(view -> view.inputs().stream())
                    .map(View.Input::relation))
            .allMatch(name -> SystemTableScanInliner.find(name).isEmpty()),
        "it reads a system table");
    var found =
        RecurringQuery.of(
            query,
            snapshot.tables(),
            List.of(
                SoftwareRelease.CURRENT,
                session.timeZone().name(),
                session.broadcast(),
                session.secondLayouts(),
                session.transformations()));
    FullRunNeeded.unless(!found.tables().contains(create.table()), "it reads itself");
    return found;
  }

  private PatchRunner plan(RecurringQuery query, Table output) {
    Recipe last =
        output
            .recipe()
            .orElseThrow(
                () ->
                    new FullRunNeeded(
                        "it has been changed since a query made it, or that was not recorded"));
    FullRunNeeded.unless(
        last.fingerprint().equals(query.fingerprint()),
        "it was made by another query, under other settings or by another release");
    FullRunNeeded.unless(snapshot.claimed().isEmpty(), "another user has taken its name");
    var chooser =
        new PatchChooser(
            query, output, snapshot.tables(), session.incremental() == IncrementalMode.ALWAYS);
    Map<String, ChangedRows> changed = new TreeMap<>();
    Iterator<Recipe.Input> versions = last.inputs().iterator();
    for (String name : query.tables()) {
      Recipe.Input before = versions.next();
      Table now = snapshot.tables().get(name);
      FullRunNeeded.unless(
          before.layoutVersion() == now.layoutVersion(),
          "\"%s\" has been replaced or altered".formatted(name));
      if (before.dataVersion() != now.dataVersion()) {
        changed.put(name, changedRows(now, before));
      }
    }
    return new PatchRunner(
        snapshot,
        settings,
        query,
        output,
        changed,
        chooser.choose(changed, () -> snapshot.logicalPlanOf(query.query(), settings)),
        session.incremental());
  }

  private ChangedRows changedRows(Table now, Recipe.Input before) {
    return catalog
        .call(
            new CatalogQuery.CompareVersions(
                snapshot.user(), now.name(), before.dataVersion(), now.dataVersion()))
        .filter(
            found ->
                Recipe.Input.of(found.before().table()).equals(before)
                    && Recipe.Input.of(found.after().table()).equals(Recipe.Input.of(now)))
        .map(
            found ->
                ChangedRows.between(
                    now.name(), found.before(), found.after(), found.inOneLineage()))
        .orElseThrow(
            () ->
                new FullRunNeeded(
                    "the history of \"%s\" does not give its changes since version %d"
                        .formatted(now.name(), before.dataVersion())));
  }
}
