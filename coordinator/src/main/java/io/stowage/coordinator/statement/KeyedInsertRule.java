package io.stowage.coordinator.statement;

import io.stowage.model.table.Table;
import io.stowage.sql.statement.SqlStatement;
import java.util.Optional;

/** Says how an INSERT that checks its target's keys gets along with other writers. */
final class KeyedInsertRule {
  private KeyedInsertRule() {}

  static PlannedStatement applyTo(
      PlannedStatement planned,
      SqlStatement.Insert insert,
      PlanningSnapshot snapshot,
      JobIdentity job) {
    Table target = snapshot.tables().get(insert.table());
    if (target.declaredKeys().isEmpty()) {
      return planned;
    }
    var dependencies = new TargetDependencies(snapshot, target);
    boolean isLocal = dependencies.readsOnlyOwnSubpartitions(insert);
    // Its subpartitions are known only once it has run, so it tries without waiting first.
    return new PlannedStatement(
        planned.readWriteSet(),
        planned.demand(),
        planned.files(),
        Optional.of(new WriterClaim(target, planned.files()))
            .filter(_ -> !isLocal || job.hasBegun()),
        context -> {
          AttemptResult result = planned.body().run(context);
          context.noteDependency(
              result
                  .change()
                  .filter(_ -> isLocal)
                  .flatMap(change -> dependencies.ofWritten(change.files(), context)));
          return result;
        });
  }
}
