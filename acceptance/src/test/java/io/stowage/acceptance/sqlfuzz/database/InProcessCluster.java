package io.stowage.acceptance.sqlfuzz.database;

import io.stowage.acceptance.fuzz.testbed.InProcessCoordinator;
import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.gateway.server.PostgresProtocolServer;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.worker.local.InProcessEngine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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

  private final TemporaryFolder scratch =
      TemporaryFolder.in(Path.of(System.getProperty("java.io.tmpdir")));

  private final InProcessEngine engine;
  private final InProcessCoordinator coordinator;

  /** An answer, and what the catalog recorded of its job. */
  public record StatementResult(QueryAnswer answer, Duration planning, Optional<String> fallback) {}

  public InProcessCluster(int workers) {
    engine = new InProcessEngine(scratch.folder(), workers, CORES, MEMORY);
    List<WorkerSpec> specs =
        engine.workers().stream()
            .map(id -> new WorkerSpec(id, NodeAddress.loopback(1), id.name(), "", CORES, MEMORY))
            .toList();
    coordinator = new InProcessCoordinator(engine, specs, scratch.folder().resolve("c"));
  }

  public PostgresProtocolServer listen(String password) {
    return coordinator.listen(password);
  }

  /** Puts the catalog's clock forward. */
  public void skip(Duration time) {
    coordinator.skip(time);
  }

  public void set(String setting, String value) {
    coordinator.set(setting, value);
  }

  public Table table(String name) {
    return manifest(name).table();
  }

  public TableManifest manifest(String name) {
    return coordinator.read(new CatalogQuery.ReadManifest(name)).orElseThrow();
  }

  /** What the catalog recorded of the latest job. */
  public JobMetrics lastJob() {
    return coordinator.lastJob();
  }

  /** The answer to a statement without a result is its command tag. */
  public StatementResult run(String sql) {
    QueryAnswer answer = answer(sql);
    JobMetrics metrics = coordinator.lastJob();
    return new StatementResult(answer, Duration.ofMillis(metrics.planningMs()), metrics.fallback());
  }

  private QueryAnswer answer(String sql) {
    try {
      StatementReply reply = coordinator.execute(sql);
      return new QueryAnswer.Rows(
          switch (reply) {
            case StatementReply.Rows(ResultRowStream rows) -> read(rows);
            case StatementReply.Done(CommandTag tag) -> List.of(tag.toString());
            default -> List.of();
          });
    } catch (StowageException e) {
      return new QueryAnswer.Failure(e.state().code(), String.valueOf(e.getMessage()));
    } catch (RuntimeException | AssertionError e) {
      return new QueryAnswer.Failure(SqlState.INTERNAL_ERROR.code(), e.toString());
    }
  }

  /** Reads the text that a client would get. */
  private static List<String> read(ResultRowStream rows) {
    List<Field> fields = rows.fields();
    List<Field> texts =
        fields.stream().map(field -> new Field(field.name(), DataType.TEXT)).toList();
    try (rows) {
      return Stream.generate(rows::next)
          .takeWhile(Optional::isPresent)
          .flatMap(page -> RowPageCodec.decode(texts, page.orElseThrow()).stream())
          .map(
              row ->
                  IntStream.range(0, row.size())
                      .mapToObj(c -> cell(fields.get(c), row.get(c)))
                      .collect(Collectors.joining("|")))
          .toList();
    }
  }

  private static boolean isNumber(DataType type) {
    return type.isInteger() || type.kind() == DataType.Kind.DECIMAL || type.isFloatingPoint();
  }

  private static String cell(Field field, Value value) {
    return QueryAnswer.cell(
        value instanceof Value.Text(String text) ? text : null,
        isNumber(field.type()),
        field.type().isFloatingPoint());
  }

  @Override
  public void close() {
    try (scratch;
        engine) {
      coordinator.close();
    }
  }
}
