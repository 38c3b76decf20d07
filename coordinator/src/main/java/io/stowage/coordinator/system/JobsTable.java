package io.stowage.coordinator.system;

import static io.stowage.coordinator.system.SystemTable.bigint;
import static io.stowage.coordinator.system.SystemTable.nullableText;
import static io.stowage.coordinator.system.SystemTable.text;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.Failure;
import io.stowage.catalog.job.Figures;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.Query;
import io.stowage.coordinator.order.Submissions;
import io.stowage.model.stage.Counters;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Direction;
import io.stowage.model.type.Value;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** {@code system.jobs}. */
final class JobsTable {
  private static final int SHORTEST_PAGE = 16;
  private static final long MICROS_PER_MILLI = 1000;

  static final SystemTable<Job> TABLE =
      new SystemTable<>(
          "system.jobs",
          List.of(
              bigint("id", Job::id),
              nullableText("job_key", job -> job.submission().key()),
              text("user_name", job -> job.submission().user()),
              nullableText("target", Job::target),
              text("sql_text", job -> job.submission().text()),
              setting(Submissions.PLANNER),
              setting(Submissions.ENGINE),
              nullableText("error", job -> job.failure().map(Failure::message)),
              text("state", Job::state),
              text(
                  "inputs",
                  job ->
                      job.inputs().stream()
                          .map(Object::toString)
                          .collect(Collectors.joining(", "))),
              figure("queued_ms", Figures::queuedMs),
              figure("planning_ms", Figures::planningMs),
              figure("running_ms", Figures::runningMs),
              counter("shuffled_bytes", Counters::shuffledBytes),
              figure("naive_bytes", Figures::naiveBytes),
              counter("wire_bytes", Counters::wireBytes),
              counter("replica_bytes", Counters::replicaBytes),
              figure("retry_bytes", Figures::retryBytes),
              figure("result_bytes", Figures::resultBytes),
              figure("exchanges", Figures::exchanges),
              figure("sorts", Figures::sorts),
              counter("sorted_rows", Counters::sortedRows),
              counter("scanned_rows", Counters::scannedRows),
              figure("output_rows", Figures::outputRows),
              counter("spilled_bytes", Counters::spilledBytes),
              figure("replans", Figures::replans),
              figure("retries", Figures::retries),
              figure("workers", Figures::workers),
              counter("local_wire_bytes", Counters::localWireBytes),
              nullableText(
                  "error_code", job -> job.failure().map(failure -> failure.state().code())),
              text("coordinator", job -> job.owner().name()),
              new SystemTable.Attribute<>(
                  new Field("submitted_at", DataType.TIMESTAMP),
                  job -> new Value.Whole(job.submittedAt() * MICROS_PER_MILLI)),
              nullableText("fallback", job -> job.figures().fallback())),
          JobsTable::jobs,
          Optional.of("id"));

  private JobsTable() {}

  private static Stream<Job> jobs(Catalog catalog, Sought sought) {
    return sought
        .values("id", Value.Whole.class)
        .map(
            ids ->
                ids.map(Value.Whole::value)
                    .sorted(
                        isNewestFirst(sought)
                            ? Comparator.reverseOrder()
                            : Comparator.naturalOrder())
                    .flatMap(id -> catalog.call(new Query.ReadJob(id)).stream()))
        .orElseGet(
            () ->
                catalog.jobs(
                    new Query.ListJobs(
                        filter(sought),
                        isNewestFirst(sought),
                        sought.reads("sql_text"),
                        Math.clamp(sought.limit().end(), SHORTEST_PAGE, Query.MAX_PAGE))))
        .filter(sought.sight()::takesIn);
  }

  private static boolean isNewestFirst(Sought sought) {
    return sought.leadingDirection("id").filter(Direction::descending).isPresent();
  }

  private static JobFilter filter(Sought sought) {
    List<String> states = sought.texts("state");
    return new JobFilter(
        new JobFilter.Range(sought.atLeast("id"), sought.atMost("id")),
        new JobFilter.Range(
            sought.atLeast("submitted_at") / MICROS_PER_MILLI,
            sought.atMost("submitted_at") / MICROS_PER_MILLI),
        sought.texts("job_key"),
        sought.sight().allJobs()
            ? sought.texts("user_name")
            : List.of(sought.sight().user().name()),
        sought.texts("target"),
        Stream.of(JobState.values()).filter(state -> states.contains(state.toString())).toList());
  }

  private static SystemTable.Attribute<Job> setting(String name) {
    return nullableText(name, job -> Optional.ofNullable(job.submission().settings().get(name)));
  }

  private static SystemTable.Attribute<Job> figure(String name, ToLongFunction<Figures> figure) {
    return bigint(name, job -> figure.applyAsLong(job.figures()));
  }

  private static SystemTable.Attribute<Job> counter(String name, ToLongFunction<Counters> counter) {
    return figure(name, figures -> counter.applyAsLong(figures.counters()));
  }
}
