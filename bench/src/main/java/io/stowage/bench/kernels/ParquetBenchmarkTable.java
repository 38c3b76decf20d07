package io.stowage.bench.kernels;

import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Scan;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.storage.external.ExternalParquetReader;
import io.stowage.storage.read.DataFileScanFactory;
import io.stowage.storage.read.DataFileScanner;
import io.stowage.storage.read.PreparedScan;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.write.TableWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A table with a column of each common kind: in DuckDB, in its Parquet, and as batches. */
final class ParquetBenchmarkTable implements AutoCloseable {
  static final int ROWS = 1 << 20;

  private static final String QUERY =
      """
      SELECT i // 4 AS id,
             (hash(i, 1) %% 10000000)::BIGINT AS reference,
             DATE '2024-01-01' + (hash(i, 2) %% 2500)::INTEGER AS day,
             TIMESTAMP '2024-01-01' + to_seconds(i * 60 + (hash(i, 3) %% 60)::BIGINT) AS moment,
             ((hash(i, 4) %% 1000000)::DOUBLE / 100)::DECIMAL(15, 2) AS price,
             ((hash(i, 5) %% 100000000)::DOUBLE / 100)::DECIMAL(38, 2) AS total,
             CASE WHEN hash(i, 6) %% 20 > 0 THEN (hash(i, 7) %% 1000)::DOUBLE / 10 END AS level,
             (hash(i, 8) %% 1000000)::DOUBLE / 100 AS weight,
             ['booked', 'in transit', 'held', 'delivered', 'lost'][1 + (hash(i, 9) %% 5)::INTEGER] AS status,
             'SHP-' || lpad((hash(i, 10) %% 1000000000)::TEXT, 9, '0') AS code,
             array_to_string([words[1 + (hash(i * 8 + w) %% 16)::INTEGER] FOR w IN range(6)], ' ') AS note
      FROM range(%d) AS series(i),
           (SELECT string_split('left at the dock sealed damp pallet driver waited gate late '
                                || 'signed cold crate customs again', ' ') AS words)
      """
          .formatted(ROWS);

  final DuckDbDatabase duck;
  final Path duckFile;
  final LocalDataFileStore store;
  final Stage.FieldsAndLayout shape;
  final List<Batch> batches = new ArrayList<>();
  private int tasks;

  /** With only these {@code columns}, as in a SELECT list. */
  ParquetBenchmarkTable(String columns) throws SQLException {
    duck = new DuckDbDatabase(Path.of(System.getProperty("java.io.tmpdir")), 1);
    duckFile = duck.folder().resolve("parcels.parquet");
    store = LocalDataFileStore.in(duck.folder().resolve("files"));
    duck.execute("CREATE TABLE parcels AS SELECT %s FROM (%s)".formatted(columns, QUERY));
    duck.execute("COPY parcels TO " + DuckDbDatabase.literal(duckFile));
    try (ExternalParquetReader rows = ExternalParquetReader.open(duckFile)) {
      shape =
          new Stage.FieldsAndLayout(
              rows.fields(), new Layout(new TablePartitioning.Unpartitioned(1), List.of()));
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        batches.add(batch);
      }
    }
  }

  DataFile write(List<Batch> rows) {
    WriteDestination only = new WriteDestination(RoutingInterval.ALL, 0, List.of(), List.of());
    try (TableWriter writer = new TableWriter(store, shape, List.of(only), 1, tasks++)) {
      rows.forEach(writer::write);
      return writer.finish().files().getFirst().file();
    }
  }

  /** A scan of every column. */
  PreparedScan spec() {
    List<Field> fields = shape.fields();
    List<Integer> all = IntStream.range(0, fields.size()).boxed().toList();
    List<Column> columns =
        all.stream().map(f -> new Column(f, fields.get(f).name(), fields.get(f).type())).toList();
    return new PreparedScan(shape, new Scan("parcels", columns, all, Literal.TRUE));
  }

  static void scan(
      DataFileScanFactory reader, PreparedScan spec, DataFile file, Consumer<Object> sink) {
    try (DataFileScanner scan = reader.open(spec, file)) {
      for (Batch batch = scan.next(); batch != null; batch = scan.next()) {
        sink.accept(batch.columns());
      }
    }
  }

  @Override
  public void close() throws SQLException {
    duck.close();
  }
}
