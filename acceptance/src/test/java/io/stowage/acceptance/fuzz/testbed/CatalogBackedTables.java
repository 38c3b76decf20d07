package io.stowage.acceptance.fuzz.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.table.Field;
import io.stowage.model.type.Value;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Changes the testbed's tables by SQL statements, through the real coordinator and catalog. After
 * each statement the testbed gets the catalog's manifests, so that jobs can also be run on them
 * directly, under adverse conditions.
 */
public final class CatalogBackedTables implements AutoCloseable {
  private final FuzzClusterTestbed testbed;
  private final InProcessCoordinator coordinator;

  public CatalogBackedTables(FuzzClusterTestbed testbed) {
    this.testbed = testbed;
    this.coordinator = testbed.startCoordinator();
  }

  /** Runs a statement that writes this table. */
  public void write(String table, String sql) {
    coordinator.execute(sql);
    publish(table);
  }

  public void copy(String table, String columns, String csv) {
    StatementReply reply =
        coordinator.execute("COPY %s (%s) FROM STDIN (FORMAT csv)".formatted(table, columns));
    try (CopyInSink sink = ((StatementReply.CopyIn) reply).sink()) {
      sink.write(StandardCharsets.UTF_8.encode(csv));
      sink.finish();
    }
    publish(table);
  }

  /** The fields and the rows of a query's result. */
  public record QueryResult(List<Field> fields, List<List<Value>> rows) {}

  public QueryResult query(String sql) {
    QueryResult result;
    try (ResultRowStream rows = ((StatementReply.Rows) coordinator.execute(sql)).rows()) {
      result =
          new QueryResult(
              rows.fields(),
              Stream.generate(rows::next)
                  .takeWhile(Optional::isPresent)
                  .flatMap(page -> RowPageCodec.decode(rows.fields(), page.orElseThrow()).stream())
                  .toList());
    }
    verifyLastJob();
    return result;
  }

  private void publish(String table) {
    verifyLastJob();
    testbed.publish(coordinator.read(new CatalogQuery.ReadManifest(table)).orElseThrow());
  }

  private void verifyLastJob() {
    JobMetrics job = coordinator.lastJob();
    assertThat(job.fallback()).as("the reason for running the naive plan").isEmpty();
    assertThat(job.counters().shuffledBytes())
        .as("shuffled_bytes, against its own naive_bytes")
        .isLessThanOrEqualTo(job.naiveBytes());
  }

  @Override
  public void close() {
    coordinator.close();
  }
}
