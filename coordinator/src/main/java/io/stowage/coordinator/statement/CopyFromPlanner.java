package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.coordinator.copyin.CopyInputLoader;
import io.stowage.coordinator.copyin.CopyInputSpool;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.Field;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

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
    List<Field> fields = fieldsOf(spool);
    snapshot.requireTwoMachines(write.writes().orElseThrow());
    List<TableVersionAssumption> pinned = snapshot.pinningIfNeeded(write, List.of());
    // The write is planned after Begin, which then can verify nothing more of the target.
    OptimizerSettings safe =
        pinned.isEmpty() ? settings : settings.distrustingContents().withSecondLayouts(false);
    return new PlannedStatement(
        new JobReadWriteSet(pinned, write.writes()),
        attemptContext -> {
          CopyInputLoader loader = attemptContext.load(spool, fields);
          TableManifest loaded = loader.run();
          PlanningSnapshot with =
              new JobGroupChooser(targets.catalog(), snapshot, true)
                  .forOutput(write, loaded.table().statistics()::bytes)
                  .orElse(snapshot)
                  .with(loaded.table());
          LogicalQuery query =
              attemptContext
                  .metrics()
                  .planning(() -> targets.placed(write, with.binder().bind(write)));
          PlanWithReplanSettings plan =
              attemptContext.metrics().planning(() -> with.plan(query, safe));
          return new AttemptResult(
              targets.change(
                  write,
                  query,
                  attemptContext.run(plan, loaded, loader.tasks()),
                  attemptContext,
                  UnaryOperator.identity()),
              StatementRows.NONE);
        });
  }

  /**
   * Without a list of columns, the input is for those that the table had when the COPY began.
   * Columns that were added since come after them, and get their defaults.
   */
  private List<Field> fieldsOf(CopyInputSpool spool) {

    List<Field> then = spool.columns();
    if (!(statement instanceof SqlStatement.CopyIn copy) || then.isEmpty()) {
      return snapshot.inputFields(statement);
    }
    List<String> names =
        snapshot.tables().get(copy.table()).fields().stream().map(Field::name).toList();
    if (!then.stream().map(Field::name).allMatch(names::contains)) {
      throw columnsChanged(copy);
    }
    List<Field> now = snapshot.inputFields(statement);
    IntPredicate fits =
        i ->
            then.get(i).type().heldAs().equals(now.get(i).type().heldAs())
                && then.get(i).type().kind() == now.get(i).type().kind()
                && (copy.columns().isEmpty()
                    ? isSame(then.get(i), now.get(i), i)
                    : !wasRenamed(then.get(i), copy.table()));
    if (now.size() < then.size() || !IntStream.range(0, then.size()).allMatch(fits)) {
      throw columnsChanged(copy);
    }
    return now.subList(0, then.size());
  }

  private static StowageException columnsChanged(SqlStatement.CopyIn copy) {
    return new StowageException(
        SqlState.SERIALIZATION_FAILURE,
        "the columns of table \"%s\" were changed during this COPY, so it stored nothing; check them, and send it again"
            .formatted(copy.table()));
  }

  /** A table that was made anew has no identities, and a list finds its columns by their names. */
  private boolean wasRenamed(Field then, String table) {
    long id = then.identity().orElseThrow().id();
    return snapshot.tables().get(table).fields().stream()
        .anyMatch(
            now ->
                now.identity().filter(own -> own.id() == id).isPresent()
                    && !now.name().equals(then.name()));
  }

  /** Every table's ids begin as positions, so a renamed column looks like one of another table. */
  private static boolean isSame(Field then, Field now, int position) {
    return then.identityAt(position).id() == now.identityAt(position).id()
        && then.name().equals(now.name());
  }

  private SqlStatement.Planned asWrite() {
    if (statement
        instanceof
        SqlStatement.CreateTableFrom(String text, SqlStatement.CreateTable table, CopyOptions _)) {
      return new SqlStatement.CreateTableAs(
          text, table.table(), table.ifExists(), List.of(), table.layout(), LOADED, table.fields());
    }
    SqlStatement.CopyIn copy = (SqlStatement.CopyIn) statement;
    return new SqlStatement.Insert(copy.text(), copy.table(), copy.columns(), LOADED);
  }
}
