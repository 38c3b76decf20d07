package io.stowage.worker.local;

import static io.stowage.worker.core.TestStageRunner.N;
import static io.stowage.worker.core.TestStageRunner.hash;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.RegisterExtension;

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
