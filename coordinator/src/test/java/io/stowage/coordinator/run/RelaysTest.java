package io.stowage.coordinator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.plan.Result;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Source;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.WorkerId;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Relays change which workers talk to each other, and nothing that a user is promised. */
final class RelaysTest {
  private static final int WORKERS = 16;
  private static final int FAN = 4;
  private static final String REPARTITION =
      "SELECT a.id, b.k FROM facts a JOIN facts b ON a.k = b.id";
  private static final String BROADCAST = "SELECT id, name FROM facts JOIN few ON k = n";

  @TempDir Path folder;
  private Rig rig;

  @BeforeEach
  void load() throws InterruptedException {
    rig = new Rig(folder, WORKERS, 1);
    rig.run(
        "CREATE TABLE facts PARTITIONED BY HASH (id) SORTED BY (id) AS SELECT i AS id, i * 7 % 9001 AS k FROM generate_series(1, 20000) g(i)");
    rig.run(
        "CREATE TABLE few UNPARTITIONED PARTITIONS 1 AS SELECT i AS n, 'n' || i AS name FROM generate_series(1, 20) g(i)");
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {REPARTITION, BROADCAST})
  void noWorkerServesMoreThanAFewOthers(String sql) throws InterruptedException {
    Map<Integer, Set<WorkerId>> readers = watchReaders();
    Rig.Ran direct = rig.run(sql);
    assertThat(readers.values()).anyMatch(workers -> workers.size() == WORKERS);

    readers.clear();
    useRelays();
    Rig.Ran relayed = rig.run(sql);

    assertThat(readers.values()).isNotEmpty().allMatch(workers -> workers.size() <= FAN);
    assertThat(relayed.rows().stream().sorted().toList())
        .isEqualTo(direct.rows().stream().sorted().toList());
    assertThat(relayed.shuffled()).isEqualTo(direct.shuffled());
  }

  @Test
  void aLostRelayIsRunAgain() throws InterruptedException {
    Rig.Ran direct = rig.run(REPARTITION);
    useRelays();
    AtomicBoolean killed = new AtomicBoolean();
    rig.interceptor =
        (stage, tasks, send) -> {
          if (stage.plan().operator() instanceof Result && !killed.getAndSet(true)) {
            rig.engine.kill(sendersOf(stage, tasks.getFirst()).findFirst().orElseThrow().worker());
          }
          return send.get();
        };
    Rig.Ran ran = rig.run(REPARTITION);

    assertThat(ran.rows().stream().sorted().toList())
        .isEqualTo(direct.rows().stream().sorted().toList());
    assertThat(ran.shuffled()).isEqualTo(direct.shuffled());
    assertThat(ran.run().figures().retries()).isPositive();
  }

  private void useRelays() {
    Limits were = rig.limits;
    rig.limits =
        new Limits(
            were.hotKeyRows(),
            were.replicatedBytes(),
            were.workerMemory(),
            FAN,
            rig.limits.replanning());
  }

  /** The workers that read each piece, by its task. */
  private Map<Integer, Set<WorkerId>> watchReaders() {
    Map<Integer, Set<WorkerId>> readers = new HashMap<>();
    rig.interceptor =
        (stage, tasks, send) -> {
          for (Task task : tasks) {
            sendersOf(stage, task)
                .forEach(
                    piece ->
                        readers
                            .computeIfAbsent(piece.task(), _ -> new HashSet<>())
                            .add(task.worker()));
          }
          return send.get();
        };
    return readers;
  }

  private static Stream<Piece> sendersOf(Stage stage, Task task) {
    return task.sources().entrySet().stream()
        .flatMap(
            source ->
                source.getValue() instanceof Source.Senders(Optional<List<Piece>> own, boolean _)
                    ? own.orElseGet(() -> stage.senders().get(source.getKey())).stream()
                    : Stream.empty());
  }
}
