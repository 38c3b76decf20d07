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
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.WorkerActivity;
import io.stowage.protocol.link.NetworkLinkLoad;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.rpc.NodeAddress;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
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
  private final List<String> requests = new ArrayList<>();
  private final PoisonJobDetector detector =
      new PoisonJobDetector(
          new PoisonJobDetector.Isolation() {
            @Override
            public boolean await() {
              return requests.add("await");
            }

            @Override
            public void reportCrash() {
              requests.add("crash");
            }

            @Override
            public void end() {
              requests.add("end");
            }
          });
  private long incarnation;
  private boolean announcesStops;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerThatWasDeclaredDeadCountsOnlyIfItComesBackAsAnotherProcess(boolean restarts) {
    try (AttemptExecution execution = open()) {
      for (int declaration = 1; declaration <= 3; declaration++) {
        dieUnderTask(execution, 0, restarts ? declaration : 7);
      }
    }

    assertThat(requests).isEqualTo(restarts ? List.of("await") : List.of());
  }

  @Test
  void crashesUnderDifferentTasksOfOneStageMakeNoSuspect() {
    try (AttemptExecution execution = open()) {
      for (int partition = 1; partition <= 5; partition++) {
        dieUnderTask(execution, partition, partition);
      }
    }

    assertThat(requests).isEmpty();
  }

  @Test
  void anAnnouncedStopIsNoCrash() {
    announcesStops = true;
    try (AttemptExecution execution = open()) {
      for (int process = 1; process <= 5; process++) {
        dieUnderTask(execution, 0, process);
      }
    }

    assertThat(requests).isEmpty();
  }

  @Test
  void onlyTheSuspectTaskWaitsForATurn() {
    try (AttemptExecution execution = open()) {
      dieUnderTask(execution, 0, 1);
      dieUnderTask(execution, 0, 2);
      dieUnderTask(execution, 1, 3);
      assertThat(requests).isEmpty();

      dieUnderTask(execution, 0, 4);
      dieUnderTask(execution, 0, 5);
    }

    assertThat(requests).containsExactly("await", "crash", "await");
  }

  private AttemptExecution open() {
    return detector.watching(_ -> silent(), this::topology).open(1);
  }

  private void dieUnderTask(AttemptExecution execution, int partition, long process) {
    WorkerActivity activity = new WorkerActivity(0, 0, List.of(), process);
    load.report(WORKER, new WorkerLoad(NetworkLinkLoad.IDLE, 0, false, false, List.of(), activity));
    Task task =
        new Task((int) incarnation, WORKER, partition, Map.of(), List.of(), Optional.empty());
    var call = execution.run(STAGE, List.of(task));
    incarnation++;
    call.cancel(true);
  }

  private ClusterLoad loadWithCordons() {
    return (ClusterLoad)
        Proxy.newProxyInstance(
            ClusterLoad.class.getClassLoader(),
            new Class<?>[] {ClusterLoad.class},
            (_, method, arguments) ->
                method.getName().equals("isCordoned")
                    ? announcesStops
                    : method.invoke(load, arguments));
  }

  /** A worker that answers pings and nothing else. */
  private AttemptExecution silent() {
    return (AttemptExecution)
        Proxy.newProxyInstance(
            AttemptExecution.class.getClassLoader(),
            new Class<?>[] {AttemptExecution.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "clusterLoad" -> loadWithCordons();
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
