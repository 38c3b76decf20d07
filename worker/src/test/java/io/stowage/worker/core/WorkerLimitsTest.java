package io.stowage.worker.core;

import static io.stowage.worker.core.EngineContractSuite.faultOf;
import static io.stowage.worker.core.EngineContractSuite.holdersOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Sort;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.worker.core.TestStageRunner.Ran;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that runs out of disk, or of places in its queue, declines and stays sound. */
class WorkerLimitsTest {
  private static final WorkerId A = new WorkerId("a");
  private static final WorkerId B = new WorkerId("b");
  private static final WorkerId C = new WorkerId("c");

  /** Several times a worker's memory, and several chunks. */
  private static final int ROWS = 200_000;

  private final Map<WorkerId, Worker> workers = new HashMap<>();
  private final Map<WorkerId, LimitedSpaceFileSystem> disks =
      Map.of(
          A,
          new LimitedSpaceFileSystem(),
          B,
          new LimitedSpaceFileSystem(),
          C,
          new LimitedSpaceFileSystem());
  private final NativeEngine engine = new NativeEngine(this::worker);
  private final TestStageRunner stages = new TestStageRunner(engine, 7, List.of(A));
  private volatile CompletableFuture<Boolean> mayRun = CompletableFuture.completedFuture(true);
  @TempDir Path folder;

  private Worker worker(WorkerId id) {
    return Objects.requireNonNull(workers.get(id));
  }

  private void leaveRoom(WorkerId id, long bytes) {
    Objects.requireNonNull(disks.get(id)).leaveRoomFor(bytes);
  }

  @BeforeEach
  void start() {
    OperatorObserverFactory held =
        (stage, task) -> {
          mayRun.join();
          return OperatorObserverFactory.NONE.of(stage, task);
        };
    disks.forEach(
        (id, disk) -> {
          WorkerResourceSpec spec =
              new WorkerResourceSpec(
                  id, disk.at(folder.resolve(id.name())), 1, EngineContractSuite.MEMORY);
          workers.put(id, new Worker(spec, this::worker, InstantSource.system(), held));
        });
  }

  @AfterEach
  void stop() {
    mayRun.complete(true);
    engine.close();
    workers.values().forEach(Worker::close);
  }

  private List<Path> filesOf(WorkerId id) throws IOException {
    try (Stream<Path> paths = Files.walk(folder.resolve(id.name()))) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  private static void assertDeclined(Ran ran, SqlState state, String reason) {
    assertThat(faultOf(ran))
        .isInstanceOfSatisfying(
            TaskFault.Declined.class,
            declined -> {
              assertThat(declined.state()).isEqualTo(state);
              assertThat(declined.reason()).contains(reason);
            });
  }

  private void assertWhole(WorkerId holder, Ran written) {
    Ran scanned = stages.scan(holder, written.reports().getFirst().files());
    assertThat(stages.numbersOf(scanned.pieces().getFirst()))
        .isEqualTo(TestStageRunner.range(ROWS));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2 << 20})
  void aWriteToAFullDiskLeavesNoFileAndHarmsNone(int room) throws IOException {
    Ran earlier = stages.write(ROWS, List.of(), List.of());
    List<Path> before = filesOf(A);
    leaveRoom(A, room);
    assertDeclined(stages.write(ROWS, List.of(B), List.of()), SqlState.DISK_FULL, "disk is full");
    assertThat(filesOf(A)).isEqualTo(before);
    assertThat(filesOf(B)).isEmpty();

    leaveRoom(A, Long.MAX_VALUE);
    assertWhole(A, earlier);
    assertWhole(B, stages.write(ROWS, List.of(B), List.of()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2 << 20})
  void aCopyThatDoesNotFitGoesToASpareOrFailsTheTask(int room) throws IOException {
    leaveRoom(B, room);
    Ran written = stages.write(ROWS, List.of(B), List.of(C));
    assertThat(holdersOf(written)).containsExactly(A, C);
    assertThat(filesOf(B)).isEmpty();
    assertWhole(C, written);

    assertDeclined(
        stages.write(ROWS, List.of(B), List.of()), SqlState.INSUFFICIENT_RESOURCES, "disk is full");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2 << 20})
  void aSpillToAFullDiskFreesItsMemoryAndItsFiles(int room) throws IOException {
    leaveRoom(A, room);
    assertDeclined(sortByDigest(), SqlState.DISK_FULL, "spill file");
    assertThat(worker(A).memory().used()).isZero();
    assertThat(filesOf(A)).isEmpty();

    leaveRoom(A, Long.MAX_VALUE);
    assertThat(stages.numbersOf(sortByDigest().pieces().getFirst()).stream().sorted())
        .isEqualTo(TestStageRunner.range(ROWS));
  }

  private Ran sortByDigest() {
    Sort sort = new Sort(List.of(SortKey.ascending(TestStageRunner.TEXT)), 0);
    return stages.run(
        stages.stage(
            TestStageRunner.node(sort, TestStageRunner.numbers(ROWS)), Optional.empty(), Map.of()),
        1,
        _ -> stages.task(A, 0, Map.of(2, new TaskInput.Portion(0, 1)), List.of()));
  }

  @Test
  void rowsThatCanBeHeldNeitherInMemoryNorOnDiskAreNotHeldInPart() {
    leaveRoom(A, 1 << 20);
    assertDeclined(stages.generate(ROWS, 1), SqlState.DISK_FULL, "store a task's output");
    assertThat(worker(A).memory().used()).isZero();
  }

  @Test
  void aFullQueueDeclinesMoreTasksUntilItHasDrained() {
    mayRun = new CompletableFuture<>();
    Stage stage = stages.stage(TestStageRunner.numbers(0), Optional.empty(), Map.of());
    var waiting =
        worker(A)
            .run(
                stage,
                Stream.generate(
                        () -> stages.task(A, 0, Map.of(1, new TaskInput.Portion(0, 1)), List.of()))
                    .limit(Worker.MAX_UNFINISHED_TASKS)
                    .toList());
    assertDeclined(stages.generate(1, 1), SqlState.INSUFFICIENT_RESOURCES, "too many tasks");

    mayRun.complete(true);
    assertThat(waiting.join()).allMatch(TaskOutcome.Done.class::isInstance);
    // The count falls just after the answer is given.
    assertThat(
            Stream.generate(() -> stages.generate(1, 1))
                .limit(1000)
                .anyMatch(ran -> !ran.pieces().isEmpty()))
        .isTrue();
  }
}
