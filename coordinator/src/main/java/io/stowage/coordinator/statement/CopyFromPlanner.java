package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.coordinator.copyin.CopyInputLoader;
import io.stowage.coordinator.copyin.CopyInputSpool;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.Field;
import io.stowage.model.table.TableManifest;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.List;

/**
 * Plans COPY FROM and CREATE TABLE FROM: the input is loaded into a temporary table, and an
 * ordinary write then reads that.
 */
record CopyFromPlanner(
    PlanningSnapshot snapshot,
    OptimizerSettings settings,
    TableChangeBuilder targets,
    SqlStatement statement) {
  private static final LazilyParsedQuery LOADED =
      ((SqlStatement.Select) StatementParser.parseOne("SELECT * FROM " + CopyInputLoader.TABLE))
          .query();

  PlannedStatement plan(CopyInputSpool spool) {
    SqlStatement.Planned write = asWrite();
    targets.check(write);
    List<Field> fields = snapshot.inputFields(statement);
    snapshot.requireTwoMachines(write.writes().orElseThrow());
    return new PlannedStatement(
        new JobReadWriteSet(List.of(), write.writes()),
        attemptContext -> {
          CopyInputLoader loader = attemptContext.load(spool, fields);
          TableManifest loaded = loader.run();
          PlanningSnapshot with = snapshot.with(loaded.table());
          LogicalQuery query =
              attemptContext
                  .metrics()
                  .planning(() -> targets.placed(write, with.binder().bind(write)));
          PlanWithReplanSettings plan =
              attemptContext.metrics().planning(() -> with.plan(query, settings));
          return new AttemptResult(
              targets.change(
                  write, query, attemptContext.run(plan, loaded, loader.tasks()), attemptContext),
              StatementRows.NONE);
        });
  }

  private SqlStatement.Planned asWrite() {
    if (statement
        instanceof
        SqlStatement.CreateTableFrom(String text, SqlStatement.CreateTable table, CopyOptions _)) {
      return new SqlStatement.CreateTableAs(
          text,
          table.table(),
          table.ifExists(),
          List.of(),
          table.layout(),
          LOADED,
          snapshot.binder().storable(table.fields()));
    }
    SqlStatement.CopyIn copy = (SqlStatement.CopyIn) statement;
    return new SqlStatement.Insert(copy.text(), copy.table(), copy.columns(), LOADED);
  }
}
