package io.stowage.bench.comparison;

import static io.stowage.bench.systems.ProcessCpuTime.seconds;

import io.stowage.bench.runner.WorkloadRunner;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Measures the processor time of one system's run, and that of the other systems meanwhile. It
 * first waits until all systems are idle, since they may still be replicating files, collecting
 * garbage or compiling. The report shows both times, so a reader can see whether the others stayed
 * idle.
 */
final class CpuTimeMeter implements WorkloadRunner.TimingListener {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);
  private static final int MOST_SAMPLES = 40;
  private static final double QUIET_CORES = 0.3;

  private final List<ProcessHandle> own;
  private final Set<ProcessHandle> all;
  private double ownSeconds;
  private double allSeconds;

  CpuTimeMeter(RunningSystemUnderTest running, List<RunningSystemUnderTest> entries) {
    own = running.processes();
    all = entries.stream().flatMap(entry -> entry.processes().stream()).collect(Collectors.toSet());
  }

  @Override
  public void starting() throws InterruptedException {
    int samples = 1;
    while (busyCores() > QUIET_CORES && samples < MOST_SAMPLES) {
      samples++;
    }
    ownSeconds = -seconds(own);
    allSeconds = -seconds(all);
  }

  @Override
  public void ended() {
    ownSeconds += seconds(own);
    allSeconds += seconds(all);
  }

  double ownSeconds() {
    return ownSeconds;
  }

  double othersSeconds() {
    return Math.max(0, allSeconds - ownSeconds);
  }

  private double busyCores() throws InterruptedException {
    double before = seconds(all);
    Thread.sleep(SAMPLE_INTERVAL);
    return (seconds(all) - before) * 1000 / SAMPLE_INTERVAL.toMillis();
  }
}
