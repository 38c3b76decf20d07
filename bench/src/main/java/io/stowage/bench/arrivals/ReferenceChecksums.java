package io.stowage.bench.arrivals;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.bench.freight.FreightWorkload;
import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.reference.TableChecksum;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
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
record ReferenceChecksums(double scale, long seed, List<TableChecksum> checksums) {
  static ReferenceChecksums compute(double scale, long seed, int count, Path scratch)
      throws SQLException {
    FreightWorkload freight = new FreightWorkload(scale, seed);
    List<WorkloadJob> jobs = freight.jobs("reference", count, seed);
    List<TableChecksum> checksums = new ArrayList<>();
    try (DuckDbDatabase reference =
        new DuckDbDatabase(scratch, Runtime.getRuntime().availableProcessors())) {
      for (WorkloadTable table : freight.tables()) {
        reference.load(table);
      }
      JobOutputReferenceCounter readers = new JobOutputReferenceCounter(jobs);
      for (WorkloadJob job : jobs) {
        reference.execute("CREATE TABLE " + job.name() + " AS " + job.query());
        checksums.add(
            TableChecksum.of(job.name(), reference.columns(job.name()), reference::query));
        for (String spent : readers.finish(job)) {
          reference.execute("DROP TABLE " + spent);
        }
      }
    }
    return new ReferenceChecksums(scale, seed, checksums);
  }

  static ReferenceChecksums read(Path file) throws IOException {
    return new ObjectMapper().readValue(file.toFile(), ReferenceChecksums.class);
  }

  void write(Path file) throws IOException {
    new ObjectMapper().writeValue(file.toFile(), this);
  }

  List<WorkloadTable> tables() {
    return new FreightWorkload(scale, seed).tables();
  }

  List<WorkloadJob> jobs(String prefix, int count) {
    return IntStream.range(0, Math.ceilDiv(count, checksums.size()))
        .mapToObj(
            lap ->
                new FreightWorkload(scale, seed).jobs(prefix + lap + "_", checksums.size(), seed))
        .flatMap(List::stream)
        .limit(count)
        .toList();
  }

  /** The answer to the job at this index of {@link #jobs}. */
  TableChecksum of(int index) {
    return checksums.get(index % checksums.size());
  }
}
