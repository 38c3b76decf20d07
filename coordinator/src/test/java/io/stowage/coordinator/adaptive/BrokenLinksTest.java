package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.error.SqlState;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that are alive, but cannot reach some others or cannot write. One attempt must do. */
final class BrokenLinksTest {
  private static final String MAKE =
      "CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT i AS id, 1 + i * 7 % 30000 AS ref FROM generate_series(1, 30000) g(i)";
  private static final WorkerId FIRST = new WorkerId("w0");
  private static final WorkerId SECOND = new WorkerId("w1");

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void oneLinkIsCutBothWays(int workers) throws InterruptedException {
    runsDespite(workers, 64, (from, to) -> Set.of(from, to).equals(Set.of(FIRST, SECOND)));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 24})
  void oneWorkerCannotCallTheOthers(int workers) throws InterruptedException {
    runsDespite(workers, 64, (from, _) -> from.equals(FIRST));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 8, 24})
  void noOtherWorkerCanCallOne(int workers) throws InterruptedException {
    runsDespite(workers, 64, (_, to) -> to.equals(FIRST));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 64})
  void manyLinksAreCut(int maxExchangePeers) throws InterruptedException {
    runsDespite(
        24,
        maxExchangePeers,
        (from, to) -> new SplittableRandom(Objects.hash(from.name(), to.name())).nextInt(12) == 0);
  }

  @Test
  void aWriteMovesAwayFromTheOnlyWorkerThatHasItsInput() throws InterruptedException {
    try (PlanRunnerFixture fixture = new PlanRunnerFixture(folder, 4, 2)) {
      fixture.run(MAKE);
      TaskFault full = new TaskFault.Declined(SqlState.DISK_FULL, "the disk is full");
      fixture.interceptor =
          (stage, tasks, send) ->
              stage.plan().operator().writesFiles() && tasks.getFirst().worker().equals(FIRST)
                  ? failed(tasks, full)
                  : send.get();
      fixture.run(
          "CREATE TABLE gaps AS WITH x AS (SELECT id, sum(ref) AS n FROM t GROUP BY id) SELECT id, n - (SELECT min(n) FROM x) AS gap FROM x");

      assertThat(fixture.run("SELECT count(*), sum(gap) FROM gaps").rows())
          .containsExactly("30000 449985000");
    }
  }

  private void runsDespite(int workers, int maxExchangePeers, BiPredicate<WorkerId, WorkerId> cut)
      throws InterruptedException {
    try (PlanRunnerFixture fixture = new PlanRunnerFixture(folder, workers, 1)) {
      AdaptiveThresholds were = fixture.limits;
      fixture.limits =
          new AdaptiveThresholds(
              were.hotKeyRows(),
              were.replicatedBytes(),
              were.workerMemory(),
              maxExchangePeers,
              were.replanning());
      fixture.run(MAKE);
      fixture.interceptor =
          (stage, tasks, send) -> {
            WorkerId reader = tasks.getFirst().worker();
            return tasks.stream()
                .flatMap(task -> inputsOf(stage, task))
                .map(TaskOutput::worker)
                .filter(holder -> !holder.equals(reader) && cut.test(reader, holder))
                .findFirst()
                .map(holder -> failed(tasks, new TaskFault.WorkerLost(holder)))
                .orElseGet(send);
          };
      PlanRunnerFixture.FinishedJob write =
          fixture.run("CREATE TABLE u PARTITIONED BY HASH (ref) AS SELECT * FROM t");

      assertThat(write.executed().metrics().retries()).isPositive();
      assertThat(fixture.run("SELECT count(*), sum(b.id) FROM u a JOIN u b ON b.id = a.ref").rows())
          .containsExactly("30000 450015000");
      assertThat(fixture.run("SELECT id FROM u ORDER BY -id").rows())
          .isEqualTo(IntStream.range(0, 30000).mapToObj(i -> Integer.toString(30000 - i)).toList());
    }
  }

  private static Stream<TaskOutput> inputsOf(Stage stage, Task task) {
    return task.sources().entrySet().stream()
        .flatMap(
            source ->
                switch (source.getValue()) {
                  case TaskInput.Senders senders ->
                      senders
                          .own()
                          .orElseGet(() -> stage.senders().getOrDefault(source.getKey(), List.of()))
                          .stream();
                  case TaskInput.TaskOutputs outputs -> outputs.outputs().stream();
                  default -> Stream.empty();
                });
  }

  private static CompletableFuture<List<TaskOutcome>> failed(List<Task> tasks, TaskFault fault) {
    return CompletableFuture.completedFuture(
        Collections.nCopies(tasks.size(), new TaskOutcome.Failed(fault)));
  }
}
