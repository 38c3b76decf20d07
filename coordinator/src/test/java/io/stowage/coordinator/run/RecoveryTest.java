package io.stowage.coordinator.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.tiling.Unavailable;
import io.stowage.model.error.SqlState;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.LinkLoad;
import io.stowage.protocol.link.WorkerLoad;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults within one attempt: they cost tasks, and not the job. */
final class RecoveryTest {
  private static final String THREE_STAGES =
      "SELECT c, count(*), sum(k) FROM (SELECT k, count(*) + k % 7 AS c FROM facts GROUP BY k) t GROUP BY c";

  @TempDir Path folder;
  private Rig rig;
  private Rig.Ran undisturbed;

  @BeforeEach
  void load() throws InterruptedException {
    rig = new Rig(folder, 5, 2);
    rig.run(
        "CREATE TABLE facts PARTITIONED BY HASH (id) AS SELECT i AS id, i % 30011 AS k FROM generate_series(1, 100000) g(i)");
    undisturbed = rig.run(THREE_STAGES);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void outputsLostWithAWorkerAreRecomputedThroughEveryEarlierStage() throws InterruptedException {
    AtomicBoolean killed = new AtomicBoolean();
    rig.interceptor =
        (stage, _, send) -> {
          if (stage.id() == 3 && !killed.getAndSet(true)) {
            rig.engine.kill(new WorkerId("w1"));
          }
          return send.get();
        };
    Rig.Ran ran = rig.run(THREE_STAGES);

    assertThat(killed).isTrue();
    assertThat(ran.rows()).containsExactlyInAnyOrderElementsOf(undisturbed.rows());
    assertThat(ran.shuffled()).isEqualTo(undisturbed.shuffled());
    assertThat(ran.run().figures().retries()).isPositive();
    assertThat(ran.run().figures().retryBytes()).isPositive();
  }

  @Test
  void anOutputThatWasFreedAfterReadingIsMadeAgainInFull() throws InterruptedException {
    Limits were = rig.limits;
    rig.limits =
        new Limits(
            were.hotKeyRows(), were.replicatedBytes(), 1 << 20, were.fan(), were.replanning());
    Set<WorkerId> repeated = new HashSet<>();
    AtomicBoolean killed = new AtomicBoolean();
    rig.interceptor =
        (stage, tasks, send) -> {
          if (stage.id() == 3 && !killed.getAndSet(true)) {
            rig.engine.kill(new WorkerId("w1"));
          }
          if (stage.id() == 1 && killed.get()) {
            repeated.add(tasks.getFirst().worker());
          }
          return send.get();
        };
    Rig.Ran ran = rig.run(THREE_STAGES);

    assertThat(repeated).hasSize(4);
    assertThat(ran.rows()).containsExactlyInAnyOrderElementsOf(undisturbed.rows());
    assertThat(ran.shuffled()).isEqualTo(undisturbed.shuffled());
  }

  @Test
  void aStragglerGetsASpeculativeTask() throws InterruptedException {
    rig.interceptor =
        (stage, tasks, send) ->
            stage.id() == 1 && tasks.getFirst().worker().name().equals("w2")
                ? new CompletableFuture<>()
                : send.get();
    Rig.Ran ran = rig.run(THREE_STAGES);

    assertThat(ran.rows()).containsExactlyInAnyOrderElementsOf(undisturbed.rows());
    assertThat(ran.run().figures().retries()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"1, true, false", "0, true, true", "0, false, false"})
  void aTaskThatMayBeWaitingForTheNetworkIsNotRunTwice(
      double pressure, boolean computing, boolean transferring) throws InterruptedException {
    rig.load.report(
        new WorkerId("w2"),
        new WorkerLoad(new LinkLoad(pressure), 1, computing, transferring, List.of()));
    Executor late = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);
    rig.interceptor =
        (stage, tasks, send) ->
            !stage.senders().isEmpty() && tasks.getFirst().worker().name().equals("w2")
                ? send.get().thenApplyAsync(outcomes -> outcomes, late)
                : send.get();

    assertThat(rig.run(THREE_STAGES).run().figures().retries()).isZero();
  }

  @Test
  void aTaskWhoseInputCameLateIsNotRunTwiceOnceItComputes() throws InterruptedException {
    WorkerId worker = new WorkerId("w2");
    rig.load.report(worker, new WorkerLoad(LinkLoad.IDLE, 1, false, true, List.of()));
    Executor downloaded = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);
    Executor computed = CompletableFuture.delayedExecutor(400, TimeUnit.MILLISECONDS);
    rig.interceptor =
        (stage, tasks, send) ->
            stage.id() == 1 && tasks.getFirst().worker().equals(worker)
                ? send.get()
                    .whenCompleteAsync(
                        (_, _) ->
                            rig.load.report(
                                worker, new WorkerLoad(LinkLoad.IDLE, 1, true, false, List.of())),
                        downloaded)
                    .thenApplyAsync(outcomes -> outcomes, computed)
                : send.get();

    assertThat(rig.run(THREE_STAGES).run().figures().retries()).isZero();
  }

  @Test
  void workMovesOffAFullDiskAndFailsSayingSoIfAllAreFull() throws InterruptedException {
    fillDisks(new WorkerId("w2")::equals);
    Rig.Ran ran = rig.run(THREE_STAGES);
    assertThat(ran.rows()).containsExactlyInAnyOrderElementsOf(undisturbed.rows());
    assertThat(ran.run().figures().retries()).isPositive();

    fillDisks(_ -> true);
    assertThatThrownBy(() -> rig.run(THREE_STAGES))
        .hasFieldOrPropertyWithValue("state", SqlState.DISK_FULL);
  }

  private void fillDisks(Predicate<WorkerId> full) {
    TaskOutcome declined =
        new TaskOutcome.Failed(new Fault.Declined(SqlState.DISK_FULL, "the disk is full"));
    rig.interceptor =
        (_, tasks, send) ->
            full.test(tasks.getFirst().worker())
                ? CompletableFuture.completedFuture(Collections.nCopies(tasks.size(), declined))
                : send.get();
  }

  @Test
  void aMissingCopyIsReadFromAnotherHolder() throws InterruptedException, IOException {
    DataFile file = Objects.requireNonNull(rig.manifests.get("facts")).files().getFirst();
    rig.engine.link(file.holders().getFirst()).store().delete(file.id());
    Rig.Ran ran = rig.run(THREE_STAGES);

    assertThat(ran.rows()).containsExactlyInAnyOrderElementsOf(undisturbed.rows());
    assertThat(ran.run().figures().retries()).isPositive();
  }

  @Test
  void aFileWithNoCopyLeftIsAnErrorThatNamesItsTable() {
    rig.changeFiles(
        "facts", file -> file.interval().from().isEmpty() ? file.heldBy(List.of()) : file);

    assertThatThrownBy(() -> rig.run(THREE_STAGES))
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining("\"facts\"");
  }

  @Test
  void aSecondRunThatGivesOtherRowsEndsTheAttempt() {
    AtomicBoolean lost = new AtomicBoolean();
    rig.interceptor =
        (stage, tasks, send) -> {
          if (stage.id() == 2 && !lost.getAndSet(true)) {
            return CompletableFuture.completedFuture(
                Collections.nCopies(
                    tasks.size(),
                    new TaskOutcome.Failed(new Fault.WorkerLost(new WorkerId("w3")))));
          }
          boolean again = stage.id() == 1 && lost.get();
          return send.get()
              .thenApply(
                  outcomes ->
                      again
                          ? outcomes.stream().map(RecoveryTest::withOtherRows).toList()
                          : outcomes);
        };

    assertThatThrownBy(() -> rig.run(THREE_STAGES))
        .isInstanceOf(Unavailable.class)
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
