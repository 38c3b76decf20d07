package io.stowage.bench.faults;

import io.stowage.bench.faults.client.ClusterStateProbe;
import io.stowage.bench.faults.client.FaultTestWorkload;
import io.stowage.bench.faults.client.RecordingClientFactory;
import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.HistoryRecorder;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code ./stowage bench faults record}: records what clients see on a cluster whose faults are
 * injected by other means.
 */
@Command(
    name = "record",
    description =
        "Runs the clients against an empty cluster whose faults are injected by other means, and records a history for `check`.",
    showDefaultValues = true)
final class RecordFaultHistoryCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin FaultTestOptions setting;

  @Option(
      names = "--url",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The coordinators.")
  List<URI> urls = List.of();

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long the clients write. The faults should be over by then.")
  int seconds = 300;

  @Option(
      names = "--analysts",
      paramLabel = "N",
      description = "Clients that each run a freight night.")
  int analysts = 3;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = command.commandLine().getOut();
    try (HistoryRecorder recorder =
        setting.recorder(
            "A night under others' faults", FaultHistoryEvent.AllowedFailures.ALWAYS)) {
      RecordingClientFactory clients = new RecordingClientFactory(urls, recorder);
      try (FaultTestWorkload workload =
              new FaultTestWorkload(clients, setting.freight(), setting.seed);
          ClusterStateProbe auditor = new ClusterStateProbe(clients)) {
        workload.load();
        workload.startContention();
        workload.startNight(analysts, true);
        out.printf(
            "The night has begun, and lasts %d s. The record is in %s.%n",
            seconds, recorder.folder());
        Thread.sleep(Duration.ofSeconds(seconds));
        workload.finish();
        auditor.recordJobs();
      }
      recorder.add(new FaultHistoryEvent.End());
      out.printf("Recorded %d jobs.%n", clients.jobsSent());
    }
    return ExitCode.OK;
  }
}
