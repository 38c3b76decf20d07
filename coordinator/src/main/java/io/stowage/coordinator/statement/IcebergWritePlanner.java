package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.coordinator.admission.JobDemand;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.external.CancellableIo;
import io.stowage.coordinator.external.IcebergSink;
import io.stowage.coordinator.external.IcebergWriteLayout;
import io.stowage.iceberg.IcebergCommit;
import io.stowage.iceberg.IcebergTableName;
import io.stowage.iceberg.IcebergWrite;
import io.stowage.model.access.Privilege;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.stage.TaskCounters;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Plans a CREATE TABLE AS or an INSERT whose target is an Iceberg table. */
final class IcebergWritePlanner {
  private final PlanningSnapshot snapshot;
  private final SqlStatement.WriteToIceberg statement;
  private final IcebergTableName name;

  /** Throws unless the user may write to the table's location. */
  IcebergWritePlanner(PlanningSnapshot snapshot, SqlStatement.WriteToIceberg statement) {
    this.snapshot = snapshot;
    this.statement = statement;
    this.name = snapshot.external().icebergTable(statement.table(), Privilege.INSERT);
  }

  /**
   * The query is bound only if it must run, since its inputs may be gone once the job has
   * committed.
   */
  PlannedStatement plan(
      Supplier<LogicalQuery> binder, OptimizerSettings settings, JobIdentity job) {
    Optional<Long> committed = job.hasBegun() ? committedRows(job) : Optional.empty();
    if (committed.isPresent()) {
      return alreadyWritten(committed.get());
    }
    if (statement.write() instanceof SqlStatement.CreateTableAs create
        && CancellableIo.call(() -> IcebergWrite.exists(name))) {
      if (create.ifExists() == SqlStatement.IfExists.SKIP) {
        return alreadyWritten(0);
      }
      // An earlier attempt that was paused may have created it since the look above.
      return alreadyWritten(
          CancellableIo.call(() -> IcebergCommit.committedRows(name, job.token()))
              .orElseThrow(name::alreadyExists));
    }
    IcebergWriteLayout layout = arranged(binder.get());
    snapshot.requireWorker();
    PlanWithReplanSettings plan = snapshot.plan(layout.query(), settings);
    return new PlannedStatement(
        new JobReadWriteSet(plan.checked().assumptions(), Optional.empty()),
        JobDemand.of(plan.checked().plan(), snapshot.cluster().workers()),
        attemptContext -> {
          IcebergWrite write = CancellableIo.call(() -> begin(layout.query()));
          var _ =
              attemptContext.run(
                  plan.writingTo(new IcebergSink(write, layout.partitionColumns(), job.token())));
          return AttemptResult.NOTHING;
        });
  }

  /** The bound query, made to deliver its rows as the table's partitions need them. */
  IcebergWriteLayout arranged(LogicalQuery query) {
    return statement.creates()
        ? IcebergWriteLayout.ofCreate(query)
        : IcebergWriteLayout.ofAppend(query, snapshot.external().appendTarget(statement));
  }

  private IcebergWrite begin(LogicalQuery query) {
    return statement.creates()
        ? IcebergWrite.create(name, (LogicalWrite) query.root().operator())
        : IcebergWrite.append(snapshot.external().appendTarget(statement));
  }

  /** A job that may have committed cannot be failed just because the table is out of reach. */
  private Optional<Long> committedRows(JobIdentity job) {
    try {
      return CancellableIo.call(() -> IcebergCommit.committedRows(name, job.token()));
    } catch (StowageException e) {
      throw e.state() == SqlState.IO_ERROR ? CatalogUnreachableException.ofPublishing(e) : e;
    }
  }

  private static PlannedStatement alreadyWritten(long rows) {
    return new PlannedStatement(
        new JobReadWriteSet(List.of(), Optional.empty()),
        attemptContext -> {
          attemptContext.metrics().ran(JobMetrics.ofLocalWork(TaskCounters.ZERO, rows, 0, 0));
          return AttemptResult.NOTHING;
        });
  }
}
