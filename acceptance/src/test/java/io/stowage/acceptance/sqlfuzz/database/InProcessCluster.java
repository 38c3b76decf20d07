package io.stowage.acceptance.sqlfuzz.database;

import io.stowage.bench.reference.Scratch;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.job.Figures;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.catalog.request.Query;
import io.stowage.coordinator.job.JobOptions;
import io.stowage.coordinator.job.Jobs;
import io.stowage.coordinator.membership.View;
import io.stowage.coordinator.order.Terms;
import io.stowage.coordinator.reply.Pages;
import io.stowage.coordinator.reply.Reply;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.coordinator.session.Session;
import io.stowage.model.access.Principal;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.Address;
import io.stowage.worker.local.LocalEngine;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs Stowage's real catalog, coordinator and workers in this process, without sockets, and holds
 * one session on them.
 */
public final class InProcessCluster implements AutoCloseable {
  private static final int CORES = 1;
  private static final long MEMORY = 256 << 20;

  private final Scratch scratch = Scratch.in(Path.of(System.getProperty("java.io.tmpdir")));
  private final InMemoryCatalog catalog = new InMemoryCatalog(InstantSource.system());
  private final LocalEngine engine;
  private final Jobs jobs;
  private final Session session;

  /** An answer, and what the catalog recorded of its job. */
  public record Result(Answer answer, Duration planning, Optional<String> fallback) {}

  public InProcessCluster(int workers) {
    engine = new LocalEngine(scratch.folder(), workers, CORES, MEMORY);
    for (WorkerId id : engine.workers()) {
      WorkerSpec spec = new WorkerSpec(id, Address.loopback(1), id.name(), "", CORES, MEMORY);
      Worker joining = catalog.call(new NodeCommand.RegisterWorker(spec, id.name()));
      catalog.call(new NodeCommand.ReportInventory(id, joining.incarnation(), List.of()));
    }
    View view =
        new View(
            catalog,
            () -> new NodeCommand.RegisterCoordinator("c", Address.loopback(1), "c", "c"),
            _ -> {});
    view.refresh();
    JobOptions options =
        new JobOptions(
            JobOptions.DEFAULT_MAX_QUEUED, scratch.folder().resolve("c"), Duration.ofSeconds(1));
    jobs = new Jobs(catalog, view, Map.of(Terms.NATIVE, engine), options);
    session = new Session(Principal.ADMIN, jobs);
    session.set("statement_timeout", "120s");
  }

  public void set(String setting, String value) {
    session.set(setting, value);
  }

  public Result run(String sql) {
    Answer answer = answer(sql);
    Figures figures =
        catalog.call(new Query.ListJobs(JobFilter.ALL, true, false, 1)).getFirst().figures();
    return new Result(answer, Duration.ofMillis(figures.planningMs()), figures.fallback());
  }

  private Answer answer(String sql) {
    try {
      Reply reply = session.execute(session.parse(sql).getFirst(), List.of());
      return new Answer.Rows(reply instanceof Reply.Rows(RowStream rows) ? read(rows) : List.of());
    } catch (StowageException e) {
      return new Answer.Failure(e.state().code(), String.valueOf(e.getMessage()));
    } catch (RuntimeException | AssertionError e) {
      return new Answer.Failure(SqlState.INTERNAL_ERROR.code(), e.toString());
    }
  }

  /** Reads the text that a client would get. */
  private static List<String> read(RowStream rows) {
    List<Field> fields = rows.fields();
    List<Field> texts =
        fields.stream().map(field -> new Field(field.name(), DataType.TEXT)).toList();
    try (rows) {
      return Stream.generate(rows::next)
          .takeWhile(Optional::isPresent)
          .flatMap(page -> Pages.decode(texts, page.orElseThrow()).stream())
          .map(
              row ->
                  IntStream.range(0, row.size())
                      .mapToObj(c -> cell(fields.get(c), row.get(c)))
                      .collect(Collectors.joining("|")))
          .toList();
    }
  }

  private static boolean isNumber(DataType type) {
    return type.isInteger() || type.kind() == DataType.Kind.DECIMAL || type.equals(DataType.DOUBLE);
  }

  private static String cell(Field field, Value value) {
    return Answer.cell(
        value instanceof Value.Text(String text) ? text : null, isNumber(field.type()));
  }

  @Override
  public void close() {
    try (scratch;
        engine;
        jobs) {
      session.close();
    }
  }
}
