package io.stowage.bench.faults;

import io.stowage.bench.faults.client.ClusterStateProbe;
import io.stowage.bench.faults.client.FaultTestWorkload;
import io.stowage.bench.faults.client.RecordingClientFactory;
import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.faults.history.HistoryRecorder;
import io.stowage.bench.faults.inject.FaultTestCluster;
import io.stowage.bench.reference.TemporaryFolder;
import java.io.IOException;
import java.nio.file.Path;

/**
 * One run of a fault test: a local cluster that holds the freight tables, and the clients that
 * record its behaviour.
 */
record FaultTestRun(
    FaultTestCluster cluster,
    RecordingClientFactory clients,
    FaultTestWorkload workload,
    ClusterStateProbe auditor) {
  /** What happens between loading the tables and reading them all back. */
  interface Scenario {
    void run(FaultTestRun test) throws IOException, InterruptedException;
  }

  /**
   * Runs the scenario and returns the recorded history. If the run broke off, the history says why
   * and has no end event.
   */
  static FaultTestHistory run(
      FaultTestOptions options,
      FaultTestClusterOptions clusterOptions,
      String mode,
      FaultHistoryEvent.AllowedFailures allowedFailures,
      Scenario scenario)
      throws IOException, InterruptedException {
    return run(options, clusterOptions, clusterOptions.launcher, mode, allowedFailures, scenario);
  }

  /** As above, on a cluster that is first started by this {@code launcher}. */
  static FaultTestHistory run(
      FaultTestOptions options,
      FaultTestClusterOptions clusterOptions,
      Path launcher,
      String mode,
      FaultHistoryEvent.AllowedFailures allowedFailures,
      Scenario scenario)
      throws IOException, InterruptedException {
    try (HistoryRecorder recorder =
        options.recorder(mode + " on " + clusterOptions, allowedFailures)) {
      try (TemporaryFolder scratch = TemporaryFolder.in(options.scratch);
          FaultTestCluster testCluster =
              new FaultTestCluster(launcher, scratch.folder(), recorder)) {
        RecordingClientFactory clients =
            new RecordingClientFactory(testCluster.start(clusterOptions.upOptions()), recorder);
        try (FaultTestWorkload workload =
                new FaultTestWorkload(clients, options.freight(), options.seed);
            ClusterStateProbe auditor = new ClusterStateProbe(clients)) {
          workload.load();
          scenario.run(new FaultTestRun(testCluster, clients, workload, auditor));
          testCluster.awaitAllUp();
          workload.finish();
          auditor.endHistory();
          auditor.recordJobs();
          testCluster.recordDiskUse(auditor);
          recorder.add(new FaultHistoryEvent.End());
        }
      } catch (IOException e) {
        recorder.recordProblem("the run broke off: " + e.getMessage());
      }
      return FaultTestHistory.read(recorder.folder());
    }
  }
}
