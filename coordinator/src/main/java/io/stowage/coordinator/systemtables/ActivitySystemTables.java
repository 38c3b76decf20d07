package io.stowage.coordinator.systemtables;

import static io.stowage.coordinator.systemtables.SystemTable.bigint;
import static io.stowage.coordinator.systemtables.SystemTable.measurement;
import static io.stowage.coordinator.systemtables.SystemTable.nullableText;
import static io.stowage.coordinator.systemtables.SystemTable.text;
import static io.stowage.coordinator.systemtables.SystemTable.timestamp;
import static io.stowage.coordinator.systemtables.SystemTable.truth;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.activity.ClusterActivity;
import io.stowage.coordinator.activity.ClusterLoadHistory;
import io.stowage.coordinator.membership.WorkerCondition;
import io.stowage.coordinator.membership.WorkerLoadMonitor;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import io.stowage.protocol.link.CoordinatorActivityApi;
import io.stowage.protocol.link.CoordinatorActivityApi.RepairActivity;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * {@code system.plans}, {@code system.repairs}, {@code system.worker_load} and {@code
 * system.load_history}, whose rows come from coordinators and not from the catalog.
 */
final class ActivitySystemTables {
  record PlanRow(long job, String json) {}

  record WorkerLoadRow(WorkerSpec worker, WorkerCondition condition, WorkerLoadMonitor load) {
    WorkerId id() {
      return worker.id();
    }
  }

  static final SystemTable<PlanRow> PLANS =
      new SystemTable<>(
          "system.plans",
          List.of(bigint("job_id", PlanRow::job), text("plan", PlanRow::json)),
          ActivitySystemTables::plans,
          Optional.of("job_id"));

  static final SystemTable<RepairActivity> REPAIRS =
      new SystemTable<>(
          "system.repairs",
          List.of(
              text("source", RepairActivity::source),
              text("target", RepairActivity::target),
              bigint("files", RepairActivity::files),
              bigint("bytes", RepairActivity::bytes),
              truth("urgent", RepairActivity::urgent),
              bigint("running_ms", RepairActivity::runningMs)),
          (sources, _) -> askAll(sources.activity(), CoordinatorActivityApi::repairs));

  static final SystemTable<WorkerLoadRow> WORKER_LOAD =
      new SystemTable<>(
          "system.worker_load",
          List.of(
              text("name", WorkerLoadRow::id),
              bigint("cores", row -> row.worker().cores()),
              bigint("busy_cores", row -> row.load().activity(row.id()).busyCores()),
              measurement("tasks", row -> row.load().tasksPerCore(row.id()) * row.worker().cores()),
              measurement("link_pressure", row -> row.load().link(row.id()).pressure()),
              bigint(
                  "sent_bytes_per_second", row -> (long) row.load().sentBytesPerSecond(row.id())),
              nullableText("disk_error", row -> row.load().activity(row.id()).diskError()),
              text("health", row -> row.condition().label()),
              nullableText("health_cause", row -> row.condition().cause()),
              measurement("speed", row -> row.condition().speed())),
          (sources, _) ->
              sources.activity().view().topology().up().stream()
                  .map(
                      worker ->
                          new WorkerLoadRow(
                              worker.spec(),
                              sources.activity().workerLoad().condition(worker),
                              sources.activity().workerLoad())));

  static final SystemTable<ClusterLoadHistory.Row> LOAD_HISTORY =
      new SystemTable<>(
          "system.load_history",
          List.of(
              timestamp("sampled_at", row -> row.at().toEpochMilli()),
              bigint("workers", ClusterLoadHistory.Row::workers),
              bigint("cores", ClusterLoadHistory.Row::cores),
              measurement("busy_cores", ClusterLoadHistory.Row::busyCores),
              measurement("link_pressure", ClusterLoadHistory.Row::linkPressure),
              bigint("sent_bytes_per_second", row -> (long) row.sentBytesPerSecond())),
          (sources, _) -> sources.activity().loadHistory().rows().stream());

  private ActivitySystemTables() {}

  static Stream<PlanRow> plans(SystemTableSources sources, SystemTablePushdown pushdown) {
    ClusterActivity activity = sources.activity();
    Set<CoordinatorId> silent = new HashSet<>();
    return pushdown
        .values("job_id", Value.Whole.class)
        .map(ids -> ids.map(Value.Whole::value))
        .orElseGet(() -> askAll(activity, CoordinatorActivityApi::jobsWithPlans).distinct())
        .sorted(
            pushdown.isDescending("job_id") ? Comparator.reverseOrder() : Comparator.naturalOrder())
        .flatMap(id -> sources.catalog().call(new CatalogQuery.ReadJob(id)).stream())
        .filter(job -> pushdown.visibility().seesPlanOf(job) && !silent.contains(job.owner()))
        .flatMap(
            job -> {
              Optional<Optional<String>> answer =
                  activity.ask(
                      activity.successorOf(job.owner()),
                      coordinator -> coordinator.plan(job.id(), pushdown.visibility().readsAll()));
              if (answer.isEmpty()) {
                silent.add(job.owner());
              }
              return answer.flatMap(plan -> plan).map(json -> new PlanRow(job.id(), json)).stream();
            });
  }

  private static <T> Stream<T> askAll(
      ClusterActivity activity, Function<CoordinatorActivityApi, List<T>> question) {
    return activity
        .coordinators()
        .flatMap(coordinator -> activity.ask(coordinator, question).orElse(List.of()).stream());
  }
}
