package io.stowage.coordinator.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.membership.WorkerLoadMonitor;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Values;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.WorkerActivity;
import io.stowage.protocol.link.NetworkLinkLoad;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.rpc.NodeAddress;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PoisonJobDetectorTest {
  private static final WorkerId WORKER = new WorkerId("w0");
  private static final PhysicalPlan NO_ROWS =
      new PhysicalPlan(
          new Values(List.of(), List.of()),
          List.of(),
          new DeliveredProperties(Distribution.SCATTERED, List.of()),
          DataSize.ZERO);
  private static final Stage STAGE =
      new Stage(1, 1, NO_ROWS, Optional.empty(), Map.of(), Map.of(), Optional.empty());

  private final WorkerLoadMonitor load = new WorkerLoadMonitor();
  private long incarnation;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerThatWasDeclaredDeadCountsOnlyIfItComesBackAsAnotherProcess(boolean restarts) {
    PoisonJobDetector detector = new PoisonJobDetector();
    try (AttemptExecution execution = detector.watching(_ -> silent(), this::topology).open(1)) {
      for (int declaration = 1; declaration <= 2; declaration++) {
        WorkerActivity activity = new WorkerActivity(0, 0, List.of(), restarts ? declaration : 7);
        load.report(
            WORKER, new WorkerLoad(NetworkLinkLoad.IDLE, 0, false, false, List.of(), activity));
        Task task = new Task(declaration, WORKER, 0, Map.of(), List.of(), Optional.empty());
        var call = execution.run(STAGE, List.of(task));
        incarnation++;
        call.cancel(true);
      }
    }

    assertThat(detector.needIsolation()).isEqualTo(restarts);
  }

  /** A worker that answers pings and nothing else. */
  private AttemptExecution silent() {
    return (AttemptExecution)
        Proxy.newProxyInstance(
            AttemptExecution.class.getClassLoader(),
            new Class<?>[] {AttemptExecution.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "clusterLoad" -> load;
                  case "ping" -> CompletableFuture.completedFuture(true);
                  default -> new CompletableFuture<>();
                });
  }

  private ClusterTopology topology() {
    WorkerSpec spec = new WorkerSpec(WORKER, NodeAddress.loopback(1), "m0", "", 1, 1 << 30);
    RegisteredWorker up = new RegisteredWorker(spec, incarnation, "", WorkerState.UP, false, 0);
    return new ClusterTopology(
        1, new TreeMap<>(Map.of(WORKER, up)), List.of(), ClusterPlacement.NONE, 1);
  }
}
