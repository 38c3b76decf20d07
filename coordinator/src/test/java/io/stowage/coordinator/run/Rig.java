package io.stowage.coordinator.run;

import io.stowage.catalog.job.Change;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.Placement;
import io.stowage.catalog.placement.Topology;
import io.stowage.coordinator.dispatch.Holdings;
import io.stowage.coordinator.dispatch.Pacer;
import io.stowage.coordinator.membership.LoadMonitor;
import io.stowage.coordinator.reply.Pages;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Query;
import io.stowage.model.plan.Write;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.Tables;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueText;
import io.stowage.optimizer.Optimizer;
import io.stowage.optimizer.Planner;
import io.stowage.optimizer.Settings;
import io.stowage.protocol.engine.Execution;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.rpc.Address;
import io.stowage.sql.bind.Binder;
import io.stowage.sql.statement.Statement;
import io.stowage.sql.statement.StatementParser;
import io.stowage.worker.local.LocalEngine;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The job runner over workers in this process, with a map for a catalog that a test may tamper
 * with.
 */
final class Rig implements AutoCloseable {
  private static final long MEMORY = 256 << 20;

  final LocalEngine engine;
  final Map<String, Manifest> manifests = new HashMap<>();
  Settings settings = Settings.DEFAULT;
  Limits limits = Limits.of(MEMORY);
  Interceptor interceptor = (_, _, send) -> send.get();

  final LoadMonitor load = new LoadMonitor();

  private final Topology topology;
  private long attempts;

  /** Stands between the runner and the workers. */
  interface Interceptor {
    CompletableFuture<List<TaskOutcome>> run(
        Stage stage, List<Task> tasks, Supplier<CompletableFuture<List<TaskOutcome>>> send);
  }

  /**
   * A finished job: how it was planned at first, how it ran, and its rows as text if it wrote no
   * table.
   */
  record Ran(JobPlan planned, Run run, List<String> rows) {
    long shuffled() {
      return run.figures().counters().shuffledBytes();
    }
  }

  Rig(Path folder, int workers, int cores) {
    engine = new LocalEngine(folder, workers, cores, MEMORY);
    List<WorkerSpec> specs =
        engine.workers().stream()
            .map(id -> new WorkerSpec(id, Address.loopback(1), id.name(), "", cores, MEMORY))
            .toList();
    SortedMap<WorkerId, Worker> up = new TreeMap<>();
    specs.forEach(spec -> up.put(spec.id(), new Worker(spec, 0, "", WorkerState.UP, false, 0)));
    topology = new Topology(1, up, List.of(), Placement.over(specs), 1);
  }

  Ran run(String sql) throws InterruptedException {
    Tables tables = Tables.of(manifests.values().stream().map(Manifest::table).toList());
    Query query =
        new Binder(tables, topology.cluster(1), Instant.EPOCH)
            .bind((Statement.Planned) StatementParser.parseOne(sql));
    JobPlan plan = new Optimizer(tables, topology.cluster(1), settings).plan(query).plan();
    try (Execution execution = intercepted(engine.open(++attempts))) {
      Run run =
          JobRunner.run(
              plan,
              new JobRunner.Context(
                  attempts,
                  execution,
                  new Holdings(manifests, () -> topology),
                  settings,
                  limits,
                  Pacer.REAL,
                  0));
      return switch (run.product()) {
        case Product.Rows rows -> new Ran(plan, run, read(rows, execution));
        case Product.Files(Change.Contents contents) -> {
          publish(
              ((Write) query.root().operator()).table(), contents, execution.finishCopies().join());
          yield new Ran(plan, run, List.of());
        }
      };
    }
  }

  Ran runNaively(String sql) throws InterruptedException {
    Settings own = settings;
    settings = own.with(Planner.NAIVE);
    Ran naive = run(sql);
    settings = own;
    return naive;
  }

  /** Changes what the catalog says of each of a table's files. */
  void changeFiles(String table, UnaryOperator<DataFile> change) {
    manifests.computeIfPresent(
        table,
        (_, manifest) ->
            new Manifest(manifest.table(), manifest.files().stream().map(change).toList()));
  }

  private void publish(String name, Change.Contents contents, List<DataFile> copied) {
    Map<FileId, DataFile> latest =
        copied.stream().collect(Collectors.toMap(DataFile::id, file -> file));
    List<DataFile> files =
        contents.files().stream().map(file -> latest.getOrDefault(file.id(), file)).toList();
    long rows = files.stream().mapToLong(DataFile::rows).sum();
    TableStatistics statistics =
        new TableStatistics(
            rows,
            files.stream().mapToLong(DataFile::rows).max().orElse(0),
            files.size(),
            contents.statistics());
    manifests.put(
        name,
        new Manifest(
            new Table(
                name,
                contents.fields(),
                contents.layout(),
                attempts,
                attempts,
                contents.uniqueKeys(),
                statistics),
            files));
  }

  private static List<String> read(Product.Rows rows, Execution execution) {
    List<DataType> types = rows.fields().stream().map(Field::type).toList();
    return rows.pieces().stream()
        .flatMap(piece -> execution.read(piece, types, RowForm.VALUES))
        .flatMap(page -> Pages.decode(rows.fields(), page).stream())
        .map(
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(
                        i ->
                            row.get(i) instanceof Value.Null
                                ? "NULL"
                                : ValueText.format(types.get(i), row.get(i)))
                    .collect(Collectors.joining(" ")))
        .toList();
  }

  @SuppressWarnings("unchecked")
  private Execution intercepted(Execution real) {
    return (Execution)
        Proxy.newProxyInstance(
            Execution.class.getClassLoader(),
            new Class<?>[] {Execution.class},
            (_, method, arguments) ->
                arguments != null && arguments[0] instanceof Stage stage
                    ? interceptor.run(
                        stage,
                        (List<Task>) arguments[1],
                        () -> real.run(stage, (List<Task>) arguments[1]))
                    : method.getName().equals("clusterLoad")
                        ? load
                        : method.invoke(real, arguments));
  }

  @Override
  public void close() {
    engine.close();
  }
}
