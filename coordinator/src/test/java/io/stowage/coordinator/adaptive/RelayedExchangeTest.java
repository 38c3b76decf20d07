package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.WorkerId;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Relays change which workers talk to each other, and nothing that a user is promised. */
final class RelayedExchangeTest {
  private static final int WORKERS = 16;
  private static final int FAN = 4;
  private static final String REPARTITION =
      "SELECT a.id, b.k FROM facts a JOIN facts b ON a.k = b.id";
  private static final String BROADCAST = "SELECT id, name FROM facts JOIN few ON k = n";

  @TempDir Path folder;
  private PlanRunnerFixture fixture;

  @BeforeEach
  void load() throws InterruptedException {
    fixture = new PlanRunnerFixture(folder, WORKERS, 1);
    fixture.run(
        "CREATE TABLE facts PARTITIONED BY HASH (id) SORTED BY (id) AS SELECT i AS id, i * 7 % 9001 AS k FROM generate_series(1, 20000) g(i)");
    fixture.run(
        "CREATE TABLE few UNPARTITIONED PARTITIONS 1 AS SELECT i AS n, 'n' || i AS name FROM generate_series(1, 20) g(i)");
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {REPARTITION, BROADCAST})
  void noWorkerServesMoreThanAFewOthers(String sql) throws InterruptedException {
    Map<Integer, Set<WorkerId>> readers = watchReaders();
    PlanRunnerFixture.FinishedJob direct = fixture.run(sql);
    assertThat(readers.values()).anyMatch(workers -> workers.size() == WORKERS);

    readers.clear();
    useRelays();
    PlanRunnerFixture.FinishedJob relayed = fixture.run(sql);

    assertThat(readers.values()).isNotEmpty().allMatch(workers -> workers.size() <= FAN);
    assertThat(relayed.rows().stream().sorted().toList())
        .isEqualTo(direct.rows().stream().sorted().toList());
    assertThat(relayed.shuffled()).isEqualTo(direct.shuffled());
  }

  @Test
  void aLargerExchangeGoesByMachineAndCrossesTheNetworkOnce() throws InterruptedException {
    fixture.close();
    fixture = new PlanRunnerFixture(folder.resolve("machines"), WORKERS, 1, 4);
    fixture.run(
        "CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT i AS id, i * 7 % 300007 AS k FROM generate_series(0::bigint, 300006) g(i)");
    useRelays();
    List<WorkerId> all = fixture.engine.workers();
    List<Long> foreignSenders = new CopyOnWriteArrayList<>();
    List<Long> sendersOfReceivers = new CopyOnWriteArrayList<>();
    fixture.interceptor =
        (stage, tasks, send) -> {
          for (Task task : tasks) {
            if (stage.plan().operator() instanceof Exchange) {
              int machine = all.indexOf(task.worker()) / 4;
              foreignSenders.add(
                  sendersOf(stage, task)
                      .filter(it -> all.indexOf(it.worker()) / 4 != machine)
                      .count());
            } else if (stage.cuts().isPresent()) {
              sendersOfReceivers.add(sendersOf(stage, task).count());
            }
          }
          return send.get();
        };

    assertThat(fixture.run("SELECT count(a.id + b.k) FROM t a JOIN t b ON a.k = b.id").rows())
        .containsExactly("300007");
    assertThat(foreignSenders).hasSize(WORKERS).containsOnly(0L);
    assertThat(Collections.max(sendersOfReceivers)).isEqualTo(4);
  }

  @Test
  void aLostRelayIsRunAgain() throws InterruptedException {
    PlanRunnerFixture.FinishedJob direct = fixture.run(REPARTITION);
    useRelays();
    AtomicBoolean killed = new AtomicBoolean();
    fixture.interceptor =
        (stage, tasks, send) -> {
          if (stage.plan().operator() instanceof ResultSink && !killed.getAndSet(true)) {
            fixture.engine.kill(
                sendersOf(stage, tasks.getFirst()).findFirst().orElseThrow().worker());
          }
          return send.get();
        };
    PlanRunnerFixture.FinishedJob finished = fixture.run(REPARTITION);

    assertThat(finished.rows().stream().sorted().toList())
        .isEqualTo(direct.rows().stream().sorted().toList());
    assertThat(finished.shuffled()).isEqualTo(direct.shuffled());
    assertThat(finished.executed().metrics().retries()).isPositive();
  }

  @Test
  void anExchangeGoesThroughRelaysWhileOtherJobsMakeTooManyRequests() throws InterruptedException {
    fixture.run(
        "CREATE TABLE fine PARTITIONED BY RANGE (k) PARTITIONS 200"
            + " AS SELECT k, k * 7919 % 20000 AS v FROM generate_series(0::bigint, 19999) g(k)");
    fixture.settings = fixture.settings.withBroadcast(false);
    long all = fixture.limits.relayLimits().requestsOfAllJobs(1);
    assertThat(joinUsesRelays()).isFalse();
    try (var others = fixture.requests.claim(all)) {
      assertThat(others.tryAdd(all)).isTrue();
      assertThat(joinUsesRelays()).isTrue();
    }
    assertThat(joinUsesRelays()).isFalse();
  }

  private boolean joinUsesRelays() throws InterruptedException {
    var relayed = new AtomicBoolean();
    fixture.interceptor =
        (_, tasks, send) -> {
          if (tasks.stream()
              .flatMap(task -> task.sources().values().stream())
              .anyMatch(source -> source instanceof TaskInput.Senders from && from.inTransit())) {
            relayed.set(true);
          }
          return send.get();
        };
    assertThat(fixture.run("SELECT count(*) FROM fine a JOIN fine b ON b.v = a.k").rows())
        .containsExactly("20000");
    return relayed.get();
  }

  private void useRelays() {
    AdaptiveThresholds were = fixture.limits;
    fixture.limits =
        new AdaptiveThresholds(
            were.hotKeyRows(),
            were.replicatedBytes(),
            were.workerMemory(),
            FAN,
            fixture.limits.replanning());
  }

  /** The workers that read each piece, by its task. */
  private Map<Integer, Set<WorkerId>> watchReaders() {
    Map<Integer, Set<WorkerId>> readers = new HashMap<>();
    fixture.interceptor =
        (stage, tasks, send) -> {
          for (Task task : tasks) {
            sendersOf(stage, task)
                .forEach(
                    output ->
                        readers
                            .computeIfAbsent(output.task(), _ -> new HashSet<>())
                            .add(task.worker()));
          }
          return send.get();
        };
    return readers;
  }

  private static Stream<TaskOutput> sendersOf(Stage stage, Task task) {
    return task.sources().entrySet().stream()
        .flatMap(
            source ->
                source.getValue()
                        instanceof TaskInput.Senders(Optional<List<TaskOutput>> own, boolean _)
                    ? own.orElseGet(() -> stage.senders().get(source.getKey())).stream()
                    : Stream.empty());
  }
}
