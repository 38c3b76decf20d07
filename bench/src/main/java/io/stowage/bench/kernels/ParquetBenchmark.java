package io.stowage.bench.kernels;

import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.reference.JdbcResultRows;
import io.stowage.model.table.DataFile;
import io.stowage.storage.read.DataFileScanFactory;
import io.stowage.storage.read.PreparedScan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.infra.Blackhole;

/** Reads and writes a large file in the page cache, against DuckDB on one thread. Nothing syncs. */
@State(Scope.Thread)
@OperationsPerInvocation(ParquetBenchmarkTable.ROWS)
@SuppressWarnings("NullAway.Init") // JMH sets the parameter, and then calls the set-up.
public class ParquetBenchmark {
  /** Any of the columns of {@link ParquetBenchmarkTable} may be given. */
  @Param({"*", "reference", "level", "status", "note"})
  public String columns;

  private ParquetBenchmarkTable parcels;
  private DataFileScanFactory reader;
  private PreparedScan everything;
  private DataFile file;

  @Setup
  public void write() throws SQLException, IOException {
    parcels = new ParquetBenchmarkTable(columns);
    reader = new DataFileScanFactory(parcels.store);
    everything = parcels.spec();
    file = parcels.write(parcels.batches);
    parcels.store.sync(List.of(file.id()));
    System.out.printf(
        "bytes a row: %.2f ours, %.2f DuckDB's%n",
        (double) file.size() / ParquetBenchmarkTable.ROWS,
        (double) Files.size(parcels.duckFile) / ParquetBenchmarkTable.ROWS);
  }

  @TearDown
  public void delete() throws SQLException {
    parcels.close();
  }

  @Benchmark
  public void scan(Blackhole sink) {
    ParquetBenchmarkTable.scan(reader, everything, file, sink::consume);
  }

  @Benchmark
  public JdbcResultRows scanItsOwnByDuckDb() throws SQLException {
    return scanByDuckDb(parcels.duckFile);
  }

  /** FIRST is the cheapest aggregate that DuckDB answers by decoding every row. */
  private JdbcResultRows scanByDuckDb(Path path) throws SQLException {
    return parcels.duck.query("SELECT first(COLUMNS(*)) FROM " + DuckDbDatabase.literal(path));
  }

  @Benchmark
  public void writeTable() {
    parcels.store.delete(parcels.write(parcels.batches).id());
  }

  @Benchmark
  public void writeByDuckDb() throws SQLException {
    parcels.duck.execute("COPY parcels TO " + DuckDbDatabase.literal(parcels.duckFile));
  }
}
