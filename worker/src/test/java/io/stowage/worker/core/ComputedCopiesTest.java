package io.stowage.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.link.ComputeCopiesRequest;
import io.stowage.protocol.link.ComputeCopiesRequest.OriginalTask;
import io.stowage.protocol.link.ComputedCopyOutcome;
import io.stowage.protocol.link.FileTransferChunk;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.worker.replica.ComputedCopyMode;
import io.stowage.worker.replica.CopyComputer;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three workers that compute every copy that they can, over links that the test can disturb. */
class ComputedCopiesTest {
  private static final WorkerId A = new WorkerId("a");
  private static final WorkerId B = new WorkerId("b");
  private static final WorkerId C = new WorkerId("c");
  private static final List<WorkerId> ALL = List.of(A, B, C);

  private final Map<WorkerId, Worker> workers = new HashMap<>();
  private final NativeEngine engine = new NativeEngine(this::worker);
  private final TestStageRunner stages = new TestStageRunner(engine, 7, ALL);
  private final Set<WorkerId> sentBytes = ConcurrentHashMap.newKeySet();
  private volatile BiFunction<
          WorkerId, ComputeCopiesRequest, CompletableFuture<List<ComputedCopyOutcome>>>
      computing = (to, request) -> worker(to).computeCopies(request);

  private volatile Executor chunkCarrier = Runnable::run;

  @TempDir Path folder;

  @BeforeEach
  void start() {
    start(ComputedCopyMode.ALWAYS);
  }

  private void start(ComputedCopyMode mode) {
    workers.values().forEach(Worker::close);
    for (WorkerId id : ALL) {
      var spec = new WorkerResourceSpec(id, List.of(folder.resolve(id.name())), 1, 64 << 20, mode);
      workers.put(
          id, new Worker(spec, this::link, InstantSource.system(), OperatorObserverFactory.NONE));
    }
  }

  @AfterEach
  void stop() {
    engine.close();
    workers.values().forEach(Worker::close);
  }

  @Test
  void bothHoldersComputeEqualFilesAndNoBytesAreSent() {
    TestStageRunner.Ran written = stages.write(200_000, 3, destination(true, List.of()));

    assertThat(written.counters().replicaBytes()).isZero();
    assertAllHoldSyncedCopies();
    assertThat(sentBytes).isEmpty();
  }

  @Test
  void byDefaultHoldersComputeOnceTheLinkHasProvedSlow() {
    start(ComputedCopyMode.AUTO);
    chunkCarrier = CompletableFuture.delayedExecutor(600, TimeUnit.MILLISECONDS);
    TestStageRunner earlier = new TestStageRunner(engine, 6, ALL);
    earlier.write(20_000, 1, destination(false, List.of()));
    earlier.execution().finishCopies().join();
    assertThat(sentBytes).isNotEmpty();
    sentBytes.clear();

    stages.write(20_000, 1, destination(false, List.of()));

    assertAllHoldSyncedCopies();
    assertThat(sentBytes).isEmpty();
  }

  @Test
  void aHolderThatComputesOtherRowsKeepsNoneAndIsSentTheBytes() {
    computing =
        (to, request) ->
            worker(to).computeCopies(to.equals(C) ? withPortionsSwapped(request) : request);

    stages.write(2000, 2, destination(true, List.of()));

    assertAllHoldSyncedCopies();
    assertThat(worker(C).computedCopies()).isEqualTo(new CopyComputer.Totals(0, 2));
    assertThat(sentBytes).containsExactly(C);
  }

  @Test
  void holdersThatNeverAnswerAreSentTheBytes() {
    computing = (_, _) -> new CompletableFuture<>();

    stages.write(2000, 1, destination(true, List.of()));

    assertAllHoldSyncedCopies();
    assertThat(sentBytes).containsExactlyInAnyOrder(B, C);
  }

  @Test
  void aThirdHolderComputesOnceItHasTheInput() {
    List<DataFile> input = writeInputWithoutC();
    computing =
        (to, request) -> {
          var outcomes = worker(to).computeCopies(request);
          return request.mayWait()
              ? worker(B).copy(input, C, TransferPriority.BACKGROUND).thenCompose(_ -> outcomes)
              : outcomes;
        };

    stages.rewrite(input, destination(true, List.of()));

    assertAllHoldSyncedCopies();
    assertThat(worker(C).computedCopies().bytes()).isPositive();
  }

  @Test
  void rowsThatCannotBeRecomputedNeverWaitForAnInput() {
    List<DataFile> input = writeInputWithoutC();
    List<Boolean> mayWait = new CopyOnWriteArrayList<>();
    computing =
        (to, request) -> {
          mayWait.add(request.mayWait());
          return worker(to).computeCopies(request);
        };

    stages.rewrite(input, destination(false, List.of()));

    assertAllHoldSyncedCopies();
    assertThat(mayWait).containsExactly(false, false);
    assertThat(sentBytes).containsExactly(C);
  }

  @Test
  void theJobWaitsForAnotherRackEvenIfOnlyItsOwnComputes() {
    computing =
        (to, request) ->
            to.equals(B)
                ? CompletableFuture.completedFuture(List.of(ComputedCopyOutcome.NOT_NOW))
                : worker(to).computeCopies(request);

    TestStageRunner.Ran written = stages.write(10, 1, destination(true, List.of(C)));

    assertThat(written.reports().getFirst().files().getFirst().holders()).contains(B);
    assertAllHoldSyncedCopies();
  }

  private List<DataFile> writeInputWithoutC() {
    return new TestStageRunner(engine, 6, ALL)
        .write(2000, List.of(B), List.of())
        .reports()
        .getFirst()
        .files();
  }

  private static ComputeCopiesRequest withPortionsSwapped(ComputeCopiesRequest request) {
    List<OriginalTask> swapped = new ArrayList<>();
    for (OriginalTask other : request.tasks().reversed()) {
      OriginalTask own = request.tasks().get(swapped.size());
      Task task =
          new Task(own.task().id(), A, 0, other.task().sources(), own.task().destinations());
      swapped.add(new OriginalTask(task, own.nanos(), own.files()));
    }
    return new ComputeCopiesRequest(request.stage(), swapped, request.mayWait());
  }

  private void assertAllHoldSyncedCopies() {
    List<DataFile> files = stages.execution().finishCopies().join();
    assertThat(files).isNotEmpty();
    for (DataFile file : files) {
      assertThat(file.holders()).containsExactlyInAnyOrderElementsOf(ALL);
      for (WorkerId holder : ALL) {
        Path copy = worker(holder).store().pathOf(file.id());
        assertThat(copy).hasSameBinaryContentAs(worker(A).store().pathOf(file.id()));
        assertThat(copy.getParent()).isDirectoryNotContaining("glob:**.draft");
      }
    }
  }

  private static WriteDestination destination(boolean thirdMayWait, List<WorkerId> writersRack) {
    return new WriteDestination(
        RoutingInterval.ALL,
        0,
        1,
        List.of(B, C),
        List.of(),
        new WriteDestination.CopyPolicy(thirdMayWait, writersRack));
  }

  private Worker worker(WorkerId id) {
    return Objects.requireNonNull(workers.get(id));
  }

  private WorkerApi link(WorkerId to) {
    return (WorkerApi)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {WorkerApi.class},
            (_, method, arguments) -> {
              if (arguments[0] instanceof FileTransferChunk chunk) {
                sentBytes.add(to);
                return CompletableFuture.completedFuture(chunk)
                    .thenComposeAsync(worker(to)::store, chunkCarrier);
              }
              return arguments[0] instanceof ComputeCopiesRequest request
                  ? computing.apply(to, request)
                  : method.invoke(worker(to), arguments);
            });
  }
}
