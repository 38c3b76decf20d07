package io.stowage.bench.kernels;

import io.stowage.columns.vector.Batch;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.storage.read.DataFileScanFactory;
import io.stowage.storage.read.PreparedScan;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.infra.Blackhole;

/** What one file of a hundred rows and eleven columns costs. Times are per file, not per row. */
@State(Scope.Thread)
@SuppressWarnings("NullAway.Init") // JMH calls the set-up first.
public class SmallFileBenchmark {
  private static final int FILES_PER_SYNC = 16;

  private ParquetBenchmarkTable parcels;
  private List<Batch> rows;
  private DataFile file;
  private PreparedScan spec;
  private DataFileScanFactory reader;

  @Setup
  public void prepare() throws SQLException {
    parcels = new ParquetBenchmarkTable("*");
    rows = List.of(parcels.batches.getFirst().slice(0, 100));
    file = parcels.write(rows);
    spec = parcels.spec();
    reader = new DataFileScanFactory(parcels.store);
    parcels.store.sync(List.of(file.id()));
  }

  @TearDown
  public void delete() throws SQLException {
    parcels.close();
  }

  @Benchmark
  public void scan(Blackhole sink) {
    ParquetBenchmarkTable.scan(reader, spec, file, sink::consume);
  }

  @Benchmark
  public void scanUncached(Blackhole sink) {
    ParquetBenchmarkTable.scan(new DataFileScanFactory(parcels.store), spec, file, sink::consume);
  }

  @Benchmark
  public void write() {
    parcels.store.delete(parcels.write(rows).id());
  }

  @Benchmark
  @OperationsPerInvocation(FILES_PER_SYNC)
  public void writeAndSyncTogether() {
    List<FileId> ids =
        Stream.generate(() -> parcels.write(rows).id()).limit(FILES_PER_SYNC).toList();
    parcels.store.sync(ids);
    ids.forEach(parcels.store::delete);
  }

  @Benchmark
  public void writeAndSyncAlone() {
    FileId id = parcels.write(rows).id();
    parcels.store.sync(List.of(id));
    parcels.store.delete(id);
  }
}
