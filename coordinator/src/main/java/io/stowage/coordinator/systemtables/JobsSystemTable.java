package io.stowage.coordinator.systemtables;

import static io.stowage.coordinator.systemtables.SystemTable.bigint;
import static io.stowage.coordinator.systemtables.SystemTable.nullableText;
import static io.stowage.coordinator.systemtables.SystemTable.text;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** {@code system.jobs}. */
final class JobsSystemTable {
  private static final int SHORTEST_PAGE = 16;
  private static final long MICROS_PER_MILLI = 1000;

  static final SystemTable<JobRecord> TABLE =
      new SystemTable<>(
          "system.jobs",
          List.of(
              bigint("id", JobRecord::id),
              nullableText("job_key", job -> job.submission().key()),
              text("user_name", job -> job.submission().user()),
              nullableText("target", JobRecord::target),
              text("sql_text", job -> job.submission().text()),
              setting(JobSubmissionCodec.PLANNER),
              setting(JobSubmissionCodec.ENGINE),
              nullableText("error", job -> job.failure().map(JobFailure::message)),
              text("state", JobRecord::state),
              text(
                  "inputs",
                  job ->
                      job.inputs().stream()
                          .map(Object::toString)
                          .collect(Collectors.joining(", "))),
              figure("queued_ms", JobMetrics::queuedMs),
              figure("planning_ms", JobMetrics::planningMs),
              figure("running_ms", JobMetrics::runningMs),
              counter("shuffled_bytes", TaskCounters::shuffledBytes),
              figure("naive_bytes", JobMetrics::naiveBytes),
              counter("wire_bytes", TaskCounters::wireBytes),
              counter("replica_bytes", TaskCounters::replicaBytes),
              figure("retry_bytes", JobMetrics::retryBytes),
              figure("result_bytes", JobMetrics::resultBytes),
              figure("exchanges", JobMetrics::exchanges),
              figure("sorts", JobMetrics::sorts),
              counter("sorted_rows", TaskCounters::sortedRows),
              counter("scanned_rows", TaskCounters::scannedRows),
              figure("output_rows", JobMetrics::outputRows),
              counter("spilled_bytes", TaskCounters::spilledBytes),
              figure("replans", JobMetrics::replans),
              figure("retries", JobMetrics::retries),
              figure("workers", JobMetrics::workers),
              counter("local_wire_bytes", TaskCounters::localWireBytes),
              nullableText(
                  "error_code", job -> job.failure().map(failure -> failure.state().code())),
              text("coordinator", job -> job.owner().name()),
              new SystemTable.Attribute<>(
                  new Field("submitted_at", DataType.TIMESTAMP),
                  job -> new Value.Whole(job.submittedAt() * MICROS_PER_MILLI)),
              nullableText("fallback", job -> job.metrics().fallback())),
          JobsSystemTable::jobs,
          Optional.of("id"));

  private JobsSystemTable() {}

  private static Stream<JobRecord> jobs(SystemTableSources sources, SystemTablePushdown pushdown) {
    Catalog catalog = sources.catalog();
    return pushdown
        .values("id", Value.Whole.class)
        .map(
            ids ->
                ids.map(Value.Whole::value)
                    .sorted(
                        isNewestFirst(pushdown)
                            ? Comparator.reverseOrder()
                            : Comparator.naturalOrder())
                    .flatMap(id -> catalog.call(new CatalogQuery.ReadJob(id)).stream()))
        .orElseGet(
            () ->
                catalog.jobs(
                    new CatalogQuery.ListJobs(
                        filter(pushdown),
                        isNewestFirst(pushdown),
                        pushdown.reads("sql_text"),
                        Math.clamp(pushdown.limit().end(), SHORTEST_PAGE, CatalogQuery.MAX_PAGE))))
        .filter(pushdown.visibility()::includes);
  }

  private static boolean isNewestFirst(SystemTablePushdown pushdown) {
    return pushdown.leadingDirection("id").filter(SortDirection::descending).isPresent();
  }

  private static JobFilter filter(SystemTablePushdown pushdown) {
    List<String> states = pushdown.texts("state");
    return new JobFilter(
        new JobFilter.Range(pushdown.atLeast("id"), pushdown.atMost("id")),
        new JobFilter.Range(
            pushdown.atLeast("submitted_at") / MICROS_PER_MILLI,
            pushdown.atMost("submitted_at") / MICROS_PER_MILLI),
        pushdown.texts("job_key"),
        pushdown.visibility().allJobs()
            ? pushdown.texts("user_name")
            : List.of(pushdown.visibility().user().name()),
        pushdown.texts("target"),
        Stream.of(JobState.values()).filter(state -> states.contains(state.toString())).toList());
  }

  private static SystemTable.Attribute<JobRecord> setting(String name) {
    return nullableText(name, job -> Optional.ofNullable(job.submission().settings().get(name)));
  }

  private static SystemTable.Attribute<JobRecord> figure(
      String name, ToLongFunction<JobMetrics> figure) {
    return bigint(name, job -> figure.applyAsLong(job.metrics()));
  }

  private static SystemTable.Attribute<JobRecord> counter(
      String name, ToLongFunction<TaskCounters> counter) {
    return figure(name, jobMetrics -> counter.applyAsLong(jobMetrics.counters()));
  }
}
