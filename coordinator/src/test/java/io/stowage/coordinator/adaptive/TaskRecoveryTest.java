package io.stowage.coordinator.adaptive;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.dispatch.DispatchClock;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.model.error.SqlState;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.engine.WorkerActivity;
import io.stowage.protocol.link.NetworkLinkLoad;
import io.stowage.protocol.link.WorkerLoad;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults within one attempt: they cost tasks, and not the job. */
final class TaskRecoveryTest {
  private static final String THREE_STAGES =
      "SELECT c, count(*), sum(k) FROM (SELECT k, count(*) + k % 7 AS c FROM facts GROUP BY k) t GROUP BY c";

  @TempDir Path folder;
  private PlanRunnerFixture fixture;
  private PlanRunnerFixture.FinishedJob undisturbed;

  @BeforeEach
  void load() throws InterruptedException {
    fixture = new PlanRunnerFixture(folder, 5, 2);
    fixture.run(
        "CREATE TABLE facts PARTITIONED BY HASH (id) AS SELECT i AS id, i % 30011 AS k FROM generate_series(1, 100000) g(i)");
    undisturbed = fixture.run(THREE_STAGES);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void outputsLostWithAWorkerAreRecomputedThroughEveryEarlierStage() throws InterruptedException {
    AtomicBoolean killed = new AtomicBoolean();
    fixture.interceptor =
        (stage, _, send) -> {
          if (stage.id() == 3 && !killed.getAndSet(true)) {
            fixture.engine.kill(new WorkerId("w1"));
          }
          return send.get();
        };
    PlanRunnerFixture.FinishedJob finished = fixture.run(THREE_STAGES);

    assertThat(killed).isTrue();
    assertThat(finished.rows()).containsExactlyInAnyOrderElementsOf(undisturbed.rows());
    assertThat(finished.shuffled()).isEqualTo(undisturbed.shuffled());
    assertThat(finished.executed().metrics().retries()).isPositive();
    assertThat(finished.executed().metrics().retryBytes()).isPositive();
  }

  @Test
  void everyRunThatIsLostWithItsWorkerCountsAsRepeatedWork() throws InterruptedException {
    AtomicInteger runs = new AtomicInteger();
    fixture.interceptor =
        (stage, tasks, send) ->
            stage.id() == 2 && runs.incrementAndGet() <= 2
                ? send.get()
                    .thenApply(
                        _ ->
                            List.of(
                                new TaskOutcome.Failed(
                                    new TaskFault.WorkerLost(tasks.getFirst().worker()))))
                : send.get();
    PlanRunnerFixture.FinishedJob finished =
        fixture.run("SELECT max(n + k) FROM (SELECT k, lag(id) OVER () AS n FROM facts) t");

    assertThat(runs).hasValue(3);
    assertThat(finished.executed().metrics().retryBytes())
        .isPositive()
        .isEqualTo(2 * finished.shuffled());
  }

  @Test
  void aWorkerThatTwoJobsCouldNotReachIsLeftOutOfTheNext() throws InterruptedException {
    WorkerId cutOff = new WorkerId("w1");
    Set<WorkerId> used = new HashSet<>();
    fixture.interceptor =
        (_, tasks, send) -> {
          used.add(tasks.getFirst().worker());
          return tasks.getFirst().worker().equals(cutOff)
              ? CompletableFuture.completedFuture(
                  Collections.nCopies(
                      tasks.size(), new TaskOutcome.Failed(new TaskFault.WorkerLost(cutOff))))
              : send.get();
        };
    assertThat(fixture.run(THREE_STAGES).executed().metrics().retries()).isPositive();
    assertThat(fixture.run(THREE_STAGES).executed().metrics().retries()).isPositive();
    used.clear();
    PlanRunnerFixture.FinishedJob third = fixture.run(THREE_STAGES);

    assertThat(used).doesNotContain(cutOff);
    assertThat(third.rows()).containsExactlyInAnyOrderElementsOf(undisturbed.rows());
  }

  @Test
  void aWorkerIsNotLeftOutIfOnlyItHasAFile() throws InterruptedException {
    WorkerId suspect = new WorkerId("w1");
    fixture.load.reportUnreachable(suspect, 0, -1);
    fixture.load.reportUnreachable(suspect, 0, -2);
    fixture.changeFiles(
        "facts", file -> file.holders().contains(suspect) ? file.heldBy(List.of(suspect)) : file);

    assertThat(fixture.run(THREE_STAGES).rows())
        .containsExactlyInAnyOrderElementsOf(undisturbed.rows());
  }

  @Test
  void anOutputThatWasFreedAfterReadingIsMadeAgainInFull() throws InterruptedException {
    Runnable useAllMemory =
        () ->
            fixture.engine.workers().stream()
                .map(fixture.engine::link)
                .forEach(
                    worker -> {
                      try (var operator = new MemoryReservation(worker.memory())) {
                        operator.resize(worker.memory().capacity());
                        worker.sweep();
                      }
                    });

    assertThat(workersThatRepeatTheFirstStage(useAllMemory)).hasSize(4);
  }

  @Test
  void anOutputThatWasKeptAfterReadingIsMadeAgainOnlyWhereItWasLost() throws InterruptedException {
    assertThat(workersThatRepeatTheFirstStage(() -> {})).hasSizeBetween(1, 2);
  }

  private Set<WorkerId> workersThatRepeatTheFirstStage(Runnable beforeTheKill)
      throws InterruptedException {
    AdaptiveThresholds were = fixture.limits;
    fixture.limits =
        new AdaptiveThresholds(
            were.hotKeyRows(),
            were.replicatedBytes(),
            1 << 20,
            were.maxExchangePeers(),
            were.replanning());
    Set<WorkerId> repeated = new HashSet<>();
    AtomicBoolean killed = new AtomicBoolean();
    fixture.interceptor =
        (stage, tasks, send) -> {
          if (stage.id() == 3 && !killed.getAndSet(true)) {
            beforeTheKill.run();
            fixture.engine.kill(new WorkerId("w1"));
          }
          if (stage.id() == 1 && killed.get()) {
            repeated.add(tasks.getFirst().worker());
          }
          return send.get();
        };
    PlanRunnerFixture.FinishedJob finished = fixture.run(THREE_STAGES);

    assertThat(finished.rows()).containsExactlyInAnyOrderElementsOf(undisturbed.rows());
    assertThat(finished.shuffled()).isEqualTo(undisturbed.shuffled());
    return repeated;
  }

  @Test
  void aMemberThatStillLacksItsFilesIsGivenNoRowsToJoinWithThem() throws InterruptedException {
    String join =
        "SELECT count(*) FROM facts f JOIN (SELECT k, count(*) n FROM facts GROUP BY k) g ON g.k = f.id AND g.n < f.k";
    fixture.settings = fixture.settings.withBroadcast(false);
    PlanRunnerFixture.FinishedJob complete = fixture.run(join);
    WorkerId newcomer = new WorkerId("w1");
    fixture.changeFiles(
        "facts",
        file -> file.heldBy(file.holders().stream().filter(not(newcomer::equals)).toList()));
    Set<WorkerId> used = new HashSet<>();
    fixture.interceptor =
        (_, tasks, send) -> {
          if (tasks.size() > 1) {
            used.add(tasks.getFirst().worker());
          }
          return send.get();
        };
    PlanRunnerFixture.FinishedJob finished = fixture.run(join);

    assertThat(finished.rows()).isEqualTo(complete.rows());
    assertThat(used).hasSize(4).doesNotContain(newcomer);
    assertThat(finished.executed().metrics().exchanges())
        .isEqualTo(complete.executed().metrics().exchanges());
  }

  @Test
  void aStragglerGetsASpeculativeTask() throws InterruptedException {
    fixture.interceptor =
        (stage, tasks, send) ->
            stage.id() == 1 && tasks.getFirst().worker().name().equals("w2")
                ? new CompletableFuture<>()
                : send.get();
    PlanRunnerFixture.FinishedJob finished = fixture.run(THREE_STAGES);

    assertThat(finished.rows()).containsExactlyInAnyOrderElementsOf(undisturbed.rows());
    assertThat(finished.executed().metrics().retries()).isEqualTo(2);
  }

  @Test
  void aLateTaskIsNotRepeatedOnWorkersThatAreAsBusy() throws InterruptedException {
    var busy = new WorkerLoad(NetworkLinkLoad.IDLE, 20, true, false, List.of());
    fixture.interceptor =
        (stage, tasks, send) -> {
          WorkerId worker = tasks.getFirst().worker();
          fixture.load.report(worker, busy);
          return stage.id() == 1 && worker.name().equals("w2")
              ? send.get()
                  .thenApplyAsync(
                      done -> done, CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS))
              : send.get();
        };
    PlanRunnerFixture.FinishedJob finished = fixture.run(THREE_STAGES);

    assertThat(finished.rows()).containsExactlyInAnyOrderElementsOf(undisturbed.rows());
    assertThat(finished.executed().metrics().retries()).isZero();
  }

  @Test
  @Timeout(120)
  void theOnlyTaskOfAStageIsRunElsewhereForAsLongAsItHangs() throws InterruptedException {
    var _ = makeSmallTableAndHang(2);

    assertThat(fixture.run("SELECT k FROM small WHERE k % 1000 = 7").rows()).containsExactly("7");
  }

  @Test
  @Timeout(120)
  void aTaskThatHangsOnTheOnlyCopyOfItsAttemptsOwnInputEndsTheAttempt()
      throws InterruptedException {
    Set<WorkerId> hung = makeSmallTableAndHang(1);
    // The table now looks like the chunks of a COPY.
    fixture.changeFiles("small", file -> file.heldBy(List.of(file.holders().getFirst())));
    fixture.attempts--;

    assertThatThrownBy(() -> fixture.run("SELECT k FROM small WHERE k % 1000 = 7"))
        .isInstanceOf(WorkersUnavailableException.class)
        .hasMessageContaining("makes no progress");
    assertThat(fixture.load.recentlyUnreachable(_ -> 0)).containsExactlyElementsOf(hung);
  }

  /** The first workers that get a task afterwards hang, and time passes at once. */
  private Set<WorkerId> makeSmallTableAndHang(int workers) throws InterruptedException {
    fixture.run(
        "CREATE TABLE small UNPARTITIONED PARTITIONS 1 AS SELECT k FROM generate_series(1, 1000) g(k)");
    fixture.clock =
        new DispatchClock() {
          private long nanos;

          @Override
          public long nanos() {
            return nanos;
          }

          @Override
          public <T> Optional<T> await(BlockingQueue<T> events, Duration patience)
              throws InterruptedException {
            nanos += patience.toNanos();
            return Optional.ofNullable(events.poll(1, TimeUnit.MILLISECONDS));
          }
        };
    Set<WorkerId> hung = new HashSet<>();
    fixture.interceptor =
        (stage, tasks, send) -> {
          if (hung.size() == workers) {
            return send.get();
          }
          hung.add(tasks.getFirst().worker());
          var progress =
              new WorkerActivity.StageProgress(
                  stage.attempt(), stage.id(), 0, 0, true, 0, 0, List.of());
          var activity = new WorkerActivity(1, 0, List.of(progress), 0);
          fixture.load.report(
              tasks.getFirst().worker(),
              new WorkerLoad(NetworkLinkLoad.IDLE, 1, true, false, List.of(), activity));
          return new CompletableFuture<>();
        };
    return hung;
  }

  @ParameterizedTest
  @CsvSource({"1, true, false", "0, true, true", "0, false, false"})
  void aTaskThatMayBeWaitingForTheNetworkIsNotRunTwice(
      double pressure, boolean computing, boolean transferring) throws InterruptedException {
    fixture.load.report(
        new WorkerId("w2"),
        new WorkerLoad(new NetworkLinkLoad(pressure), 1, computing, transferring, List.of()));
    Executor late = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);
    fixture.interceptor =
        (stage, tasks, send) ->
            !stage.senders().isEmpty() && tasks.getFirst().worker().name().equals("w2")
                ? send.get().thenApplyAsync(outcomes -> outcomes, late)
                : send.get();

    assertThat(fixture.run(THREE_STAGES).executed().metrics().retries()).isZero();
  }

  @Test
  void aTaskWhoseInputCameLateIsNotRunTwiceOnceItComputes() throws InterruptedException {
    WorkerId worker = new WorkerId("w2");
    fixture.load.report(worker, new WorkerLoad(NetworkLinkLoad.IDLE, 1, false, true, List.of()));
    Executor downloaded = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);
    Executor computed = CompletableFuture.delayedExecutor(400, TimeUnit.MILLISECONDS);
    fixture.interceptor =
        (stage, tasks, send) ->
            stage.id() == 1 && tasks.getFirst().worker().equals(worker)
                ? send.get()
                    .whenCompleteAsync(
                        (_, _) ->
                            fixture.load.report(
                                worker,
                                new WorkerLoad(NetworkLinkLoad.IDLE, 1, true, false, List.of())),
                        downloaded)
                    .thenApplyAsync(outcomes -> outcomes, computed)
                : send.get();

    assertThat(fixture.run(THREE_STAGES).executed().metrics().retries()).isZero();
  }

  @Test
  void workMovesOffAFullDiskAndFailsSayingSoIfAllAreFull() throws InterruptedException {
    fillDisks(new WorkerId("w2")::equals);
    PlanRunnerFixture.FinishedJob finished = fixture.run(THREE_STAGES);
    assertThat(finished.rows()).containsExactlyInAnyOrderElementsOf(undisturbed.rows());
    assertThat(finished.executed().metrics().retries()).isPositive();

    fillDisks(_ -> true);
    assertThatThrownBy(() -> fixture.run(THREE_STAGES))
        .hasFieldOrPropertyWithValue("state", SqlState.DISK_FULL);
  }

  private void fillDisks(Predicate<WorkerId> full) {
    TaskOutcome declined =
        new TaskOutcome.Failed(new TaskFault.Declined(SqlState.DISK_FULL, "the disk is full"));
    fixture.interceptor =
        (_, tasks, send) ->
            full.test(tasks.getFirst().worker())
                ? CompletableFuture.completedFuture(Collections.nCopies(tasks.size(), declined))
                : send.get();
  }

  @Test
  void aMissingCopyIsReadFromAnotherHolder() throws InterruptedException, IOException {
    DataFile file = Objects.requireNonNull(fixture.manifests.get("facts")).files().getFirst();
    fixture.engine.link(file.holders().getFirst()).store().delete(file.id());
    PlanRunnerFixture.FinishedJob finished = fixture.run(THREE_STAGES);

    assertThat(finished.rows()).containsExactlyInAnyOrderElementsOf(undisturbed.rows());
    assertThat(finished.executed().metrics().retries()).isPositive();
  }

  @Test
  void aFileWithNoCopyLeftIsAnErrorThatNamesItsTable() {
    fixture.changeFiles(
        "facts", file -> file.interval().from().isEmpty() ? file.heldBy(List.of()) : file);

    assertThatThrownBy(() -> fixture.run(THREE_STAGES))
        .isInstanceOf(WorkersUnavailableException.class)
        .hasMessageContaining("\"facts\"");
  }

  @Test
  void aSecondRunThatGivesOtherRowsEndsTheAttempt() {
    AtomicBoolean lost = new AtomicBoolean();
    fixture.interceptor =
        (stage, tasks, send) -> {
          if (stage.id() == 2 && !lost.getAndSet(true)) {
            fixture.engine.kill(new WorkerId("w3"));
          }
          boolean again = stage.id() == 1 && lost.get();
          return send.get()
              .thenApply(
                  outcomes ->
                      again
                          ? outcomes.stream().map(TaskRecoveryTest::withOtherRows).toList()
                          : outcomes);
        };

    assertThatThrownBy(() -> fixture.run(THREE_STAGES))
        .isInstanceOf(WorkersUnavailableException.class)
        .hasMessageContaining("other rows");
  }

  private static TaskOutcome withOtherRows(TaskOutcome outcome) {
    TaskReport report = ((TaskOutcome.Done) outcome).report();
    return new TaskOutcome.Done(
        new TaskReport(
            report.task(),
            report.nodes(),
            report.counters(),
            report.fingerprint() + 1,
            report.sample(),
            report.files(),
            report.summaries()));
  }
}
