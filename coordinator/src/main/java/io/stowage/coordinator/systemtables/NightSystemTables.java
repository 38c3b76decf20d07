package io.stowage.coordinator.systemtables;

import com.google.common.base.Joiner;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.NightReader;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.type.Value;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * {@code system.nights} and {@code system.night_steps}, which show a user whose jobs {@code
 * system.jobs} does.
 */
final class NightSystemTables {
  /** A step of a night's latest run, and the longest chain of steps that ends with it. */
  record StepRow(Night night, NightStep step, long chainMs, boolean isCritical) {}

  static final SystemTable<Night> NIGHTS =
      new SystemTable<>(
          "system.nights",
          List.of(
              SystemTable.bigint("id", Night::id),
              SystemTable.text("name", Night::name),
              SystemTable.text("user_name", night -> night.user().name()),
              SystemTable.text("state", night -> night.stateAt(Instant.now().toEpochMilli())),
              SystemTable.bigint("runs", Night::run),
              SystemTable.timestamp("started_at", Night::startedAt),
              SystemTable.timestamp("seen_at", Night::seenAt),
              time("deadline", night -> night.terms().deadline().orElse(0)),
              SystemTable.truth("late", night -> night.isLateAt(Instant.now().toEpochMilli())),
              SystemTable.text("priority", night -> night.terms().priority()),
              SystemTable.bigint("concurrency", night -> night.terms().concurrency())),
          NightSystemTables::nights);

  static final SystemTable<StepRow> STEPS =
      new SystemTable<>(
          "system.night_steps",
          List.of(
              SystemTable.bigint("night_id", row -> row.night.id()),
              SystemTable.text("night", row -> row.night.name()),
              SystemTable.bigint("step", row -> row.step.id()),
              SystemTable.bigint("position", row -> row.step.plan().position()),
              SystemTable.text("title", row -> row.step.plan().title()),
              SystemTable.text("state", row -> row.step.progress().state()),
              SystemTable.text("reason", row -> row.step.progress().detail()),
              SystemTable.nullableBigint("job_id", row -> positive(row.step.progress().job())),
              time("started_at", row -> row.step.progress().startedAt()),
              SystemTable.bigint("running_ms", row -> row.step.progress().millis()),
              SystemTable.nullableBigint(
                  "expected_ms", row -> positive(row.step.plan().expectedMs())),
              SystemTable.text("waits_for", row -> Joiner.on(", ").join(row.step.plan().after())),
              names("reads", result -> result.reads().keySet()),
              names("writes", NightStep.StepResult::writes),
              SystemTable.bigint("chain_ms", StepRow::chainMs),
              SystemTable.truth("critical", StepRow::isCritical)),
          (sources, pushdown) ->
              nights(sources, pushdown, "night_id", "night")
                  .flatMap(
                      night -> stepsOf(night, sources.catalog(), pushdown.ownRights().reader())));

  private NightSystemTables() {}

  private static Stream<Night> nights(SystemTableSources sources, SystemTablePushdown pushdown) {
    return nights(sources, pushdown, "id", "name");
  }

  private static Stream<Night> nights(
      SystemTableSources sources, SystemTablePushdown pushdown, String id, String name) {
    List<String> names = pushdown.texts(name);
    return new NightReader(sources.catalog(), pushdown.ownRights().reader())
        .nightsAfter(Math.max(1, pushdown.atLeast(id)) - 1)
        .takeWhile(night -> night.id() <= pushdown.atMost(id))
        .filter(night -> names.isEmpty() || names.contains(night.name()));
  }

  private static Stream<StepRow> stepsOf(Night night, Catalog catalog, UserIdentity user) {
    List<NightStep> all = new NightReader(catalog, user).stepsOf(night.id()).toList();
    long lastRun = all.stream().mapToLong(step -> step.plan().lastRun()).max().orElse(0);
    List<NightStep> steps =
        all.stream()
            .filter(step -> step.plan().lastRun() == lastRun)
            .sorted(Comparator.comparingInt(step -> step.plan().position()))
            .toList();
    Map<Long, Long> chains = new HashMap<>();
    Map<Long, Long> previous = new HashMap<>();
    Comparator<Long> byChain = Comparator.comparingLong(step -> chains.getOrDefault(step, 0L));
    for (NightStep step : steps) {
      Optional<Long> longest =
          step.plan().after().stream().filter(chains::containsKey).max(byChain);
      longest.ifPresent(it -> previous.put(step.id(), it));
      long own =
          step.progress().state().equals(NightStep.DONE)
              ? step.progress().millis()
              : step.plan().expectedMs();
      chains.put(step.id(), longest.map(chains::get).orElse(0L) + Math.max(1, own));
    }
    Set<Long> critical = new HashSet<>();
    Long next = chains.keySet().stream().max(byChain).orElse(null);
    while (next != null && critical.add(next)) {
      next = previous.get(next);
    }
    return steps.stream()
        .map(
            step ->
                new StepRow(
                    night, step, chains.getOrDefault(step.id(), 0L), critical.contains(step.id())));
  }

  private static Optional<Long> positive(long number) {
    return Optional.of(number).filter(it -> it > 0);
  }

  /** NULL for zero. */
  private static <T> SystemTable.Attribute<T> time(String name, ToLongFunction<T> epochMillis) {
    SystemTable.Attribute<T> plain = SystemTable.timestamp(name, epochMillis);
    return new SystemTable.Attribute<>(
        plain.field(),
        thing -> epochMillis.applyAsLong(thing) == 0 ? Value.NULL : plain.value().apply(thing));
  }

  private static SystemTable.Attribute<StepRow> names(
      String column, Function<NightStep.StepResult, Collection<String>> names) {
    return SystemTable.text(
        column,
        row ->
            row.step.result().stream()
                .flatMap(result -> names.apply(result).stream())
                .map(
                    name ->
                        JobReceipt.describedBy(name).orElse(name).replace(JobReceipt.EXPORT, ""))
                .distinct()
                .collect(Collectors.joining(", ")));
  }
}
