package io.stowage.bench.arrivals;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.bench.freight.Freight;
import io.stowage.bench.reference.Checksum;
import io.stowage.bench.reference.DuckDb;
import io.stowage.bench.workload.Job;
import io.stowage.bench.workload.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Checksums of the right answers to a list of freight jobs, computed beforehand on DuckDB. A longer
 * night repeats those jobs under new names. That does not favour the cluster, which caches no
 * results.
 */
record References(double scale, long seed, List<Checksum> checksums) {
  static References compute(double scale, long seed, int count, Path scratch) throws SQLException {
    Freight freight = new Freight(scale, seed);
    List<Job> jobs = freight.jobs("reference", count, seed);
    List<Checksum> checksums = new ArrayList<>();
    try (DuckDb reference = new DuckDb(scratch, Runtime.getRuntime().availableProcessors())) {
      for (Table table : freight.tables()) {
        reference.load(table);
      }
      Readers readers = new Readers(jobs);
      for (Job job : jobs) {
        reference.execute("CREATE TABLE " + job.name() + " AS " + job.query());
        checksums.add(Checksum.of(job.name(), columns(reference, job.name()), reference::query));
        for (String spent : readers.finish(job)) {
          reference.execute("DROP TABLE " + spent);
        }
      }
    }
    return new References(scale, seed, checksums);
  }

  static References read(Path file) throws IOException {
    return new ObjectMapper().readValue(file.toFile(), References.class);
  }

  void write(Path file) throws IOException {
    new ObjectMapper().writeValue(file.toFile(), this);
  }

  List<Table> tables() {
    return new Freight(scale, seed).tables();
  }

  List<Job> jobs(String prefix, int count) {
    return IntStream.range(0, Math.ceilDiv(count, checksums.size()))
        .mapToObj(lap -> new Freight(scale, seed).jobs(prefix + lap + "_", checksums.size(), seed))
        .flatMap(List::stream)
        .limit(count)
        .toList();
  }

  /** The answer to the job at this index of {@link #jobs}. */
  Checksum of(int index) {
    return checksums.get(index % checksums.size());
  }

  private static List<Table.Column> columns(DuckDb reference, String table) throws SQLException {
    return reference.query("DESCRIBE " + table).values().stream()
        .map(row -> new Table.Column(String.valueOf(row.getFirst()), String.valueOf(row.get(1))))
        .toList();
  }
}
