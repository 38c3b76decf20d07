package io.stowage.coordinator.statement;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.NightReader;
import io.stowage.catalog.client.SnapshotCatalog;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.StepLabel;
import io.stowage.catalog.nightrecord.StepMoment;
import io.stowage.coordinator.activity.ClusterActivity;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.admission.JobDemand;
import io.stowage.coordinator.copyin.CopyInputSpool;
import io.stowage.coordinator.external.ExternalSink;
import io.stowage.coordinator.external.NightListing;
import io.stowage.coordinator.progress.PlanReport;
import io.stowage.coordinator.reply.ResultFormat;
import io.stowage.coordinator.request.GatheredWrite;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.systemtables.ConstantQueryEvaluator;
import io.stowage.coordinator.systemtables.SystemTableReadLimiter;
import io.stowage.coordinator.systemtables.SystemTableScanInliner;
import io.stowage.coordinator.systemtables.SystemTableSources;
import io.stowage.coordinator.workload.LayoutUsageRecorder;
import io.stowage.coordinator.workload.WorkloadProfileUpdater;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.PlanningClock;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.sql.analyzer.GivenRows;
import io.stowage.sql.analyzer.RandomValuePlanner;
import io.stowage.sql.bind.GatheredWriteQuery;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Plans any statement that is a job, or that reads system tables, for one attempt. */
public final class StatementPlanner {

  /** Records with a new table's rows how they were made. */
  private interface Origin {
    Origin NONE = (rows, _) -> rows;

    TableChange.TableContents addTo(TableChange.TableContents rows, AttemptContext context);
  }

  /** What a statement returns, once its plan has run. */
  private interface Answer {
    Answer NONE = (_, _, _) -> StatementRows.NONE;

    StatementRows of(ExecutedPlan executed, CheckedPlan planned, AttemptContext context);
  }

  private final Catalog catalog;
  private final WorkloadProfileUpdater workload;
  private final ClusterActivity activity;

  private final OptimizerSettings settings;

  private final SystemTableReadLimiter.Reader reader;

  /** These two change when the job's group is chosen. */
  private PlanningSnapshot snapshot;

  private TableChangeBuilder targets;

  /** Whether system tables have been read at a moment of their own, before the job's Begin. */
  private boolean hasListed;

  /** Present if several executions of a write have been bound as one. */
  private Optional<GatheredWriteQuery> gathered = Optional.empty();

  public StatementPlanner(
      Catalog catalog,
      WorkloadProfileUpdater workload,
      ClusterActivity activity,
      PlanningSnapshot snapshot,
      OptimizerSettings settings,
      SystemTableReadLimiter.Reader reader) {
    this.reader = reader;
    this.catalog = catalog;
    this.workload = workload;
    this.activity = activity;
    this.snapshot = snapshot;
    this.settings = settings;
    this.targets = new TableChangeBuilder(catalog, snapshot);
    if (!settings.trustContents()) {
      snapshot.external().distrustClaims();
    }
  }

  /** Throws unless the statement's target, if it names one, is a table. */
  public static void requireTarget(PlanningSnapshot snapshot, SqlStatement statement) {
    TableChangeBuilder.rejectView(statement, snapshot.tables());
    new MaterializedViews(snapshot).checkTarget(statement);
    var _ = statement.writes().map(snapshot.tables()::get);
  }

  /** Throws what planning the change of an index would, for want of a right or of clarity. */
  public static void requireChangeable(
      Catalog catalog,
      PlanningSnapshot snapshot,
      SqlStatement.ChangeIndex index,
      NameResolution names) {
    var _ = new ChangeIndexPlanner(catalog, snapshot, index).findTable(names);
  }

  /** Plans a request. A COPY FROM also brings its input. */
  public PlannedStatement plan(
      StatementRequest request, Optional<CopyInputSpool> input, JobIdentity job) {
    PlannedStatement planned =
        RandomValuePlanner.inJob(
            request.jobSettings().moment().map(StepMoment::toString).orElse(job.token()),
            () -> planStatement(request, input, job));
    if (request.gathered().isPresent()) {
      return new GatheredWriteCounter(
              snapshot, settings, request.statement().writes().orElseThrow(), gathered)
          .reportingTo(request.gathered().get(), planned);
    }
    boolean readsTables = !planned.readWriteSet().assumptions().isEmpty();
    return hasListed && readsTables
        ? planned.provisional()
        : TransactionSnapshot.of(request.jobSettings())
            .map(past -> past.verifying(snapshot, planned))
            .orElse(planned);
  }

  private PlannedStatement guarded(SqlStatement.ChangeRows change, PlannedStatement planned) {
    return new StoredValueGuard(catalog, snapshot.user(), snapshot.tables().get(change.table()))
        .around(planned);
  }

  private PlannedStatement planStatement(
      StatementRequest request, Optional<CopyInputSpool> input, JobIdentity job) {
    SqlStatement statement = request.statement();
    if (job.hasBegun()) {
      // A fault may cost time, but must not have a job refused that was accepted.
      snapshot.external().allowSlowPlanning();
    }
    Optional<ReceiptRequest> receipt = request.jobSettings().receipt();
    receipt
        .flatMap(StepLabel::of)
        .ifPresent(
            label ->
                snapshot
                    .external()
                    .hide(() -> hiddenFilesOf(label.step(), request.jobSettings().user())));
    if (receipt.filter(it -> it.label().equals(NightListing.LABEL)).isPresent()
        && statement instanceof SqlStatement.Explain explain
        && !explain.analyze()) {
      var listing = new NightListing();
      snapshot.external().listOnly(listing);
      var _ = new MaterializedViews(snapshot).bind(explain.statement(), request.parameters());
      return PlannedStatement.withKnownResult(
          Optional.empty(), AttemptResult.of(StatementRows.plan(listing.text())));
    }
    if (statement instanceof SqlStatement.ChangeIndex index) {
      return new ChangeIndexPlanner(catalog, snapshot, index)
          .plan(request.jobSettings().resolution(), settings);
    }
    if (targets.isNeedless(statement)) {
      return PlannedStatement.withKnownResult(Optional.empty(), AttemptResult.NOTHING);
    }
    TableChangeBuilder.rejectView(statement, snapshot.tables());
    new MaterializedViews(snapshot)
        .checkTarget(
            statement instanceof SqlStatement.Explain explain ? explain.statement() : statement);
    snapshot.requireSchemaOfTarget(statement, catalog);
    if (statement instanceof SqlStatement.Explain) {
      snapshot.requireRightToSeePlan();
    }
    planAgainst(groupChooser(request).forInputs(statement));
    return switch (statement) {
      case SqlStatement.ChangeRows change ->
          guarded(change, changePlanner(change, request).planStatement(_ -> StatementRows.NONE));
      case SqlStatement.Explain explain
          when explain.statement() instanceof SqlStatement.ChangeRows change ->
          guarded(change, explain(explain, changePlanner(change, request)));
      case SqlStatement.Truncate truncate -> RowChangePlanner.truncate(snapshot, truncate);
      case SqlStatement.CopyToLocation copy -> export(copy, request, job);
      case SqlStatement.WriteToIceberg write ->
          new IcebergWritePlanner(snapshot, write).plan(() -> bind(write, request), settings, job);
      case SqlStatement.CreateTableAs create -> create(create, request, job);
      case SqlStatement.Explain explain
          when explain.statement() instanceof SqlStatement.CreateTableAs create ->
          explain(explain, create, request, job);
      case SqlStatement.Insert insert -> insert(insert, request, job);
      case SqlStatement.CopyFromFiles copy ->
          insert(new CopyFromFilesPlanner(snapshot, copy).asInsert(), request, job);
      case SqlStatement.Planned planned -> query(planned, bind(planned, request));
      case SqlStatement.Explain explain ->
          explain(explain, bind(explain.statement(), request), "", Origin.NONE);
      case SqlStatement.CreateTable create ->
          PlannedStatement.withKnownResult(
              create.writes(), AttemptResult.of(targets.createEmpty(create)));
      case SqlStatement.DropTable drop ->
          PlannedStatement.withKnownResult(drop.writes(), AttemptResult.of(targets.drop(drop)));
      case SqlStatement.AlterColumns alter ->
          new AlterColumnsPlanner(catalog, snapshot, settings, alter).planStatement();
      case SqlStatement.SplitLargePartitions split ->
          new SplitLargePartitionsPlanner(catalog, snapshot, settings, split).planStatement();
      case SqlStatement.Regroup regroup ->
          new RegroupPlanner(catalog, snapshot, settings, regroup).planStatement();
      case SqlStatement.ReplaceSubpartition replace ->
          new ReplaceSubpartitionPlanner(snapshot, replace)
              .plan(replace.newRows().map(insert -> bind(insert, request)), settings);
      case SqlStatement.SplitPartition split ->
          new SplitPartitionPlanner(
                  snapshot, settings, snapshot.tables().get(split.table()), split.partition())
              .planStatement();
      case SqlStatement.CompactTable compact ->
          new CompactStatementPlanner(catalog, snapshot, compact).planStatement();
      case SqlStatement.ChangeSecondLayout change ->
          new SecondLayoutStatementPlanner(catalog, snapshot, settings, targets).plan(change);
      case SqlStatement.CopyIn _, SqlStatement.CreateTableFrom _ ->
          new CopyFromPlanner(snapshot, settings, targets, statement).plan(input.orElseThrow());
      case SqlStatement.Administer _,
          SqlStatement.Several _,
          SqlStatement.ChangeIndex _,
          SqlStatement.CreateView _,
          SqlStatement.ChangeSchema _,
          SqlStatement.Savepoint _,
          SqlStatement.SetSetting _,
          SqlStatement.ResetSetting _,
          SqlStatement.ShowSetting _,
          SqlStatement.CallNight _,
          SqlStatement.Begin _,
          SqlStatement.Commit _,
          SqlStatement.Rollback _,
          SqlStatement.OnConnection _,
          SqlStatement.Empty _ ->
          throw new IllegalArgumentException("there is nothing to plan in  " + statement.text());
    };
  }

  private JobGroupChooser groupChooser(StatementRequest request) {
    boolean willRun =
        !(request.statement() instanceof SqlStatement.Explain explain) || explain.analyze();
    return new JobGroupChooser(catalog, snapshot, willRun);
  }

  private Set<String> hiddenFilesOf(StepId step, UserIdentity user) {
    return Set.copyOf(
        new NightReader(catalog, user)
            .step(step)
            .map(it -> it.inputs().hiddenFiles())
            .orElse(List.of()));
  }

  private void planAgainst(PlanningSnapshot regrouped) {
    snapshot = regrouped;
    targets = new TableChangeBuilder(catalog, regrouped);
  }

  /** Binds a second time if the size of the output calls for another group. */
  private LogicalQuery bind(SqlStatement.Planned statement, StatementRequest request) {
    LogicalQuery query = bindInGroup(statement, request);
    Optional<PlanningSnapshot> regrouped =
        groupChooser(request).forOutput(statement, () -> optimize(statement, query).outputBytes());
    regrouped.ifPresent(this::planAgainst);
    return regrouped.isEmpty() ? query : bindInGroup(statement, request);
  }

  private LogicalQuery bindInGroup(SqlStatement.Planned statement, StatementRequest request) {
    Optional<GivenRows> held = request.gathered().flatMap(GatheredWrite::rows);
    gathered =
        request
            .gathered()
            .filter(_ -> held.isEmpty())
            .flatMap(
                write -> GatheredWriteQuery.of(snapshot.binder(), statement, write.executions()));
    LogicalQuery bound =
        gathered
            .map(GatheredWriteQuery::query)
            .or(() -> held.map(rows -> snapshot.binder().bindWithRows(statement, rows)))
            .orElseGet(() -> new MaterializedViews(snapshot).bind(statement, request.parameters()));
    snapshot.claimed().ifPresent(target -> target.requireEntitled(statement, snapshot, catalog));

    if (statement instanceof SqlStatement.CreateTableAs
        && !snapshot.external().opened().isEmpty()) {
      requireShortNames(((LogicalWrite) bound.root().operator()).fields());
    }
    LogicalQuery query =
        targets.placed(
            statement,
            PlanningClock.untimed(
                () ->
                    SnapshotCatalog.read(
                        catalog,
                        snapshot.user(),
                        frozen -> withSystemRows(statement, bound, frozen))));
    return settings.planner() == PlannerMode.BLIND ? query : withReaderKeys(query);
  }

  /** A file may have names of any length, and a text may use any name that a table has. */
  private static void requireShortNames(List<Field> fields) {
    for (Field field : fields) {
      if (field.name().length() > SqlIdentifiers.LONGEST_NAME) {
        throw SqlIdentifiers.tooLong(field.name());
      }
    }
  }

  private LogicalQuery withSystemRows(SqlStatement statement, LogicalQuery query, Catalog frozen) {
    var sources = new SystemTableSources(frozen, workload, snapshot.cluster(), activity);
    LogicalQuery inlined =
        SystemTableScanInliner.inline(
            query, sources, snapshot.user(), snapshot.auditPartsFor(statement), reader);
    // A caller that brings its own snapshot reads the other tables as of that moment too.
    hasListed |= !frozen.equals(catalog) && SnapshotCatalog.hasListed(frozen);
    return inlined;
  }

  /** Tells a write without a declared layout what the readers of such tables have wanted. */
  private LogicalQuery withReaderKeys(LogicalQuery query) {
    if (query.root().operator() instanceof LogicalWrite write && write.partitioning().isEmpty()) {
      LogicalWrite informed = write.withReaderKeys(workload.profile().readerKeys(write.fields()));
      return new LogicalQuery(query.shared(), new LogicalPlan(informed, query.root().inputs()));
    }
    return query;
  }

  private PlannedStatement query(SqlStatement.Planned statement, LogicalQuery query) {
    if (query.root().operator() instanceof ResultSink result) {
      // Checks the options against the fields while the job can still fail cleanly.
      var _ = ResultFormat.of(statement, result.fields());
    }
    Optional<StatementRows> constant =
        query.root().operator() instanceof ResultSink result
            ? ConstantQueryEvaluator.rows(query.root())
                .map(rows -> new StatementRows.InMemory(result.fields(), rows))
            : Optional.empty();
    return constant
        .map(answer -> PlannedStatement.withKnownResult(Optional.empty(), AttemptResult.of(answer)))
        .orElseGet(
            () ->
                run(
                    statement,
                    query,
                    Origin.NONE,
                    (executed, _, context) ->
                        executed.output() instanceof ExecutedPlanOutput.Rows rows
                            ? new StatementRows.OnWorkers(
                                rows, PinnedQueryRerun.of(snapshot, query, settings, context))
                            : StatementRows.NONE));
  }

  private PlannedStatement insert(
      SqlStatement.Insert insert, StatementRequest request, JobIdentity job) {
    return KeyedInsertRule.applyTo(query(insert, bind(insert, request)), insert, snapshot, job);
  }

  private PlannedStatement create(
      SqlStatement.CreateTableAs create, StatementRequest request, JobIdentity job) {
    LogicalQuery query = bind(create, request);
    PatchPlanner patches = patchPlanner(create, query, request, job);
    return patches
        .patch()
        .map(patch -> patch.planStatement(_ -> StatementRows.NONE))
        .orElseGet(() -> run(create, query, originOf(create, patches), Answer.NONE));
  }

  private Origin originOf(SqlStatement.CreateTableAs create, PatchPlanner patches) {
    UnaryOperator<TableChange.TableContents> defined =
        new MaterializedViews(snapshot).definitionOf(create);
    return (rows, context) -> defined.apply(rows).withRecipe(patches.recipe(context));
  }

  private PatchPlanner patchPlanner(
      SqlStatement.CreateTableAs create,
      LogicalQuery query,
      StatementRequest request,
      JobIdentity job) {
    return new PatchPlanner(
        catalog, snapshot, settings, request.jobSettings(), job.mayPatch(), create, query);
  }

  private PlannedStatement export(
      SqlStatement.CopyToLocation copy, StatementRequest request, JobIdentity job) {
    LogicalQuery query = bind(copy, request);
    List<Field> fields = ((LogicalWrite) query.root().operator()).fields();
    ExternalSink sink =
        CopyToLocationPlanner.sink(
            copy, fields, job, request.jobSettings().receipt(), snapshot.external());
    snapshot.requireWorker();
    return run(copy, query, optimize(copy, query).writingTo(sink), Origin.NONE, Answer.NONE);
  }

  private PlannedStatement explain(
      SqlStatement.Explain explain,
      SqlStatement.CreateTableAs create,
      StatementRequest request,
      JobIdentity job) {
    LogicalQuery query = bind(create, request);
    PatchPlanner patches = patchPlanner(create, query, request, job);
    if (patches.patch().isEmpty()) {
      return explain(explain, query, patches.note(), originOf(create, patches));
    }
    PatchRunner patch = patches.patch().get();
    PlanReport estimated =
        PlanReport.estimated(
            patch.shownPlan().orElseGet(() -> optimize(create, query).checked()), patch.tables());
    return explain.analyze()
        ? patch.planStatement(
            context ->
                explained(
                    explain,
                    patch
                        .shownPlan()
                        .map(shown -> context.report(shown, patch.tables()))
                        .orElse(estimated),
                    patches.note()))
        : PlannedStatement.withKnownResult(
            Optional.empty(), AttemptResult.of(explained(explain, estimated, patches.note())));
  }

  private PlannedStatement explain(
      SqlStatement.Explain explain, LogicalQuery bound, String note, Origin origin) {
    LogicalQuery query =
        explain.statement() instanceof SqlStatement.WriteToIceberg write
            ? new IcebergWritePlanner(snapshot, write).arranged(bound).query()
            : bound;
    if (explain.analyze() && explain.statement().writesOutside()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "EXPLAIN ANALYZE of a write outside the cluster is not supported; explain its query");
    }
    if (explain.analyze()) {
      return run(
          explain.statement(),
          query,
          origin,
          (_, checked, context) ->
              explained(explain, context.report(checked, snapshot.tables()), note));
    }
    CheckedPlan checked = optimize(explain.statement(), query).checked();
    return PlannedStatement.withKnownResult(
        Optional.empty(),
        AttemptResult.of(
            explained(
                explain,
                PlanReport.estimated(checked, snapshot.tables()),
                snapshot.external().notes() + note)));
  }

  private RowChangePlanner changePlanner(SqlStatement.ChangeRows change, StatementRequest request) {
    return new RowChangePlanner(
        snapshot, settings, change, request.parameters(), bind(change, request));
  }

  private PlannedStatement explain(SqlStatement.Explain explain, RowChangePlanner change) {
    Function<PlanReport, StatementRows> answer =
        report -> explained(explain, report, change.describeDeletions());
    return explain.analyze()
        ? change.planStatement(
            context -> answer.apply(context.report(change.checked(), snapshot.tables())))
        : PlannedStatement.withKnownResult(
            Optional.empty(),
            AttemptResult.of(
                answer.apply(PlanReport.estimated(change.checked(), snapshot.tables()))));
  }

  private static StatementRows explained(
      SqlStatement.Explain explain, PlanReport report, String footer) {
    return StatementRows.plan(explain.json() ? report.json() : report.text() + footer);
  }

  private PlannedStatement run(
      SqlStatement.Planned statement, LogicalQuery query, Origin origin, Answer answer) {
    targets.check(statement);
    statement.writes().ifPresentOrElse(snapshot::requireTwoMachines, snapshot::requireWorker);
    return run(statement, query, optimize(statement, query), origin, answer);
  }

  private PlanWithReplanSettings optimize(SqlStatement.Planned statement, LogicalQuery query) {
    return snapshot.plan(
        query,
        StoredOrderRule.appliesTo(statement, query) ? settings.withSecondLayouts(false) : settings);
  }

  private PlannedStatement run(
      SqlStatement.Planned statement,
      LogicalQuery query,
      PlanWithReplanSettings plan,
      Origin origin,
      Answer answer) {
    List<TableVersionAssumption> inputs = plan.checked().assumptions();
    boolean mayInheritBounds =
        query.root().operator() instanceof LogicalWrite write
            && write.partitioning().isEmpty()
            && !snapshot.withRanges(inputs.stream().map(TableVersionAssumption::table)).isEmpty();
    return new PlannedStatement(
        new JobReadWriteSet(
            snapshot.pinningIfNeeded(statement, inputs),
            statement.writes(),
            snapshot.purpose(mayInheritBounds)),
        JobDemand.of(plan.checked().plan(), snapshot.cluster().workers()),
        snapshot.filesScannedBy(query),
        attemptContext -> {
          ExecutedPlan executed = attemptContext.run(plan);

          if (couldReadSecondLayouts(statement)) {
            attemptContext
                .metrics()
                .recordLayoutUsage(
                    () ->
                        LayoutUsageRecorder.of(
                            executed,
                            Optional.of(query),
                            snapshot.tables(),
                            snapshot.cluster().slices()));
          }
          return new AttemptResult(
              targets.change(
                  statement,
                  query,
                  executed,
                  attemptContext,
                  rows -> origin.addTo(rows, attemptContext)),
              answer.of(executed, plan.checked(), attemptContext));
        });
  }

  /** The exchanges of any other job are no evidence for a second layout. */
  private boolean couldReadSecondLayouts(SqlStatement.Planned statement) {
    return settings.planner() == PlannerMode.AWARE
        && settings.secondLayouts()
        && !(statement instanceof SqlStatement.SetLayout);
  }
}
