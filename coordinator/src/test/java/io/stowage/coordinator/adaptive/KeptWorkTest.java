package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.transform.TransformationMode;
import io.stowage.protocol.link.NetworkLinkLoad;
import io.stowage.protocol.link.WorkerLoad;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Slow workers and dead coordinators cost as little finished work as they can. */
@Timeout(120)
final class KeptWorkTest {
  private static final String TABLE =
      "CREATE OR REPLACE TABLE %s PARTITIONED BY HASH (id) PARTITIONS 16 AS SELECT i AS id, i %% %d AS k FROM generate_series(1, 600000) g(i)";
  private static final String TWO_BRANCHES =
      "SELECT count(*), sum(a.n + b.n) FROM (SELECT k, count(*) n FROM a GROUP BY k) a FULL JOIN (SELECT n, max(k) k FROM (SELECT k, count(*) n FROM b GROUP BY k) t GROUP BY n) b USING (k)";

  @TempDir Path folder;
  private PlanRunnerFixture fixture;

  @BeforeEach
  void load() throws InterruptedException {
    fixture = new PlanRunnerFixture(folder, 4, 1);
    fixture.run(TABLE.formatted("a", 30_011));
    fixture.run(TABLE.formatted("b", 20_011));
    // It gives each aggregate and join a stage of its own, however small they are.
    fixture.settings = fixture.settings.with(PlannerMode.NAIVE);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void anIdleHolderTakesTasksThatHaveNotStarted() throws InterruptedException {
    fixture.settings = OptimizerSettings.DEFAULT;
    String query = "SELECT count(*), sum(a.k + b.k) FROM a JOIN b USING (id)";
    List<String> expected = fixture.run(query).rows();
    WorkerId slow = new WorkerId("w1");
    Set<Integer> owed = ConcurrentHashMap.newKeySet();
    CountDownLatch stolen = new CountDownLatch(3);
    fixture.interceptor =
        (stage, tasks, send) -> {
          for (Task task : tasks) {
            if (stage.id() == 1 && task.worker().equals(slow)) {
              owed.add(task.partition());
            } else if (stage.id() == 1 && owed.contains(task.partition())) {
              stolen.countDown();
            }
          }
          return send.get();
        };
    // It is no straggler while it may be waiting for a message.
    fixture.load.report(slow, new WorkerLoad(NetworkLinkLoad.IDLE, 1, false, false, List.of()));
    fixture.onTaskStart =
        task -> {
          if (task.worker().equals(slow)) {
            Uninterruptibles.awaitUninterruptibly(stolen);
          }
        };

    PlanRunnerFixture.FinishedJob finished = fixture.run(query);

    assertThat(finished.rows()).isEqualTo(expected);
    assertThat(finished.executed().metrics().retries()).isZero();
    assertThat(finished.executed().metrics().counters().scannedRows()).isEqualTo(1_200_000);
  }

  @Test
  void aBranchGoesOnWhileAnothersFirstStageRuns() throws InterruptedException {
    PlanRunnerFixture.FinishedJob expected = fixture.run(TWO_BRANCHES);
    var laterStageStarted = new CompletableFuture<Boolean>();
    fixture.interceptor =
        (stage, _, send) -> {
          if (!stage.senders().isEmpty()) {
            laterStageStarted.complete(true);
          }
          return stage.tables().containsKey("a")
              ? laterStageStarted.thenCompose(_ -> send.get())
              : send.get();
        };

    PlanRunnerFixture.FinishedJob finished = fixture.run(TWO_BRANCHES);

    assertThat(finished.rows()).isEqualTo(expected.rows());
    assertThat(finished.shuffled()).isLessThanOrEqualTo(finished.executed().metrics().naiveBytes());
  }

  @Test
  void aSuccessorAdoptsFinishedStages() throws InterruptedException {
    PlanRunnerFixture.FinishedJob expected = fixture.run(TWO_BRANCHES);
    long former = dieBeforeLastStage();
    List<Stage> sent = succeed(former);

    PlanRunnerFixture.FinishedJob finished = fixture.run(TWO_BRANCHES);

    assertThat(finished.rows()).isEqualTo(expected.rows());
    assertThat(finished.shuffled()).isEqualTo(expected.shuffled());
    assertThat(sent).hasSize(1);
  }

  @Test
  void aSuccessorAdoptsNothingThatReadATableWhichHasChangedSince() throws InterruptedException {
    List<String> before = fixture.run(TWO_BRANCHES).rows();
    long former = dieBeforeLastStage();
    TableManifest old = Objects.requireNonNull(fixture.manifests.get("b"));
    fixture.run(TABLE.formatted("b", 40_009));
    // With the old statistics, only the files tell the two plans apart.
    fixture.manifests.computeIfPresent(
        "b", (_, now) -> new TableManifest(old.table(), now.files()));
    List<String> expected = fixture.run(TWO_BRANCHES).rows();
    List<Stage> sent = succeed(former);

    PlanRunnerFixture.FinishedJob finished = fixture.run(TWO_BRANCHES);

    assertThat(finished.rows()).isEqualTo(expected).isNotEqualTo(before);
    assertThat(sent.stream().flatMap(stage -> stage.tables().keySet().stream())).containsOnly("b");
    assertThat(finished.executed().metrics().retries()).isPositive();
    assertThat(finished.executed().metrics().retryBytes()).isPositive();
  }

  private long dieBeforeLastStage() {
    fixture.leavesOrphans = true;
    fixture.interceptor =
        (stage, _, send) -> {
          if (stage.plan().operator() instanceof ResultSink) {
            throw new IllegalStateException("the coordinator dies");
          }
          return send.get();
        };
    assertThatThrownBy(() -> fixture.run(TWO_BRANCHES)).hasMessage("the coordinator dies");
    fixture.leavesOrphans = false;
    fixture.interceptor = (_, _, send) -> send.get();
    return fixture.attempts;
  }

  private List<Stage> succeed(long former) {
    List<Stage> sent = new ArrayList<>();
    fixture.orphaned = OptionalLong.of(former);
    fixture.interceptor =
        (stage, _, send) -> {
          sent.add(stage);
          return send.get();
        };
    return sent;
  }

  @Test
  void noTaskIsTakenAwayFromTheRowsThatItsOutputJoins() throws InterruptedException {
    fixture.settings = OptimizerSettings.DEFAULT.withBroadcast(false).with(TransformationMode.OFF);
    String query =
        "WITH x AS MATERIALIZED (SELECT id, sum(k) k FROM a GROUP BY id), y AS MATERIALIZED (SELECT id, sum(k) k FROM b GROUP BY id) SELECT sum(x.k * y.k * p.k + q.k) FROM x JOIN y USING (id) JOIN x p USING (id) JOIN y q USING (id)";
    WorkerId slow = new WorkerId("w1");
    fixture.load.report(slow, new WorkerLoad(NetworkLinkLoad.IDLE, 1, false, false, List.of()));
    fixture.onTaskStart =
        task ->
            Uninterruptibles.sleepUninterruptibly(
                Duration.ofMillis(task.worker().equals(slow) ? 300 : 0));

    assertThat(fixture.run(query).shuffled()).isLessThan(1000);
  }
}
