package io.stowage.worker.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.stowage.execution.operator.CancellationToken;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.scheduling.JobPriority;
import io.stowage.model.scheduling.JobUrgency;
import io.stowage.model.scheduling.ResourcePool;
import io.stowage.model.scheduling.SchedulingClass;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the scheduler's decisions in simulated milliseconds, with a checkpoint in each. */
class CoreAllocatorTest {
  private static final long ENDLESS = Long.MAX_VALUE;

  private static final class SimulatedTask extends ScheduledTask {
    final long millis;
    long left;
    long computed;
    long endedAt = -1;
    boolean hangs;

    SimulatedTask(JobShare job, long millis) {
      super(job, new CancellationToken());
      this.millis = millis;
    }
  }

  private static final class SimulatedWorker implements CoreAllocator.Actions {
    final List<SimulatedTask> started = new ArrayList<>();
    final CoreAllocator allocator;
    final int cores;
    boolean memoryIsShort;
    long now;
    long attempts;
    long wasted;
    int mostStarted;

    SimulatedWorker(int cores) {
      this.cores = cores;
      allocator =
          new CoreAllocator(cores, () -> memoryIsShort, this, () -> Instant.ofEpochMilli(now), 0);
    }

    List<SimulatedTask> job(String user, int tasks, long millis) {
      return job(user, SchedulingClass.DEFAULT, tasks, millis);
    }

    List<SimulatedTask> job(String user, SchedulingClass turn, int tasks, long millis) {
      JobShare job = new JobShare(user, attempts++, false, turn, _ -> {});
      List<SimulatedTask> all =
          IntStream.range(0, tasks).mapToObj(_ -> new SimulatedTask(job, millis)).toList();
      all.forEach(allocator::submitted);
      return all;
    }

    SimulatedTask task(String user, long millis) {
      return job(user, 1, millis).getFirst();
    }

    void pass(long millis) {
      for (long end = now + millis; now < end; ) {
        allocator.advanceTo(++now * 1_000_000);
        List<SimulatedTask> computing =
            started.stream()
                .filter(task -> task.state != ScheduledTask.State.SUSPENDED && !task.hangs)
                .toList();
        computing.forEach(this::step);
        if (now % 25 == 0 && allocator.needsTicks()) {
          allocator.tick(task -> ((SimulatedTask) task).hangs);
        }
        assertThat(allocator.runningTasks()).isLessThanOrEqualTo(cores);
        mostStarted = Math.max(mostStarted, started.size());
      }
    }

    private void step(SimulatedTask task) {
      task.computed++;
      if (--task.left == 0 || task.cancellation.isCancelled()) {
        task.endedAt = now;
        started.remove(task);
        allocator.ended(task, false);
      } else if (task.state == ScheduledTask.State.STOPPING) {
        wasted += task.millis - task.left;
        started.remove(task);
        allocator.ended(task, true);
      } else if (task.mustYield) {
        allocator.yielded(task);
      }
    }

    long timeOf(SimulatedTask task) {
      long start = now;
      while (task.endedAt < 0 && now < start + 600_000) {
        pass(1);
      }
      return now - start;
    }

    @Override
    public void start(ScheduledTask task) {
      SimulatedTask simulated = (SimulatedTask) task;
      simulated.left = simulated.millis;
      started.add(simulated);
    }

    @Override
    public void wake(ScheduledTask task) {}

    @Override
    public void drop(List<ScheduledTask> tasks) {
      tasks.forEach(task -> ((SimulatedTask) task).endedAt = now);
    }
  }

  private static long computed(List<SimulatedTask> tasks) {
    return tasks.stream().mapToLong(task -> task.computed).sum();
  }

  @Test
  void theOldestAttemptGoesFirst() {
    SimulatedWorker worker = new SimulatedWorker(1);
    var _ = worker.task("ann", 5);
    List<SimulatedTask> tasks =
        IntStream.of(9, 3, 5)
            .mapToObj(attempt -> new SimulatedTask(new JobShare("ann", attempt, false), 5))
            .toList();
    tasks.forEach(worker.allocator::submitted);
    worker.pass(20);
    assertThat(tasks).extracting(task -> task.endedAt).containsExactly(20L, 10L, 15L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aSmallJobPassesTheEndlessJobsOfAnyNumberOfUsers(int cores) {
    SimulatedWorker worker = new SimulatedWorker(cores);
    IntStream.range(0, 20).forEach(user -> worker.job("ann" + user, cores, ENDLESS));
    worker.pass(60_000);
    assertThat(worker.timeOf(worker.task("bob", 100))).isLessThan(1500);
    assertThat(worker.timeOf(worker.task("eve", 100))).isLessThan(110);
    assertThat(worker.mostStarted).isLessThanOrEqualTo(3 * cores + 5);
  }

  @Test
  void aSmallJobPassesItsOwnUsersEndlessJobs() {
    SimulatedWorker worker = new SimulatedWorker(1);
    IntStream.range(0, 12).forEach(_ -> worker.task("ann", ENDLESS));
    worker.pass(60_000);
    assertThat(worker.timeOf(worker.task("ann", 100))).isLessThan(1500);
  }

  @Test
  void anAwaitedJobPassesManyEndlessOnesThatCameJustBefore() {
    SimulatedWorker worker = new SimulatedWorker(1);
    IntStream.range(0, 44).forEach(_ -> worker.task("ann", ENDLESS));
    SimulatedTask awaited = new SimulatedTask(new JobShare("ann", Long.MAX_VALUE, true), 100);
    worker.allocator.submitted(awaited);
    assertThat(worker.timeOf(awaited)).isLessThan(2000);
  }

  @Test
  void aJobOfSomeSecondsEndsAlthoughEndlessOnesHoldEveryPlace() {
    SimulatedWorker worker = new SimulatedWorker(1);
    IntStream.range(0, 4).forEach(user -> worker.task("ann" + user, ENDLESS));
    worker.pass(60_000);
    assertThat(worker.timeOf(worker.task("bob", 5000))).isLessThan(60_000);
  }

  @ParameterizedTest
  @CsvSource({
    "5, 5000, 100, 5000",
    "5, 600000, 100, 5000",
    "20, 60000, 100, 5000",
    "5, 5000, 2000, 17000"
  })
  void aJobOfShortStagesGetsItsShareBesideEndlessJobs(
      int endless, int headStartMillis, int laterMillis, int mostMillis) {
    SimulatedWorker worker = new SimulatedWorker(1);
    IntStream.range(0, endless).forEach(user -> worker.task("ann" + user, ENDLESS));
    worker.pass(headStartMillis);
    JobShare job = new JobShare("bob", worker.attempts, false);
    for (int stage = 0; stage < 30; stage++) {
      SimulatedTask task = new SimulatedTask(job, stage == 0 ? 100 : laterMillis);
      worker.allocator.submitted(task);
      assertThat(worker.timeOf(task)).as("stage %d", stage).isLessThan(mostMillis);
      worker.pass(200);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void usersGetEqualSharesHoweverManyJobsEachHas(int cores) {
    SimulatedWorker worker = new SimulatedWorker(cores);
    List<SimulatedTask> ann = new ArrayList<>();
    IntStream.range(0, 6).forEach(_ -> ann.addAll(worker.job("ann", 200, 700)));
    List<SimulatedTask> bob = worker.job("bob", cores, ENDLESS);
    worker.pass(60_000);
    assertThat((double) computed(ann) / computed(bob)).isCloseTo(1, within(0.1));
    assertThat(computed(ann) + computed(bob)).isGreaterThan(59_000L * cores);
  }

  private static SchedulingClass pool(String name, long share) {
    return new SchedulingClass(name, share, JobUrgency.NORMAL, Instant.EPOCH);
  }

  private static SchedulingClass urgency(JobPriority priority, long... deadline) {
    return SchedulingClass.of(
        ResourcePool.DEFAULT,
        new JobUrgency(priority, LongStream.of(deadline).mapToObj(Instant::ofEpochMilli).findAny()),
        Instant.EPOCH);
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 1, 700", "4, 3, 1, 700", "4, 3000, 1000, 700", "2, 9, 1, 20", "2, 1, 4, 20"})
  void busyPoolsGetTheirSharesHoweverManyUsersEachHas(int cores, int few, int many, int millis) {
    SimulatedWorker worker = new SimulatedWorker(cores);
    List<SimulatedTask> crowd = new ArrayList<>();
    IntStream.range(0, 12)
        .forEach(user -> crowd.addAll(worker.job("ann" + user, pool("many", many), 2000, millis)));
    List<SimulatedTask> bob = worker.job("bob", pool("few", few), 20_000, millis);
    worker.pass(120_000);
    assertThat((double) computed(bob) * many / computed(crowd) / few).isCloseTo(1, within(0.1));
  }

  @Test
  void priorityOrdersAUsersJobsAndTakesNothingFromOthers() {
    SimulatedWorker worker = new SimulatedWorker(1);
    List<SimulatedTask> low = worker.job("ann", urgency(JobPriority.LOW), 200, 700);
    List<SimulatedTask> normal = worker.job("ann", 200, 700);
    List<SimulatedTask> high = worker.job("ann", urgency(JobPriority.HIGH), 40, 700);
    List<SimulatedTask> bob = worker.job("bob", 200, 700);
    worker.pass(50_000);
    assertThat(computed(high)).isGreaterThan(8 * (computed(normal) + computed(low)));
    worker.pass(70_000);
    assertThat(computed(normal)).isGreaterThan(8 * computed(low));
    assertThat(computed(low)).isPositive();
    assertThat(computed(bob)).isBetween(56_000L, 64_000L);
  }

  @Test
  void aJobThatMightMissItsDeadlineGoesFirstUntilThen() {
    SimulatedWorker worker = new SimulatedWorker(1);
    IntStream.range(0, 9).forEach(user -> worker.job("ann" + user, 200, 700));
    worker.pass(30_000);
    List<SimulatedTask> bob = worker.job("bob", urgency(JobPriority.NORMAL, 60_000), 200, 700);
    worker.pass(30_000);
    long inTime = computed(bob);
    assertThat(inTime).isBetween(24_000L, 29_700L);
    worker.pass(30_000);
    assertThat(computed(bob) - inTime).isLessThan(5000);
  }

  @Test
  void oneUsersLargeJobsEndOneAfterAnother() {
    SimulatedWorker worker = new SimulatedWorker(1);
    List<SimulatedTask> lasts =
        IntStream.range(0, 6).mapToObj(_ -> worker.job("ann", 60, 1000).getLast()).toList();
    worker.pass(361_000);
    assertThat(lasts.stream().map(task -> task.endedAt).toList()).doesNotContain(-1L).isSorted();
    assertThat(lasts.getFirst().endedAt).isLessThan(180_000);
  }

  @Test
  void aLargeJobDoesNotStarveBehindEndlesslyManySmallOnes() {
    SimulatedWorker worker = new SimulatedWorker(1);
    SimulatedTask large = worker.task("ann", 3000);
    for (int job = 0; job < 500 && large.endedAt < 0; job++) {
      var _ = worker.task("ann", 50);
      worker.pass(40);
    }
    assertThat(large.endedAt).isPositive();
  }

  /** Each of twelve clients sends its next job when its last has ended. */
  @ParameterizedTest
  @ValueSource(strings = {"ann", "user%d"})
  void noJobStarvesBehindAStreamOfJobsOfSomeSeconds(String sender) {
    SimulatedWorker worker = new SimulatedWorker(1);
    List<SimulatedTask> large = worker.job("ann", 200, 1000);
    worker.pass(5000);
    SimulatedTask[] latest = new SimulatedTask[12];
    long[] sentAt = new long[latest.length];
    while (worker.now < 300_000) {
      for (int client = 0; client < latest.length; client++) {
        if (latest[client] == null || latest[client].endedAt >= 0) {
          latest[client] = worker.task(sender.formatted(client), 2000);
          sentAt[client] = worker.now;
        }
        assertThat(worker.now - sentAt[client]).isLessThan(120_000);
      }
      worker.pass(10);
    }
    assertThat(computed(large)).isGreaterThan(15_000);
  }

  @Test
  void theSystemYieldsToUsersAndStillGetsOn() {
    SimulatedWorker worker = new SimulatedWorker(1);
    SimulatedTask system = worker.task(BuiltInUsers.SYSTEM, ENDLESS);
    SimulatedTask user = worker.task("ann", ENDLESS);
    worker.pass(60_000);
    assertThat((double) system.computed / user.computed).isBetween(0.02, 0.1);
  }

  @Test
  void aTaskThatHangsCostsNoCoreAndLosesItsPlace() {
    SimulatedWorker worker = new SimulatedWorker(1);
    IntStream.range(0, 10).forEach(_ -> worker.task("ann", ENDLESS).hangs = true);
    assertThat(worker.timeOf(worker.task("ann", 100))).isLessThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherUsersJobPassesDozensThatHaveJustComeAndNeverEnd(boolean hang) {
    SimulatedWorker worker = new SimulatedWorker(1);
    for (int job = 0; job < 44; job++) {
      worker.job("ann", job < 12 ? 3 : 2, ENDLESS).forEach(task -> task.hangs = hang);
    }
    assertThat(worker.timeOf(worker.task("bob", 1))).isLessThan(30_000);
  }

  @Test
  void fewerTasksStartWhileMemoryIsShort() {
    SimulatedWorker worker = new SimulatedWorker(1);
    worker.memoryIsShort = true;
    IntStream.range(0, 6).forEach(user -> worker.task("ann" + user, ENDLESS));
    worker.pass(30_000);
    assertThat(worker.timeOf(worker.task("bob", 100))).isLessThan(1500);
    assertThat(worker.mostStarted).isLessThanOrEqualTo(3);
  }

  @Test
  void cancelledTasksEndWithoutWaitingForTheirTurn() {
    SimulatedWorker worker = new SimulatedWorker(1);
    List<SimulatedTask> tasks =
        IntStream.range(0, 12).mapToObj(user -> worker.task("ann" + user, ENDLESS)).toList();
    worker.pass(3000);
    tasks.stream().skip(1).forEach(task -> task.cancellation.cancel());
    worker.pass(30);
    assertThat(tasks.stream().skip(1)).allMatch(task -> task.endedAt > 0);
  }

  /** Sizes are heavy-tailed, and more jobs are under way than there are places. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void evictionsWasteLittleUnderOverload(int cores) {
    SimulatedWorker worker = new SimulatedWorker(cores);
    Random random = new Random(cores);
    List<List<SimulatedTask>> running = new ArrayList<>();
    while (worker.now < 600_000) {
      running.removeIf(job -> job.stream().allMatch(task -> task.endedAt >= 0));
      while (running.size() < 16) {
        long millis = (long) (20 * Math.pow(1000, random.nextDouble()));
        running.add(worker.job("user" + random.nextInt(30), cores, millis));
      }
      worker.pass(10);
    }
    assertThat(worker.wasted).isLessThan(worker.now * cores / 20);
  }

  @ParameterizedTest
  @CsvSource({"4, 5000", "5, 5000", "5, 600000", "8, 60000", "20, 60000"})
  void aFirstStageOfSomeSecondsGetsItsShareBesideEndlessJobs(int endless, int headStartMillis) {
    for (long millis : List.of(500, 1500, 3000)) {
      SimulatedWorker worker = new SimulatedWorker(1);
      IntStream.range(0, endless).forEach(user -> worker.task("ann" + user, ENDLESS));
      worker.pass(headStartMillis);
      assertThat(worker.timeOf(worker.task("bob", millis))).isLessThan(millis * (endless + 1));
    }
  }
}
