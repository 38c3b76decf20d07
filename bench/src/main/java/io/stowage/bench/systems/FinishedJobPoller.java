package io.stowage.bench.systems;

import io.stowage.bench.workload.WorkloadTable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Follows {@code system.jobs} from the moment at which it is created, and reports each finished job
 * that writes a table once. Not thread-safe.
 */
public final class FinishedJobPoller {
  /** The user as whom Stowage builds and refreshes second layouts, and compacts tables. */
  static final String BACKGROUND_USER = "system";

  private final StowageSystemUnderTest cluster;
  private final List<JobCostMetric> metrics = new ArrayList<>();
  private final NavigableSet<Long> reported = new TreeSet<>();

  /** Every job up to this id has been reported, or is older than this reader. */
  private long completeUpTo;

  /**
   * What has changed since the previous call.
   *
   * @param backgroundIsBusy whether a background job is still queued or running
   */
  public record Update(
      List<ReportedJobCosts> userJobs,
      List<ReportedJobCosts> backgroundJobs,
      boolean backgroundIsBusy) {
    public boolean showsBackgroundWork() {
      return backgroundIsBusy || !backgroundJobs.isEmpty();
    }
  }

  public FinishedJobPoller(StowageSystemUnderTest cluster) throws SQLException {
    this.cluster = cluster;
    // An older release lacks some columns.
    List<String> columns =
        cluster.columns("system.jobs").stream().map(WorkloadTable.Column::name).toList();
    Arrays.stream(JobCostMetric.values())
        .filter(metric -> columns.contains('"' + metric.column() + '"'))
        .forEach(metrics::add);
    completeUpTo = cluster.number("SELECT max(id) FROM system.jobs");
  }

  public Update next() throws SQLException {
    List<ReportedJobCosts> userJobs = new ArrayList<>();
    List<ReportedJobCosts> backgroundJobs = new ArrayList<>();
    boolean backgroundIsBusy = false;
    boolean allFinished = true;
    for (List<@Nullable Object> row : cluster.query(newerJobs()).values()) {
      long id = ((Number) Objects.requireNonNull(row.get(0))).longValue();
      boolean background = BACKGROUND_USER.equals(row.get(1));
      boolean finished = !String.valueOf(row.get(2)).matches("queued|running");
      if (finished && reported.add(id)) {
        (background ? backgroundJobs : userJobs).add(costs(row.subList(3, row.size())));
      }
      backgroundIsBusy |= background && !finished;
      allFinished &= finished;
      completeUpTo = allFinished ? id : completeUpTo;
    }
    reported.headSet(completeUpTo, true).clear();
    return new Update(userJobs, backgroundJobs, backgroundIsBusy);
  }

  private String newerJobs() {
    return "SELECT id, user_name, state, %s FROM system.jobs WHERE id > %d AND target IS NOT NULL ORDER BY id"
        .formatted(
            metrics.stream().map(JobCostMetric::column).collect(Collectors.joining(", ")),
            completeUpTo);
  }

  private ReportedJobCosts costs(List<@Nullable Object> values) {
    Map<JobCostMetric, Double> amounts = new EnumMap<>(JobCostMetric.class);
    for (int i = 0; i < metrics.size(); i++) {
      amounts.put(
          metrics.get(i), values.get(i) instanceof Number amount ? amount.doubleValue() : 0.0);
    }
    return new ReportedJobCosts(amounts);
  }
}
