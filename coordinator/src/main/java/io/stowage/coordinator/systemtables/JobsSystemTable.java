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
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.link.CoordinatorActivityApi;
import io.stowage.protocol.link.CoordinatorActivityApi.JobActivity;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** {@code system.jobs}. */
final class JobsSystemTable {
  private static final int SHORTEST_PAGE = 16;
  private static final long MICROS_PER_MILLI = 1000;

  /** The columns whose values for an unfinished job come from its coordinator. */
  private static final Pattern GROWING_COLUMNS =
      Pattern.compile(".*_(ms|bytes|rows)|retries|waiting_for|percent_done");

  /** A job, and what its coordinator says of it if it is unfinished. */
  record JobRow(JobRecord job, Optional<JobActivity> activity, boolean showsFigures) {
    JobRow(JobRecord job, Optional<JobActivity> activity) {
      this(job, activity, true);
    }
  }

  static final SystemTable<JobRow> TABLE =
      new SystemTable<>(
          "system.jobs",
          List.of(
              bigint("id", row -> row.job().id()),
              nullableText("job_key", row -> row.job().submission().key()),
              text("user_name", row -> row.job().submission().user()),
              nullableText("target", row -> row.job().target()),
              text("sql_text", row -> row.job().submission().text()),
              setting(JobSubmissionCodec.PLANNER),
              setting(JobSubmissionCodec.ENGINE),
              nullableText("error", row -> row.job().failure().map(JobFailure::message)),
              text("state", row -> row.job().state()),
              text(
                  "inputs",
                  row ->
                      row.job().inputs().stream()
                          .map(Object::toString)
                          .collect(Collectors.joining(", "))),
              growing("queued_ms", JobMetrics::queuedMs, JobActivity::queuedMs),
              growing("planning_ms", JobMetrics::planningMs, JobActivity::planningMs),
              bigint(
                  "running_ms",
                  row ->
                      row.activity()
                          .map(JobActivity::runningMs)
                          .orElseGet(() -> runningMsOf(row.job()))),
              counter("shuffled_bytes", TaskCounters::shuffledBytes),
              ofWork(growing("naive_bytes", JobMetrics::naiveBytes, JobActivity::naiveBytes)),
              counter("wire_bytes", TaskCounters::wireBytes),
              counter("replica_bytes", TaskCounters::replicaBytes),
              ofWork(figure("retry_bytes", JobMetrics::retryBytes)),
              ofWork(figure("result_bytes", JobMetrics::resultBytes)),
              ofWork(figure("exchanges", JobMetrics::exchanges)),
              ofWork(figure("sorts", JobMetrics::sorts)),
              counter("sorted_rows", TaskCounters::sortedRows),
              counter("scanned_rows", TaskCounters::scannedRows),
              figure("output_rows", JobMetrics::outputRows),
              counter("spilled_bytes", TaskCounters::spilledBytes),
              ofWork(figure("replans", JobMetrics::replans)),
              growing("retries", JobMetrics::retries, JobActivity::retries),
              ofWork(figure("workers", JobMetrics::workers)),
              counter("local_wire_bytes", TaskCounters::localWireBytes),
              nullableText(
                  "error_code", row -> row.job().failure().map(failure -> failure.state().code())),
              text("coordinator", row -> row.job().owner().name()),
              SystemTable.timestamp("submitted_at", row -> row.job().submittedAt()),
              nullableText("fallback", row -> row.job().metrics().fallback()),
              nullableText("waiting_for", JobsSystemTable::waitingFor),
              ofWork(SystemTable.nullableBigint("percent_done", JobsSystemTable::percentDone)),
              counter("cpu_ms", counters -> counters.cpuMicros() / MICROS_PER_MILLI),
              counter("peak_memory_bytes", TaskCounters::peakMemoryBytes),
              text("pool", row -> row.job().submission().pool()),
              text(
                  "priority",
                  row -> JobSubmissionCodec.urgencyOf(row.job().submission()).priority().setting()),
              new SystemTable.Attribute<>(
                  new Field("deadline", DataType.TIMESTAMPTZ), JobsSystemTable::deadline),
              figure("reused_rows", JobMetrics::reusedRows),
              setting(JobSubmission.QUERY_TAG),
              nullableText("role_name", row -> row.job().submission().principal().role())),
          JobsSystemTable::rows,
          Optional.of("id"));

  private JobsSystemTable() {}

  /** Each coordinator is asked at most once, and only if the query reads what it would say. */
  private static Stream<JobRow> rows(SystemTableSources sources, SystemTablePushdown pushdown) {
    boolean needsActivity =
        pushdown.fields().stream()
            .map(Field::name)
            .anyMatch(name -> GROWING_COLUMNS.matcher(name).matches() && pushdown.reads(name));
    Map<CoordinatorId, Optional<Map<Long, JobActivity>>> answers = new HashMap<>();
    return jobs(sources, pushdown)
        .map(
            job ->
                job.ended() || !needsActivity
                    ? new JobRow(job, Optional.empty())
                    : answers
                        .computeIfAbsent(job.owner(), owner -> activities(sources, owner))
                        .map(answer -> withActivity(job, answer, sources.catalog()))
                        .orElseGet(() -> new JobRow(job, Optional.empty())))
        .map(
            row ->
                new JobRow(
                    row.job(), row.activity(), pushdown.ownRights().seesFiguresOf(row.job())));
  }

  private static Optional<Map<Long, JobActivity>> activities(
      SystemTableSources sources, CoordinatorId owner) {
    return sources
        .activity()
        .ask(owner, CoordinatorActivityApi::jobs)
        .map(
            jobs ->
                jobs.stream()
                    .collect(
                        Collectors.toMap(
                            JobActivity::job, activity -> activity, (first, _) -> first)));
  }

  /** A job that its coordinator does not mention has usually ended since it was listed. */
  private static JobRow withActivity(
      JobRecord job, Map<Long, JobActivity> activities, Catalog catalog) {
    JobActivity activity = activities.get(job.id());
    return activity != null
        ? new JobRow(job, Optional.of(activity))
        : new JobRow(
            catalog.call(new CatalogQuery.ReadJob(job.id())).orElse(job), Optional.empty());
  }

  private static Stream<JobRecord> jobs(SystemTableSources sources, SystemTablePushdown pushdown) {
    Catalog catalog = sources.catalog();
    return pushdown
        .values("id", Value.Whole.class)
        .map(
            ids ->
                ids.map(Value.Whole::value)
                    .sorted(
                        pushdown.isDescending("id")
                            ? Comparator.reverseOrder()
                            : Comparator.naturalOrder())
                    .flatMap(id -> catalog.call(new CatalogQuery.ReadJob(id)).stream()))
        .orElseGet(
            () ->
                catalog.jobs(
                    new CatalogQuery.ListJobs(
                        filter(pushdown),
                        pushdown.isDescending("id"),
                        pushdown.reads("sql_text"),
                        Math.clamp(pushdown.limit().end(), SHORTEST_PAGE, CatalogQuery.MAX_PAGE))))
        .filter(job -> job.submission().isListed() && pushdown.ownRights().includes(job));
  }

  private static JobFilter filter(SystemTablePushdown pushdown) {
    List<String> states = pushdown.texts("state");
    return new JobFilter(
        new JobFilter.Range(pushdown.atLeast("id"), pushdown.atMost("id")),
        new JobFilter.Range(
            pushdown.atLeast("submitted_at") / MICROS_PER_MILLI,
            pushdown.atMost("submitted_at") / MICROS_PER_MILLI),
        pushdown.texts("job_key"),
        pushdown.ownRights().allJobs()
            ? pushdown.texts("user_name")
            : List.of(pushdown.ownRights().user().name()),
        pushdown.texts("target"),
        Stream.of(JobState.values()).filter(state -> states.contains(state.toString())).toList());
  }

  private static Optional<String> waitingFor(JobRow row) {
    if (row.job().ended()) {
      return Optional.empty();
    }
    return row.activity()
        .map(JobActivity::waitingFor)
        .orElseGet(() -> Optional.of("its coordinator, which gave no news of it"));
  }

  private static Value deadline(JobRow row) {
    return JobSubmissionCodec.urgencyOf(row.job().submission())
        .deadline()
        .<Value>map(
            at ->
                new Value.Whole(TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, at))))
        .orElse(Value.NULL);
  }

  private static Optional<Long> percentDone(JobRow row) {
    return row.job().state() == JobState.DONE
        ? Optional.of(100L)
        : row.activity().map(activity -> (long) activity.percentDone());
  }

  private static SystemTable.Attribute<JobRow> setting(String name) {
    return nullableText(
        name, row -> Optional.ofNullable(row.job().submission().settings().get(name)));
  }

  /** A figure that is zero until the job has ended. */
  private static SystemTable.Attribute<JobRow> figure(
      String name, ToLongFunction<JobMetrics> figure) {
    return bigint(name, row -> figure.applyAsLong(row.job().metrics()));
  }

  private static SystemTable.Attribute<JobRow> growing(
      String name, ToLongFunction<JobMetrics> atEnd, ToLongFunction<JobActivity> soFar) {
    return bigint(
        name,
        row ->
            row.activity()
                .map(soFar::applyAsLong)
                .orElseGet(() -> atEnd.applyAsLong(row.job().metrics())));
  }

  /** A job that another session has cancelled ends without its coordinator's figures. */
  private static long runningMsOf(JobRecord job) {
    return job.state() == JobState.CANCELLED
            && job.metrics().runningMs() == 0
            && job.attempt().isPresent()
        ? Math.max(0, job.outcome().orElseThrow().at() - job.attempt().get().begunAt())
        : job.metrics().runningMs();
  }

  private static SystemTable.Attribute<JobRow> counter(
      String name, ToLongFunction<TaskCounters> counter) {
    return ofWork(
        growing(
            name,
            atEnd -> counter.applyAsLong(atEnd.counters()),
            soFar -> counter.applyAsLong(soFar.counters())));
  }

  /**
   * A figure that depends on the rows which the job has read. Only Begin says whether its user may
   * know that, so the news of a job that was listed before do not count.
   */
  private static SystemTable.Attribute<JobRow> ofWork(SystemTable.Attribute<JobRow> figure) {
    return new SystemTable.Attribute<>(
        figure.field(),
        row -> {
          if (!row.showsFigures()) {
            return Value.NULL;
          }
          boolean isEarly = row.job().attempt().isEmpty();
          return figure
              .value()
              .apply(
                  isEarly
                      ? new JobRow(row.job(), row.activity().map(JobsSystemTable::withoutWork))
                      : row);
        });
  }

  private static JobActivity withoutWork(JobActivity it) {
    return new JobActivity(
        it.job(),
        it.waitingFor(),
        0,
        it.queuedMs(),
        it.planningMs(),
        it.runningMs(),
        TaskCounters.ZERO,
        0,
        it.retries());
  }
}
