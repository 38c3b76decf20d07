package io.stowage.acceptance.fuzz.testbed;

import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.adaptive.AdaptivePlanRunner;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.adaptive.ExtraOperators;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.ExchangeRequestBudget;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.Optimizer;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import io.stowage.worker.core.OperatorObserverFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Binds, plans and runs jobs on the testbed, as a coordinator does. */
public record TestbedJobRunner(FuzzClusterTestbed testbed) {
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);

  public LogicalQuery bind(String sql, JobRunConditions conditions) {
    return binder(conditions).bind((SqlStatement.Planned) StatementParser.parseOne(sql));
  }

  StatementBinder binder(JobRunConditions conditions) {
    return new StatementBinder(
        conditions.tables(), testbed.cluster(conditions.limits().workerMemory()), Instant.EPOCH);
  }

  public JobPlan plan(LogicalQuery query, JobRunConditions conditions) {
    return checkedPlan(query, conditions).plan();
  }

  public CheckedPlan checkedPlan(LogicalQuery query, JobRunConditions conditions) {
    ClusterShape cluster = testbed.cluster(conditions.limits().workerMemory());
    return new Optimizer(conditions.tables(), cluster, conditions.settings()).plan(query);
  }

  /**
   * Runs a plan, with a second attempt if an injected crash made the first one fail. Then checks
   * that the workers have released all memory and spill files.
   */
  public FuzzJobOutcome run(
      JobPlan plan,
      Optional<JobPlan> plain,
      JobRunConditions conditions,
      OperatorObserverFactory observers)
      throws InterruptedException {
    testbed.engine().observe(new EvictingObservers(observers));
    FuzzJobOutcome outcome = attempt(plan, plain, conditions, 1);
    testbed.engine().observe(OperatorObserverFactory.NONE);
    awaitRelease();
    return outcome;
  }

  private FuzzJobOutcome attempt(
      JobPlan plan, Optional<JobPlan> plain, JobRunConditions conditions, int count)
      throws InterruptedException {
    long attempt = testbed.next();
    CrashInjectingExecution crashInjectingExecution =
        new CrashInjectingExecution(testbed, testbed.engine().open(attempt), conditions.crash());
    try (crashInjectingExecution) {
      ExecutedPlan executed = start(plan, plain, conditions, attempt, crashInjectingExecution, 0);
      List<List<Value>> rows = rows(executed, crashInjectingExecution);
      return new FuzzJobOutcome(
          plan,
          executed,
          crashInjectingExecution.work(),
          rows,
          written(executed, crashInjectingExecution),
          count,
          count > 1 || crashInjectingExecution.crashed().isPresent());
    } catch (StowageException e) {
      boolean mayRetry =
          e instanceof WorkersUnavailableException || e.state() == SqlState.CONNECTION_FAILURE;
      if (!mayRetry || crashInjectingExecution.crashed().isEmpty()) {
        throw e;
      }
    } finally {
      crashInjectingExecution
          .crashed()
          .map(InjectedWorkerCrash::worker)
          .ifPresent(testbed::restart);
    }
    return attempt(
        plan, plain, conditions.with(conditions.settings(), Optional.empty()), count + 1);
  }

  ExecutedPlan start(
      JobPlan plan,
      Optional<JobPlan> plain,
      JobRunConditions conditions,
      long attempt,
      AttemptExecution execution,
      int firstTask)
      throws InterruptedException {
    AttemptDataTracker data = new AttemptDataTracker(conditions.pinned(), testbed::topology);
    return AdaptivePlanRunner.run(
        plan,
        new AdaptivePlanRunner.Context(
            attempt,
            execution,
            data,
            conditions.settings(),
            conditions.limits(),
            new ExchangeRequestBudget(),
            new TimeLimitedPacer(),
            firstTask,
            ExtraOperators.none(),
            plain));
  }

  private static List<List<Value>> rows(ExecutedPlan executed, AttemptExecution execution) {
    if (!(executed.output()
        instanceof ExecutedPlanOutput.Rows(List<Field> fields, List<TaskOutput> pieces, _))) {
      return List.of();
    }
    List<DataType> types = fields.stream().map(Field::type).toList();
    return pieces.stream()
        .flatMap(piece -> execution.read(piece, types, ResultRowFormat.VALUES))
        .flatMap(page -> RowPageCodec.decode(fields, page).stream())
        .toList();
  }

  static Optional<TableChange.TableContents> written(
      ExecutedPlan executed, AttemptExecution execution) {
    if (!(executed.output()
        instanceof ExecutedPlanOutput.Files(TableChange.TableContents contents))) {
      return Optional.empty();
    }
    Map<FileId, DataFile> copied = new HashMap<>();
    execution.finishCopies().join().forEach(file -> copied.put(file.id(), file));
    List<DataFile> files =
        contents.files().stream()
            .map(file -> file.heldBy(copied.getOrDefault(file.id(), file).holders()))
            .toList();
    return Optional.of(
        new TableChange.TableContents(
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
      if (System.nanoTime() - start > RELEASE_TIMEOUT.toNanos()) {
        throw new AssertionError("the job left behind " + left);
      }
      Thread.sleep(1);
    }
  }
}
