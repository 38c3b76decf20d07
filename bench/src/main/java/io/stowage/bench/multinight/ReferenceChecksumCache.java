package io.stowage.bench.multinight;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.reference.TableChecksum;
import io.stowage.bench.runner.DependencyOrderedJobRunner;
import io.stowage.bench.workload.WorkloadJob;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checksums of the right answers, computed on DuckDB once for each different job. They can be kept
 * in a file, so that a run of another build or budget need not compute them again.
 *
 * <p>A job's key is a hash of the input tables' identity and of its query, in which the names of
 * other jobs' outputs are replaced by those jobs' keys. So a job that runs again under a new name
 * has the same key.
 */
final class ReferenceChecksumCache {
  private static final int JOBS_AT_ONCE = 4;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final String data;
  private final Map<String, TableChecksum> byKey = new ConcurrentHashMap<>();
  private final Map<String, String> keyOfJob = new HashMap<>();

  /** {@code data} names the contents of the complete input tables. */
  ReferenceChecksumCache(String data) {
    this.data = data;
  }

  void read(Path file) throws IOException {
    byKey.putAll(JSON.readValue(file.toFile(), new TypeReference<Map<String, TableChecksum>>() {}));
  }

  void write(Path file) throws IOException {
    JSON.writeValue(file.toFile(), byKey);
  }

  /** Makes sure that the checksums of a round's jobs are known. */
  void prepare(BenchmarkRoundSchedule.Round round, ReferenceTablesByDay tables)
      throws SQLException, IOException, InterruptedException {
    round.jobs().forEach(job -> keyOfJob.put(job.name(), newKey(job, round.daysMissing())));
    if (round.jobs().stream().allMatch(job -> byKey.containsKey(keyOf(job.name())))) {
      return;
    }
    DuckDbDatabase reference = tables.lacking(round.daysMissing());
    for (DependencyOrderedJobRunner.JobRun run :
        DependencyOrderedJobRunner.run(
            round.jobs(), JOBS_AT_ONCE, job -> compute(job, reference))) {
      if (run.failure() != null) {
        throw new SQLException("DuckDB could not run " + run.job().name() + ": " + run.failure());
      }
    }
    for (WorkloadJob job : round.jobs()) {
      reference.execute("DROP TABLE " + job.name());
    }
  }

  /** The job's round must have been prepared. */
  TableChecksum expected(WorkloadJob job) {
    return Objects.requireNonNull(byKey.get(keyOf(job.name())));
  }

  private void compute(WorkloadJob job, DuckDbDatabase reference) throws SQLException {
    reference.execute("CREATE TABLE " + job.name() + " AS " + job.query());
    byKey.put(
        keyOf(job.name()),
        TableChecksum.of(job.name(), reference.columns(job.name()), reference::query));
  }

  private String newKey(WorkloadJob job, int daysMissing) {
    String query = job.query();
    for (String input : job.inputs()) {
      query = query.replaceAll("\\b" + input + "\\b", keyOf(input));
    }
    return Hashing.murmur3_128()
        .hashUnencodedChars(data + " " + daysMissing + " " + query)
        .toString();
  }

  private String keyOf(String job) {
    return Objects.requireNonNull(keyOfJob.get(job));
  }
}
