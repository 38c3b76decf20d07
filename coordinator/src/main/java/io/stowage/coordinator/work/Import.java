package io.stowage.coordinator.work;

import io.stowage.catalog.job.Intent;
import io.stowage.coordinator.copy.Load;
import io.stowage.coordinator.copy.Spool;
import io.stowage.model.plan.Query;
import io.stowage.model.table.Field;
import io.stowage.model.table.Manifest;
import io.stowage.optimizer.Settings;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.sql.statement.QueryText;
import io.stowage.sql.statement.Statement;
import io.stowage.sql.statement.StatementParser;
import java.util.List;

/**
 * Plans COPY FROM and CREATE TABLE FROM: the input is loaded into a temporary table, and an
 * ordinary write then reads that.
 */
record Import(Snapshot snapshot, Settings settings, Targets targets, Statement statement) {
  private static final QueryText LOADED =
      ((Statement.Select) StatementParser.parseOne("SELECT * FROM " + Load.TABLE)).query();

  Work work(Spool spool) {
    Statement.Planned write = asWrite();
    targets.check(write);
    List<Field> fields = snapshot.inputFields(statement);
    snapshot.requireTwoMachines(write.writes().orElseThrow());
    return new Work(
        new Intent(List.of(), write.writes()),
        site -> {
          Load load = site.load(spool, fields);
          Manifest loaded = load.run();
          Snapshot with = snapshot.with(loaded.table());
          Query query =
              site.tally().planning(() -> targets.placed(write, with.binder().bind(write)));
          Plan plan = site.tally().planning(() -> with.plan(query, settings));
          return new Harvest(
              targets.change(write, query, site.run(plan, loaded, load.tasks()), site),
              Answer.NONE);
        });
  }

  private Statement.Planned asWrite() {
    if (statement
        instanceof
        Statement.CreateTableFrom(String text, Statement.CreateTable table, CopyOptions _)) {
      return new Statement.CreateTableAs(
          text, table.table(), table.ifExists(), List.of(), table.layout(), LOADED);
    }
    Statement.CopyIn copy = (Statement.CopyIn) statement;
    return new Statement.Insert(copy.text(), copy.table(), copy.columns(), LOADED);
  }
}
