package io.stowage.worker.node;

import io.stowage.protocol.link.PeriodicTask;
import io.stowage.protocol.link.WorkerPace;
import io.stowage.worker.scheduler.ProcessorDemand;
import io.stowage.worker.thread.PriorityThreadPool;
import io.stowage.worker.thread.ProcessClock;
import io.stowage.worker.thread.ThreadPriority;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Measures a worker's {@link WorkerPace}. A thread of its own sleeps for random times and notes how
 * late it wakes, which shows a stalling process even while it has no work.
 *
 * <p>It measures what the machine gives, and not what the worker has put on it. So time that went
 * to the worker's other threads counts as obtained by its tasks, and makes no waking late.
 *
 * <p>A worker that is called slow gets no tasks by which it could show that it has recovered. So it
 * then computes for a tenth of each second, in their place.
 */
public final class PaceMeter implements PaceSource {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long MEAN_SLEEP_NANOS = 100_000_000;
  private static final long TRIAL_NANOS = 100_000_000;

  /** An idle processor may lower its clock, so it is timed only after so much work. */
  private static final long WARM_NANOS = 20_000_000;

  /** The longest delays are left out of the mean, so that a single pause is not slowness. */
  private static final double WAKINGS_COUNTED = 0.9;

  /** Other threads only ever add to the time of the reference work, by emptying the caches. */
  private static final double REFERENCES_COUNTED = 0.3;

  private final StolenTimeMeter stolen = new StolenTimeMeter();
  private final ReferenceWork reference = new ReferenceWork();
  private final PeriodicTask sleeper = new PeriodicTask("pace", this::wake);
  private final PriorityThreadPool trials =
      new PriorityThreadPool("pace-trial", ThreadPriority.SHORT_WORK, 0);
  private final UsageWatch heartbeatUsage = new UsageWatch();
  private final UsageWatch sleepUsage = new UsageWatch();
  private final Latest wakeDelays = new Latest(30);
  private final Latest roundTrips = new Latest(5);
  private final Latest referenceTimes = new Latest(15);
  private OptionalLong dueAt = OptionalLong.empty();
  private OptionalLong unansweredSince = OptionalLong.empty();
  private boolean calledSlow;
  private volatile boolean wantsTrial;
  private volatile boolean isWarm;
  private long trialWantedNanos;
  private long trialObtainedNanos;

  private PaceMeter() {}

  public static PaceMeter start() {
    PaceMeter meter = new PaceMeter();
    meter.sleeper.start(Thread.ofPlatform().daemon());
    return meter;
  }

  @Override
  public synchronized WorkerPace measure(ProcessorDemand.Times tasks) {
    ProcessorSet processors = ProcessorSet.current();
    Usage sinceLast = heartbeatUsage.take();
    double capacity = (double) processors.count() * sinceLast.elapsedNanos();
    long runnable = tasks.obtainedNanos() + tasks.deniedNanos();
    double wanted = Math.min(capacity, runnable / (1 - stolen.shareSinceLastCall()));
    long obtained = Math.max(tasks.obtainedNanos(), Math.min(runnable, tasks.processNanos()));
    WorkerPace pace =
        new WorkerPace(
            (wanted + trialWantedNanos) / 1e9,
            (obtained + trialObtainedNanos) / 1e9,
            referenceTimes.meanOfLeast(REFERENCES_COUNTED) / 1e9,
            wakeDelays.meanOfLeast(WAKINGS_COUNTED) / 1e9,
            roundTrips.median() / 1e9,
            new WorkerPace.Processors(processors.id(), sinceLast.shareOf(processors.count())));
    trialWantedNanos = 0;
    trialObtainedNanos = 0;
    wantsTrial = calledSlow && wanted < TRIAL_NANOS;
    isWarm = tasks.obtainedNanos() >= WARM_NANOS;
    calledSlow = false;
    unansweredSince = OptionalLong.of(System.nanoTime());
    return pace;
  }

  @Override
  public boolean measuresDisks() {
    return true;
  }

  @Override
  public synchronized void answered(boolean isSlow) {
    unansweredSince.ifPresent(since -> roundTrips.add(System.nanoTime() - since));
    unansweredSince = OptionalLong.empty();
    calledSlow |= isSlow;
  }

  private Duration wake() {
    double unused = 1 - sleepUsage.take().shareOf(Runtime.getRuntime().availableProcessors());
    dueAt.ifPresent(
        due -> wakeDelays.add(Math.round(unused * Math.max(0, System.nanoTime() - due))));
    if (wantsTrial) {
      wantsTrial = false;
      CompletableFuture.runAsync(this::runTrial, trials).join();
      isWarm = true;
    }
    if (isWarm) {
      isWarm = false;
      reference.run(); // This fills the processor's caches.
      referenceTimes.add(timeReferenceWork());
    }
    // A fixed period could fall in step with the stalls.
    long sleep = MEAN_SLEEP_NANOS / 2 + ThreadLocalRandom.current().nextLong(MEAN_SLEEP_NANOS);
    var _ = sleepUsage.take();
    dueAt = OptionalLong.of(System.nanoTime() + sleep);
    return Duration.ofNanos(sleep);
  }

  private void runTrial() {
    long start = System.nanoTime();
    UsageWatch process = new UsageWatch();
    long obtained = 0;
    while (System.nanoTime() - start < TRIAL_NANOS) {
      obtained += timeReferenceWork();
    }
    Usage usage = process.take();
    synchronized (this) {
      trialWantedNanos += usage.elapsedNanos();
      trialObtainedNanos += Math.max(obtained, Math.min(usage.elapsedNanos(), usage.usedNanos()));
    }
  }

  private long timeReferenceWork() {
    long before = THREADS.getCurrentThreadCpuTime();
    reference.run();
    return THREADS.getCurrentThreadCpuTime() - before;
  }

  /** The processor time that the whole process used in some time. */
  private record Usage(long usedNanos, long elapsedNanos) {
    double shareOf(int processors) {
      return Math.min(1, (double) usedNanos / Math.max(1, processors * elapsedNanos));
    }
  }

  private static final class UsageWatch {
    private long used = ProcessClock.nanos();
    private long at = System.nanoTime();

    /** The usage since the previous call. */
    Usage take() {
      var usage = new Usage(ProcessClock.nanos() - used, System.nanoTime() - at);
      used += usage.usedNanos();
      at += usage.elapsedNanos();
      return usage;
    }
  }

  /** The last few samples of a time. Without any, its figures are zero. */
  private static final class Latest {
    private final Queue<Long> samples = new ArrayDeque<>();
    private final int most;

    Latest(int most) {
      this.most = most;
    }

    synchronized void add(long nanos) {
      if (samples.size() == most) {
        samples.remove();
      }
      samples.add(nanos);
    }

    synchronized double median() {
      return samples.stream().sorted().skip(samples.size() / 2).findFirst().orElse(0L);
    }

    synchronized double meanOfLeast(double share) {
      return samples.stream()
          .mapToLong(Long::longValue)
          .sorted()
          .limit((long) (share * samples.size()))
          .average()
          .orElse(0);
    }
  }

  @Override
  public void close() {
    sleeper.close();
    trials.close();
  }
}
