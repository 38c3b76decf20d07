package io.stowage.worker.local;

import static io.stowage.worker.core.TestStageRunner.N;
import static io.stowage.worker.core.TestStageRunner.hash;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.SilentWorkerException;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.remote.PeerAddressCache;
import io.stowage.protocol.remote.WorkerRpcClientPool;
import io.stowage.protocol.remote.WorkerRpcService;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.worker.core.EngineContractSuite;
import io.stowage.worker.core.OperatorObserverFactory;
import io.stowage.worker.core.TestStageRunner;
import io.stowage.worker.core.Worker;
import io.stowage.worker.core.WorkerResourceSpec;
import io.stowage.worker.replica.ComputedCopyMode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The same contract over sockets, and the failures that only sockets have. */
class SocketEngineTest extends EngineContractSuite {
  private final ClusterSecrets secrets = ClusterSecrets.generate();
  private final Map<WorkerId, NodeAddress> addresses = new ConcurrentHashMap<>();
  private final Map<WorkerId, Served> served = new HashMap<>();
  private final RpcTransport transport = new RpcTransport(secrets);
  private final WorkerRpcClientPool workers =
      new WorkerRpcClientPool(transport, id -> Optional.ofNullable(addresses.get(id)));
  private final NativeEngine engine = new NativeEngine(workers);

  private volatile Duration skipped = Duration.ZERO;
  private ComputedCopyMode computedCopies = ComputedCopyMode.AUTO;

  /** One test counts the bytes of copies, which a busy worker may compute and not send. */
  @RegisterExtension
  final BeforeEachCallback chooseCopies =
      test -> {
        if (test.getRequiredTestMethod().getName().equals("copiesSurviveTheWriterAndARestart")) {
          computedCopies = ComputedCopyMode.NEVER;
        }
      };

  private record Served(
      Worker worker, RpcTransport transport, WorkerRpcClientPool peers, PeerAddressCache book) {
    void close() {
      transport.close();
      peers.close();
      worker.close();
    }
  }

  @Override
  protected ExecutionEngine start() {
    WORKERS.forEach(this::serve);
    return engine;
  }

  private void serve(WorkerId id) {
    RpcTransport own = new RpcTransport(secrets);
    PeerAddressCache book = new PeerAddressCache();
    WorkerRpcClientPool peers = new WorkerRpcClientPool(own, book);
    WorkerResourceSpec spec =
        new WorkerResourceSpec(id, List.of(folder.resolve(id.name())), 2, MEMORY, computedCopies);
    Worker worker =
        new Worker(
            spec,
            peers,
            () -> Instant.now().plus(id.equals(WORKERS.get(2)) ? skipped : Duration.ZERO),
            OperatorObserverFactory.NONE);
    addresses.put(
        id, own.serve(NodeAddress.loopback(0), WorkerRpcService.of(id, worker, book, () -> true)));
    served.put(id, new Served(worker, own, peers, book));
  }

  @Override
  protected Worker worker(WorkerId id) {
    return Objects.requireNonNull(served.get(id)).worker();
  }

  @Override
  protected void kill(WorkerId id) {
    Objects.requireNonNull(served.get(id)).close();
  }

  @Override
  protected void restart(WorkerId id) {
    kill(id);
    serve(id);
  }

  @Override
  protected void stop() {
    engine.close();
    workers.close();
    transport.close();
    served.values().forEach(Served::close);
  }

  /** As a paused process does, this port lets callers connect and then says nothing. */
  private ServerSocket silence(WorkerId id) throws IOException {
    ServerSocket socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    addresses.put(id, NodeAddress.loopback(socket.getLocalPort()));
    return socket;
  }

  @Test
  void aSilentWorkerIsLostToCoordinatorAndPeersWhileALongTaskIsNot() throws IOException {
    PhysicalPlan endless =
        TestStageRunner.node(
            new Filter(FunctionCall.predicate(ScalarFunction.IS_NULL, N)),
            TestStageRunner.node(new GenerateSeries(N, 0, 1, 1L << 50)));
    Task task = stages.task(WORKERS.get(3), 0, Map.of(1, new TaskInput.Portion(0, 1)), List.of());
    var running =
        stages.execution().run(stages.stage(endless, Optional.empty(), Map.of()), List.of(task));
    TestStageRunner.Ran input = stages.generate(1000, 3);
    try (ServerSocket _ = silence(WORKERS.get(2))) {
      assertThat(stages.repartition(input, hash(3), N).outcomes())
          .containsOnly(new TaskOutcome.Failed(new TaskFault.WorkerLost(WORKERS.get(2))));
    }
    // No message reaches it any more, so only the lease can free its output.
    skipped = WorkerApi.LEASE;
    worker(WORKERS.get(2)).sweep();
    assertThat(running).isNotDone();
    addresses.remove(WORKERS.get(3));
    assertThat(running.join())
        .containsOnly(new TaskOutcome.Failed(new TaskFault.WorkerLost(WORKERS.get(3))));
  }

  /** As on a lossy link, or with a process that is very busy, connections open and then stall. */
  @Test
  void aWorkerWhoseConnectionsStallIsNotLost() throws IOException {
    TestStageRunner.Ran input = stages.generate(1000, 3);
    NodeAddress real = Objects.requireNonNull(addresses.get(WORKERS.get(2)));
    try (StallingProxy proxy = new StallingProxy(real, Duration.ofSeconds(9))) {
      addresses.put(WORKERS.get(2), proxy.address());
      assertThat(stages.repartition(input, hash(2), N).bytes()).isEqualTo(input.bytes());
    } finally {
      addresses.put(WORKERS.get(2), real);
    }
  }

  @Test
  void nobodyWaitsForASilentWorkerThatHasBeenDeclaredDead() throws IOException {
    WorkerId silent = WORKERS.get(1);
    Objects.requireNonNull(served.get(WORKERS.getFirst())).book().noteDead(List.of(silent));
    try (ServerSocket _ = silence(silent)) {
      assertThat(faultOf(stages.write(10, List.of(silent), List.of())))
          .isInstanceOfSatisfying(
              TaskFault.Declined.class,
              fault -> assertThat(fault.reason()).contains("has been declared dead"));
    }
  }

  /** The worker pauses after so many bytes, and its peers are then told that it is silent. */
  private StallingProxy pauseAfter(WorkerId id, long bytes) throws IOException {
    var proxy = new StallingProxy(Objects.requireNonNull(addresses.get(id)), Duration.ZERO);
    addresses.put(id, proxy.address());
    var _ = proxy.pauseAfter(bytes).thenRun(() -> noteSilent(List.of(id)));
    return proxy;
  }

  private void noteSilent(List<WorkerId> silent) {
    served.values().forEach(each -> each.book().noteSilent(silent));
  }

  /** Workers learn of a return only with their next heartbeat, so these are not told of it. */
  private void resume(StallingProxy proxy, WorkerId id) throws InterruptedException {
    proxy.resume();
    for (Served each : served.values()) {
      while (each.book().addressOf(id).isPresent()
          && !each.peers().link(id).renew(List.of()).handle((_, e) -> e == null).join()) {
        Thread.sleep(10);
      }
    }
  }

  private static LongStream seeds() {
    return LongStream.range(0, Long.getLong("pauses", 4));
  }

  /** Any one target pauses at any byte of its copy, under any policy. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aWriteIsSafeOnTwoMachinesAndRacksWithoutAPausedTarget(long seed) throws Exception {
    var random = new SplittableRandom(seed);
    List<WorkerId> targets = WORKERS.subList(1, 4);
    int members = 1 + random.nextInt(2);
    WorkerId paused = targets.get(random.nextInt(members));
    List<WorkerId> writersRack = seed % 2 == 0 ? List.of(targets.get(1)) : List.of();
    var destination =
        new WriteDestination(
            RoutingInterval.ALL,
            0,
            1,
            targets.subList(0, members),
            targets.subList(members, 3),
            new WriteDestination.CopyPolicy(random.nextBoolean(), writersRack));
    try (StallingProxy _ = pauseAfter(paused, random.nextInt(1 << 20))) {
      var written = stages.write(300_000, 1 + random.nextInt(3), destination);

      List<DataFile> files =
          written.reports().stream().flatMap(report -> report.files().stream()).toList();
      assertThat(files.stream().mapToLong(DataFile::rows).sum()).isEqualTo(300_000);
      for (DataFile file : files) {
        assertThat(file.holders())
            .doesNotHaveDuplicates()
            .anyMatch(holder -> targets.contains(holder) && !writersRack.contains(holder))
            .allMatch(holder -> worker(holder).store().hasSynced(file.id()));
        file.holders().forEach(holder -> worker(holder).store().verify(file));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteWaitsForAPausedMemberThatIsItsOnlyOtherMachineOrRack(boolean racks) throws Exception {
    WorkerId paused = WORKERS.get(1);
    List<WorkerId> writersRack = racks ? WORKERS.subList(2, 3) : List.of();
    var destination =
        new WriteDestination(
            RoutingInterval.ALL,
            0,
            1,
            List.of(paused),
            writersRack,
            new WriteDestination.CopyPolicy(false, writersRack));
    Served writer = Objects.requireNonNull(served.get(WORKERS.getFirst()));
    try (StallingProxy proxy = pauseAfter(paused, 0)) {
      var writing =
          CompletableFuture.supplyAsync(
              () -> stages.write(10, 1, destination), Thread::startVirtualThread);
      while (writer.book().addressOf(paused).isEmpty()) {
        Thread.sleep(10);
      }
      assertThatThrownBy(writer.peers().link(paused).renew(List.of())::join)
          .hasCauseInstanceOf(SilentWorkerException.class);
      proxy.resume();

      assertThat(holdersOf(writing.join())).contains(paused);
    }
  }

  /** The sender pauses at any byte. It then wakes, or its task is run again elsewhere. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aReceiverNamesAPausedSenderAndThenGetsEachRowOnce(long seed) throws Exception {
    int rows = 300_000;
    WorkerId paused = WORKERS.get(2);
    Scheme cuts = hash(2);
    PhysicalPlan plan = TestStageRunner.exchange(new ExchangeKind.Repartition(cuts, List.of(N)));
    TestStageRunner.Ran input = stages.generate(rows, 3);
    Stage stage = stages.stage(plan, Optional.of(cuts), Map.of(0, input.pieces()));
    TestStageRunner.Ran undisturbed = stages.repartition(input, cuts, N);
    NodeAddress real = Objects.requireNonNull(addresses.get(paused));
    try (StallingProxy proxy = pauseAfter(paused, new SplittableRandom(seed).nextInt(1 << 19))) {
      assertThat(receive(stage, input.pieces()).outcomes())
          .containsOnly(new TaskOutcome.Failed(new TaskFault.WorkerLost(paused)));
      assertThat(
              Objects.requireNonNull(served.get(WORKERS.getFirst()))
                  .peers()
                  .link(paused)
                  .renew(List.of()))
          .failsWithin(Duration.ZERO)
          .withThrowableThat()
          .withCauseInstanceOf(SilentWorkerException.class);

      List<TaskOutput> senders = new ArrayList<>(input.pieces());
      if (seed % 2 == 0) {
        resume(proxy, paused);
        noteSilent(List.of());
      } else {
        Stage repeat = stages.stage(TestStageRunner.numbers(rows), Optional.empty(), Map.of());
        Map<Integer, TaskInput> portion = Map.of(1, new TaskInput.Portion(2, 3));
        senders.set(
            2,
            stages
                .run(repeat, 1, _ -> stages.task(WORKERS.get(3), 0, portion, List.of()))
                .pieces()
                .getFirst());
      }
      TestStageRunner.Ran routed = receive(stage, senders);

      assertThat(routed.counters().shuffledBytes()).isEqualTo(input.bytes());
      for (int p = 0; p < 2; p++) {
        List<Long> numbers = stages.numbersOf(routed.pieces().get(p));
        assertThat(numbers).isEqualTo(stages.numbersOf(undisturbed.pieces().get(p)));
        assertThat(numbers.stream().sorted().toList())
            .isEqualTo(TestStageRunner.routedTo(cuts, p, rows));
      }
    } finally {
      addresses.put(paused, real);
    }
  }

  private TestStageRunner.Ran receive(Stage stage, List<TaskOutput> senders) {
    Map<Integer, TaskInput> sources = Map.of(0, new TaskInput.Senders(Optional.of(senders), false));
    return stages.run(stage, 2, i -> stages.task(WORKERS.get(i), i, sources, List.of()));
  }

  @Test
  void aSpareStandsInForASlowMember() throws IOException {
    try (ServerSocket _ = silence(WORKERS.get(1))) {
      assertThat(holdersOf(stages.write(10, List.of(WORKERS.get(1)), List.of(WORKERS.get(3)))))
          .containsExactly(WORKERS.get(0), WORKERS.get(3));
    }
  }

  @Test
  void aCopyIsNeverCreditedToAWorkerWhoseAddressAnotherHasTaken() {
    addresses.put(WORKERS.get(1), Objects.requireNonNull(addresses.get(WORKERS.get(2))));
    assertThat(faultOf(stages.write(10, List.of(WORKERS.get(1)), List.of())))
        .isInstanceOf(TaskFault.Declined.class);
  }
}
