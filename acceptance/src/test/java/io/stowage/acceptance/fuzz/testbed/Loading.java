package io.stowage.acceptance.fuzz.testbed;

import io.stowage.catalog.job.Change;
import io.stowage.coordinator.run.Summaries;
import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Point;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Query;
import io.stowage.model.plan.Write;
import io.stowage.model.stage.Bytes;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import io.stowage.protocol.engine.Execution;
import io.stowage.protocol.engine.InputChunk;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.sql.statement.LayoutClauses;
import io.stowage.worker.core.Observers;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Creates and changes the testbed's tables through the production write path. */
public record Loading(Testbed testbed) {
  private static final String STAGED = "staged";

  public void create(String table, List<Field> fields, String layout) {
    Layout bound =
        new Jobs(testbed)
            .binder(Conditions.calm(Map.of()))
            .layout(LayoutClauses.parse(layout), fields);
    testbed.publish(testbed.after(table, new Change.Create(Change.Contents.empty(fields, bound))));
  }

  /** Adds one run to each partition that gets any of these rows. */
  public void copy(String table, String csv, WorkerId parser) throws InterruptedException {
    Jobs jobs = new Jobs(testbed);
    List<Field> fields = testbed.manifest(table).table().fields();
    long attempt = testbed.next();
    try (Execution execution = testbed.engine().open(attempt)) {
      InputChunk chunk =
          new InputChunk(
              Bytes.copyOf(csv.getBytes(StandardCharsets.UTF_8)),
              1,
              new RowForm.Lines(true, ',', '"', '"', "", List.of()));
      TaskOutcome outcome = execution.load(parser, 0, fields, chunk).join();
      if (!(outcome instanceof TaskOutcome.Done(TaskReport report))) {
        throw new AssertionError("the rows were not loaded: " + outcome);
      }
      Change.Contents staged =
          new Change.Contents(
              fields,
              new Layout(new Spread.Unpartitioned(1), List.of()),
              List.of(),
              Summaries.merge(List.of(report), fields.size()),
              report.files());
      Conditions conditions =
          Conditions.calm(
              Map.of(
                  table,
                  testbed.manifest(table),
                  STAGED,
                  testbed.after(STAGED, new Change.Create(staged))));
      JobPlan plan =
          jobs.plan(
              jobs.bind("INSERT INTO %s SELECT * FROM %s".formatted(table, STAGED), conditions),
              conditions);
      append(
          table,
          Jobs.written(jobs.start(plan, conditions, attempt, execution, 1), execution)
              .orElseThrow());
    }
  }

  public void append(String table, Change.Contents rows) {
    long layoutVersion = testbed.manifest(table).table().layoutVersion();
    testbed.publish(
        testbed.after(
            table,
            new Change.Append(
                layoutVersion, rows.layout(), rows.uniqueKeys(), rows.statistics(), rows.files())));
  }

  /** Records keys that the caller knows to be unique. */
  public void declareUnique(String name, List<List<Integer>> keys) {
    Manifest manifest = testbed.manifest(name);
    Table table = manifest.table();
    Change.Contents contents =
        new Change.Contents(
            table.fields(), table.layout(), keys, table.statistics().fields(), manifest.files());
    testbed.publish(testbed.after(name, new Change.Replace(contents)));
  }

  /** Splits a partition at the keys of one row. The other partitions keep their files. */
  public void split(String name, List<Value> row) throws InterruptedException {
    Manifest manifest = testbed.manifest(name);
    Table table = manifest.table();
    if (!(table.layout().spread()
        instanceof Spread.Partitioned(Scheme scheme, List<Integer> keys, Scheme slices))) {
      return;
    }
    Point bound = scheme.routing().pointOf(keys.stream().map(row::get).toList());
    Interval halved = scheme.interval(scheme.partitionOf(bound));
    Predicate<DataFile> isInside = file -> halved.overlaps(file.interval(), scheme.routing());

    Jobs jobs = new Jobs(testbed);
    Conditions conditions = Conditions.calm(Map.of(name, manifest));
    Query copy = jobs.bind("INSERT INTO %1$s SELECT * FROM %1$s".formatted(name), conditions);
    Write write =
        ((Write) copy.root().operator())
            .withSpread(new Spread.Partitioned(scheme.cutAt(List.of(bound)), keys, slices));
    JobPlan plan = jobs.plan(Query.of(new LogicalPlan(write, copy.root().inputs())), conditions);
    Change.Contents written = jobs.run(plan, conditions, Observers.NONE).written().orElseThrow();
    Change change =
        new Change.Rewrite(
            table.layoutVersion(),
            table.dataVersion(),
            written.layout(),
            manifest.files().stream().filter(isInside.negate()).map(DataFile::id).toList(),
            written.files().stream().filter(isInside).toList());
    testbed.publish(testbed.after(name, change));
  }
}
