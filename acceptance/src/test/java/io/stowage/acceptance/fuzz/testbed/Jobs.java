package io.stowage.acceptance.fuzz.testbed;

import io.stowage.catalog.job.Change;
import io.stowage.coordinator.dispatch.Holdings;
import io.stowage.coordinator.reply.Pages;
import io.stowage.coordinator.run.JobRunner;
import io.stowage.coordinator.run.Product;
import io.stowage.coordinator.run.Run;
import io.stowage.coordinator.tiling.Unavailable;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Cluster;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Query;
import io.stowage.model.stage.Piece;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.optimizer.Optimizer;
import io.stowage.protocol.engine.Execution;
import io.stowage.protocol.engine.RowForm;
import io.stowage.sql.bind.Binder;
import io.stowage.sql.statement.Statement;
import io.stowage.sql.statement.StatementParser;
import io.stowage.worker.core.Observers;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Binds, plans and runs jobs on the testbed, as a coordinator does. */
public record Jobs(Testbed testbed) {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  public Query bind(String sql, Conditions conditions) {
    return binder(conditions).bind((Statement.Planned) StatementParser.parseOne(sql));
  }

  Binder binder(Conditions conditions) {
    return new Binder(
        conditions.tables(), testbed.cluster(conditions.limits().workerMemory()), Instant.EPOCH);
  }

  public JobPlan plan(Query query, Conditions conditions) {
    Cluster cluster = testbed.cluster(conditions.limits().workerMemory());
    return new Optimizer(conditions.tables(), cluster, conditions.settings()).plan(query).plan();
  }

  /**
   * Runs a plan, with a second attempt if an injected crash made the first one fail. Then checks
   * that the workers have released all memory and spill files.
   */
  public Outcome run(JobPlan plan, Conditions conditions, Observers observers)
      throws InterruptedException {
    testbed.engine().observe(observers);
    Outcome outcome = attempt(plan, conditions, 1);
    testbed.engine().observe(Observers.NONE);
    awaitRelease();
    return outcome;
  }

  private Outcome attempt(JobPlan plan, Conditions conditions, int count)
      throws InterruptedException {
    long attempt = testbed.next();
    Tap tap = new Tap(testbed, testbed.engine().open(attempt), conditions.crash());
    try (tap) {
      Run run = start(plan, conditions, attempt, tap, 0);
      List<List<Value>> rows = rows(run, tap);
      return new Outcome(
          plan,
          run,
          tap.work(),
          rows,
          written(run, tap),
          count,
          count > 1 || tap.crashed().isPresent());
    } catch (StowageException e) {
      boolean mayRetry = e instanceof Unavailable || e.state() == SqlState.CONNECTION_FAILURE;
      if (!mayRetry || tap.crashed().isEmpty()) {
        throw e;
      }
    } finally {
      tap.crashed().map(Crash::worker).ifPresent(testbed::restart);
    }
    return attempt(plan, conditions.with(conditions.settings(), Optional.empty()), count + 1);
  }

  Run start(JobPlan plan, Conditions conditions, long attempt, Execution execution, int firstTask)
      throws InterruptedException {
    Holdings holdings = new Holdings(conditions.pinned(), testbed::topology);
    return JobRunner.run(
        plan,
        new JobRunner.Context(
            attempt,
            execution,
            holdings,
            conditions.settings(),
            conditions.limits(),
            new Impatience(),
            firstTask));
  }

  private static List<List<Value>> rows(Run run, Execution execution) {
    if (!(run.product() instanceof Product.Rows(List<Field> fields, List<Piece> pieces))) {
      return List.of();
    }
    List<DataType> types = fields.stream().map(Field::type).toList();
    return pieces.stream()
        .flatMap(piece -> execution.read(piece, types, RowForm.VALUES))
        .flatMap(page -> Pages.decode(fields, page).stream())
        .toList();
  }

  static Optional<Change.Contents> written(Run run, Execution execution) {
    if (!(run.product() instanceof Product.Files(Change.Contents contents))) {
      return Optional.empty();
    }
    Map<FileId, DataFile> copied = new HashMap<>();
    execution.finishCopies().join().forEach(file -> copied.put(file.id(), file));
    List<DataFile> files =
        contents.files().stream().map(file -> copied.getOrDefault(file.id(), file)).toList();
    return Optional.of(
        new Change.Contents(
            contents.fields(),
            contents.layout(),
            contents.uniqueKeys(),
            contents.statistics(),
            files));
  }

  /** Closing an attempt does not wait for its workers. */
  private void awaitRelease() throws InterruptedException {
    long start = System.nanoTime();
    for (List<String> left = testbed.leftovers(); !left.isEmpty(); left = testbed.leftovers()) {
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        throw new AssertionError("the job left behind " + left);
      }
      Thread.sleep(1);
    }
  }
}
