package io.stowage.coordinator.systemtables;

import static io.stowage.coordinator.systemtables.SystemTable.bigint;
import static io.stowage.coordinator.systemtables.SystemTable.measurement;
import static io.stowage.coordinator.systemtables.SystemTable.nullableBigint;
import static io.stowage.coordinator.systemtables.SystemTable.nullableText;
import static io.stowage.coordinator.systemtables.SystemTable.text;

import com.google.common.collect.ImmutableList;
import io.stowage.coordinator.progress.StageTimes;
import io.stowage.coordinator.progress.WaitCause;
import java.util.List;
import java.util.Optional;

/** {@code system.stages}: where the time went, for the jobs whose plans are kept. */
final class StagesSystemTable {
  record Row(long job, StageTimes times) {}

  static final SystemTable<Row> TABLE =
      new SystemTable<>(
          "system.stages",
          columns(),
          (sources, pushdown) ->
              ActivitySystemTables.plans(sources, pushdown)
                  .flatMap(
                      plan ->
                          StageTimes.in(plan.json()).stream()
                              .map(times -> new Row(plan.job(), times))),
          Optional.of("job_id"));

  private StagesSystemTable() {}

  private static List<SystemTable.Attribute<Row>> columns() {
    ImmutableList.Builder<SystemTable.Attribute<Row>> columns = ImmutableList.builder();
    columns.addAll(
        List.of(
            bigint("job_id", Row::job),
            bigint("stage", row -> row.times().stage()),
            text("kind", row -> row.times().kind()),
            text("state", row -> row.times().running() ? "running" : "ended"),
            measurement("started_ms", row -> row.times().startedMs()),
            bigint("workers", row -> row.times().workers()),
            bigint("tasks", row -> row.times().tasks()),
            bigint("lost_tasks", row -> row.times().lostTasks()),
            measurement("tasks_cpu_ms", row -> row.times().tasksCpuMs()),
            measurement("half_ms", row -> row.times().halfMs()),
            measurement("most_ms", row -> row.times().mostMs()),
            measurement("last_ms", row -> row.times().lastMs())));
    for (WaitCause cause : WaitCause.values()) {
      columns.add(
          measurement(
              cause.label() + "_ms",
              row -> row.times().typicalMs().getOrDefault(cause.label(), 0.0)));
    }
    return columns
        .addAll(
            List.of(
                nullableText("last_worker", row -> Optional.ofNullable(row.times().lastWorker())),
                nullableBigint(
                    "last_task",
                    row -> Optional.ofNullable(row.times().lastTask()).map(Long::valueOf)),
                nullableText("last_cause", row -> Optional.ofNullable(row.times().lastCause())),
                measurement("last_cause_ms", row -> row.times().lastCauseMs()),
                measurement("last_work_ratio", row -> row.times().lastWorkRatio())))
        .build();
  }
}
