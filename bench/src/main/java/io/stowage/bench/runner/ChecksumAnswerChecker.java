package io.stowage.bench.runner;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.bench.reference.TableChecksum;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.BenchmarkJobList;
import io.stowage.bench.workload.WorkloadJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Checks outputs that are too large for DuckDB. The cluster computes a checksum of each. The first
 * run of a job records its checksum in a file, and every later run must agree with it, whether it
 * has another planner, another build or another cluster. This finds what depends on the plan or on
 * faults. It cannot find a mistake that all runs share, and it ignores the order of rows.
 */
public final class ChecksumAnswerChecker implements AnswerChecker {
  private static final int CHECKS_AT_ONCE = 8;
  private static final ObjectMapper JSON = new ObjectMapper();

  record Recorded(String planner, TableChecksum checksum) {}

  private final Path file;
  private final String data;
  private final Map<String, Recorded> recorded = new TreeMap<>();

  /** How many outputs of one planner agreed with another's, by the words for that pair. */
  private final Map<String, Integer> agreements = new TreeMap<>();

  private int firstRuns;

  /** {@code data} names the input tables' contents, so that one file can serve several sizes. */
  public ChecksumAnswerChecker(Path file, String data) throws IOException {
    this.file = file;
    this.data = data;
    if (Files.exists(file)) {
      recorded.putAll(JSON.readValue(file.toFile(), new TypeReference<Map<String, Recorded>>() {}));
    }
  }

  @Override
  public Map<String, String> check(
      SystemUnderTest system, BenchmarkJobList jobList, List<WorkloadJob> published)
      throws IOException, InterruptedException {
    StowageSystemUnderTest cluster = (StowageSystemUnderTest) system.unwrapped();
    Map<String, String> wrong = new ConcurrentHashMap<>();
    DependencyOrderedJobRunner.JobAction check =
        job ->
            compare(job, new Recorded(cluster.planner(), checksum(cluster, job)))
                .ifPresent(difference -> wrong.put(job.name(), difference));
    for (DependencyOrderedJobRunner.JobRun run :
        DependencyOrderedJobRunner.run(published, CHECKS_AT_ONCE, check)) {
      if (run.failure() != null) {
        wrong.put(run.job().name(), "could not be checked: " + run.failure());
      }
    }
    JSON.writeValue(file.toFile(), recorded);
    return wrong;
  }

  @Override
  public String reference() {
    return "the checksums in " + file;
  }

  @Override
  public String conclusion() {
    return "No answer was checked against DuckDB. Checksums that agreed: %s. First runs, recorded in %s with nothing to compare: %d."
        .formatted(
            agreements.isEmpty()
                ? "none"
                : agreements.entrySet().stream()
                    .map(pair -> pair.getValue() + " of " + pair.getKey())
                    .collect(Collectors.joining(", ")),
            file,
            firstRuns);
  }

  private static TableChecksum checksum(StowageSystemUnderTest cluster, WorkloadJob job)
      throws SQLException {
    return TableChecksum.of(job.name(), cluster.columns(job.name()), cluster::longQuery);
  }

  private synchronized Optional<String> compare(WorkloadJob job, Recorded actual) {
    String key = "%s %s %08x".formatted(data, job.name(), job.query().hashCode());
    Recorded first = recorded.putIfAbsent(key, actual);
    if (first == null) {
      firstRuns++;
    } else if (first.checksum().matches(actual.checksum())) {
      agreements.merge(actual.planner() + " with " + first.planner(), 1, Integer::sum);
    } else {
      return Optional.of(
          "its checksum (%d rows) differs from the one that %s recorded (%d rows)"
              .formatted(actual.checksum().rows(), first.planner(), first.checksum().rows()));
    }
    return Optional.empty();
  }
}
