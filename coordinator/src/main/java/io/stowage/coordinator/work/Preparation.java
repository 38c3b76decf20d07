package io.stowage.coordinator.work;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.Intent;
import io.stowage.coordinator.admission.MemoryEstimator;
import io.stowage.coordinator.copy.Spool;
import io.stowage.coordinator.order.Order;
import io.stowage.coordinator.reply.Presentation;
import io.stowage.coordinator.run.Product;
import io.stowage.coordinator.run.Run;
import io.stowage.coordinator.system.ConstantQuery;
import io.stowage.coordinator.system.LargeReads;
import io.stowage.coordinator.system.SystemTables;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Query;
import io.stowage.model.plan.Result;
import io.stowage.optimizer.Settings;
import io.stowage.optimizer.explain.Explanation;
import io.stowage.sql.statement.Statement;
import java.util.Optional;
import java.util.function.Function;

/** Plans any statement that is a job, or that reads system tables, for one attempt. */
public final class Preparation {
  private final Catalog catalog;
  private final Snapshot snapshot;
  private final Settings settings;
  private final Targets targets;
  private final LargeReads.Reader reader;

  public Preparation(
      Catalog catalog, Snapshot snapshot, Settings settings, LargeReads.Reader reader) {
    this.reader = reader;
    this.catalog = catalog;
    this.snapshot = snapshot;
    this.settings = settings;
    this.targets = new Targets(catalog, snapshot);
  }

  /** Plans a request. A COPY FROM also brings its input. */
  public Work of(Order order, Optional<Spool> input) {
    Statement statement = order.statement();
    if (targets.isNeedless(statement)) {
      return Work.settled(Optional.empty(), Harvest.NOTHING);
    }
    return switch (statement) {
      case Statement.Planned planned -> query(planned, bind(planned, order));
      case Statement.Explain explain -> explain(explain, bind(explain.statement(), order));
      case Statement.CreateTable create ->
          Work.settled(create.writes(), Harvest.of(targets.createEmpty(create)));
      case Statement.DropTable drop -> Work.settled(drop.writes(), Harvest.of(targets.drop(drop)));
      case Statement.SplitPartition split ->
          new Split(snapshot, settings, snapshot.tables().get(split.table()), split.partition())
              .work();
      case Statement.CopyIn _, Statement.CreateTableFrom _ ->
          new Import(snapshot, settings, targets, statement).work(input.orElseThrow());
      case Statement.Administer _,
          Statement.SetSetting _,
          Statement.ResetSetting _,
          Statement.ShowSetting _,
          Statement.Begin _,
          Statement.Commit _,
          Statement.Rollback _,
          Statement.Empty _ ->
          throw new IllegalArgumentException("there is nothing to plan in  " + statement.text());
    };
  }

  private Query bind(Statement.Planned statement, Order order) {
    return targets.placed(
        statement,
        SystemTables.inline(
            snapshot.binder().bind(statement, order.parameters()),
            catalog,
            snapshot.user(),
            reader));
  }

  private Work query(Statement.Planned statement, Query query) {
    if (query.root().operator() instanceof Result result) {
      // Checks the options against the fields while the job can still fail cleanly.
      var _ = Presentation.of(statement, result.fields());
    }
    Optional<Answer> constant =
        query.root().operator() instanceof Result result
            ? ConstantQuery.rows(query.root()).map(rows -> new Answer.AtHand(result.fields(), rows))
            : Optional.empty();
    return constant
        .map(answer -> Work.settled(Optional.empty(), Harvest.of(answer)))
        .orElseGet(
            () ->
                run(
                    statement,
                    query,
                    run ->
                        run.product() instanceof Product.Rows rows
                            ? new Answer.Held(rows.fields(), rows.pieces())
                            : Answer.NONE));
  }

  private Work explain(Statement.Explain explain, Query query) {
    if (explain.analyze()) {
      return run(
          explain.statement(), query, run -> Answer.plan(Analysis.of(run, snapshot.tables())));
    }
    JobPlan plan = snapshot.plan(query, settings).checked().plan();
    return Work.settled(
        Optional.empty(), Harvest.of(Answer.plan(new Explanation(plan, snapshot.tables()).text())));
  }

  private Work run(Statement.Planned statement, Query query, Function<Run, Answer> answer) {
    targets.check(statement);
    statement.writes().ifPresentOrElse(snapshot::requireTwoMachines, snapshot::requireWorker);
    Plan plan = snapshot.plan(query, settings);
    return new Work(
        new Intent(plan.checked().assumptions(), statement.writes()),
        new MemoryEstimator(snapshot.cluster().workers()).of(plan.checked().plan()),
        site -> {
          Run run = site.run(plan);
          return new Harvest(targets.change(statement, query, run, site), answer.apply(run));
        });
  }
}
