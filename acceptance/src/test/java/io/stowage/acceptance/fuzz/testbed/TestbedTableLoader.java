package io.stowage.acceptance.fuzz.testbed;

import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.adaptive.FieldStatisticsMerger;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.sql.statement.LayoutClauses;
import io.stowage.worker.core.OperatorObserverFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Creates and changes the testbed's tables through the production write path. */
public record TestbedTableLoader(FuzzClusterTestbed testbed) {
  private static final String STAGED = "staged";

  public void create(String table, List<Field> fields, String layout) {
    Layout bound =
        new TestbedJobRunner(testbed)
            .binder(JobRunConditions.withoutFaults(Map.of()))
            .layout(LayoutClauses.parse(layout), fields);
    testbed.publish(
        testbed.after(
            table, new TableChange.Create(TableChange.TableContents.empty(fields, bound))));
  }

  /** Adds one run to each partition that gets any of these rows. */
  public void copy(String table, String csv, WorkerId parser) throws InterruptedException {
    TestbedJobRunner jobs = new TestbedJobRunner(testbed);
    List<Field> fields = testbed.manifest(table).table().fields();
    long attempt = testbed.next();
    try (AttemptExecution execution = testbed.engine().open(attempt)) {
      CopyInputChunk chunk =
          new CopyInputChunk(
              ImmutableBytes.copyOf(csv.getBytes(StandardCharsets.UTF_8)),
              1,
              new ResultRowFormat.Lines(true, ',', '"', '"', "", List.of()));
      TaskOutcome outcome = execution.load(parser, 0, fields, chunk).join();
      if (!(outcome instanceof TaskOutcome.Done(TaskReport report))) {
        throw new AssertionError("the rows were not loaded: " + outcome);
      }
      TableChange.TableContents staged =
          new TableChange.TableContents(
              fields,
              new Layout(new TablePartitioning.Unpartitioned(1), List.of()),
              List.of(),
              FieldStatisticsMerger.merge(List.of(report), fields.size()),
              report.files());
      JobRunConditions conditions =
          JobRunConditions.withoutFaults(
              Map.of(
                  table,
                  testbed.manifest(table),
                  STAGED,
                  testbed.after(STAGED, new TableChange.Create(staged))));
      JobPlan plan =
          jobs.plan(
              jobs.bind("INSERT INTO %s SELECT * FROM %s".formatted(table, STAGED), conditions),
              conditions);
      append(
          table,
          TestbedJobRunner.written(
                  jobs.start(plan, Optional.empty(), conditions, attempt, execution, 1), execution)
              .orElseThrow());
    }
  }

  public void append(String table, TableChange.TableContents rows) {
    long layoutVersion = testbed.manifest(table).table().layoutVersion();
    testbed.publish(
        testbed.after(
            table,
            new TableChange.Append(
                layoutVersion, rows.layout(), rows.uniqueKeys(), rows.statistics(), rows.files())));
  }

  /** Records keys that the caller knows to be unique. */
  public void declareUnique(String name, List<List<Integer>> keys) {
    TableManifest manifest = testbed.manifest(name);
    Table table = manifest.table();
    TableChange.TableContents contents =
        new TableChange.TableContents(
            table.fields(), table.layout(), keys, table.statistics().fields(), manifest.files());
    testbed.publish(testbed.after(name, new TableChange.Replace(contents)));
  }

  /** Splits a partition at the keys of one row. The other partitions keep their files. */
  public void split(String name, List<Value> row) throws InterruptedException {
    TableManifest manifest = testbed.manifest(name);
    Table table = manifest.table();
    if (!(table.layout().partitioning()
        instanceof
        TablePartitioning.Partitioned(Scheme scheme, List<Integer> keys, Scheme slices))) {
      return;
    }
    RoutingPoint bound = scheme.routing().pointOf(keys.stream().map(row::get).toList());
    RoutingInterval halved = scheme.interval(scheme.partitionOf(bound));
    Predicate<DataFile> isInside = file -> halved.overlaps(file.interval(), scheme.routing());

    TestbedJobRunner jobs = new TestbedJobRunner(testbed);
    JobRunConditions conditions = JobRunConditions.withoutFaults(Map.of(name, manifest));
    LogicalQuery copy =
        jobs.bind("INSERT INTO %1$s SELECT * FROM %1$s".formatted(name), conditions);
    LogicalWrite write =
        ((LogicalWrite) copy.root().operator())
            .withPartitioning(
                new TablePartitioning.Partitioned(scheme.cutAt(List.of(bound)), keys, slices));
    JobPlan plan =
        jobs.plan(LogicalQuery.of(new LogicalPlan(write, copy.root().inputs())), conditions);
    TableChange.TableContents written =
        jobs.run(plan, Optional.empty(), conditions, OperatorObserverFactory.NONE)
            .written()
            .orElseThrow();
    TableChange change =
        new TableChange.Rewrite(
            table.layoutVersion(),
            table.dataVersion(),
            written.layout(),
            manifest.files().stream().filter(isInside.negate()).map(DataFile::id).toList(),
            written.files().stream().filter(isInside).toList());
    testbed.publish(testbed.after(name, change));
  }
}
