package io.stowage.bench.faults.inject;

import io.stowage.bench.faults.client.ClusterStateProbe;
import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.HistoryRecorder;
import io.stowage.bench.faults.history.TimeSpan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Injects episodes of faults into a cluster, and waits after each until the cluster has recovered.
 */
public final class FaultEpisodeRunner {
  private record InjectedFault(
      long at, PlannedFault planned, SupervisedNodeProcess victim, String observed) {}

  private final FaultTestCluster testCluster;
  private final NodeFaultInjector injector;
  private final ClusterStateProbe auditor;
  private final HistoryRecorder recorder;

  /** The cluster must hold the night's inputs, and nothing else yet. */
  public FaultEpisodeRunner(
      FaultTestCluster testCluster, ClusterStateProbe auditor, HistoryRecorder recorder)
      throws IOException {
    this.testCluster = testCluster;
    this.auditor = auditor;
    this.recorder = recorder;
    injector = new NodeFaultInjector(testCluster, auditor, recorder);
  }

  /**
   * Injects an episode's faults and returns them. They are recorded even if the cluster does not
   * recover.
   */
  public List<FaultHistoryEvent.Fault> run(List<PlannedFault> episode)
      throws IOException, InterruptedException {
    List<InjectedFault> injected = new ArrayList<>();
    List<FaultHistoryEvent.Fault> faults = new ArrayList<>();
    Optional<FaultHistoryEvent.Write> beforeSkew =
        episode.stream()
                .anyMatch(plannedFault -> plannedFault.kind() == InjectedFaultKind.SKEWED_CLOCK)
            ? Optional.of(auditor.sendProbe())
            : Optional.empty();
    boolean onlySlow =
        episode.stream().allMatch(plannedFault -> plannedFault.kind().onlySlowsTheNetwork());
    Map<String, Long> mustStayAlive = onlySlow ? auditor.workerIncarnations() : Map.of();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<InjectedFault> strike :
          threads.invokeAll(
              episode.stream()
                  .<Callable<InjectedFault>>map(plannedFault -> () -> inject(plannedFault))
                  .toList())) {
        injected.add(strike.get());
      }
      testCluster.awaitAllUp();
      testCluster.awaitRepair(auditor);
      if (beforeSkew.isPresent()) {
        auditor.checkTimeSince(beforeSkew.get());
      }
      auditor.requireStillAlive(mustStayAlive);
    } catch (ExecutionException e) {
      throw new IOException("a fault of " + episode + " went wrong: " + e.getCause(), e);
    } finally {
      for (InjectedFault fault : injected) {
        faults.add(event(fault));
        recorder.add(faults.getLast());
      }
    }
    return faults;
  }

  private InjectedFault inject(PlannedFault plannedFault) throws IOException, InterruptedException {
    Thread.sleep(plannedFault.delay());
    SupervisedNodeProcess victim = testCluster.nodes(plannedFault.role()).get(plannedFault.index());
    long at = TimeSpan.now();
    return new InjectedFault(at, plannedFault, victim, injector.inject(plannedFault, victim));
  }

  private FaultHistoryEvent.Fault event(InjectedFault injected) {
    InjectedFaultKind kind = injected.planned().kind();
    String name = kind.name().toLowerCase(Locale.ROOT);
    if (kind.onlySlowsTheNetwork()) {
      return new FaultHistoryEvent.Fault(
          TimeSpan.since(injected.at()), name, "all", List.of(), injected.observed());
    }
    List<SupervisedNodeProcess> victims =
        kind.affectsAllWorkers() ? testCluster.nodes() : List.of(injected.victim());
    return new FaultHistoryEvent.Fault(
        TimeSpan.since(injected.at()),
        name,
        kind == InjectedFaultKind.BLACKOUT || kind == InjectedFaultKind.ROLLING_RESTART
            ? "all"
            : injected.victim().name(),
        victims.stream()
            .filter(node -> node.role() == FaultTargetRole.WORKER)
            .map(SupervisedNodeProcess::name)
            .toList(),
        injected.observed());
  }
}
