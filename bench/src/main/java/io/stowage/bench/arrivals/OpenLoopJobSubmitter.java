package io.stowage.bench.arrivals;

import io.stowage.bench.reference.TableChecksum;
import io.stowage.bench.runner.BenchmarkJobOutcome.Verdict;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.workload.WorkloadJob;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Submits each job at its arrival time, as one of the users. A separate query computes the checksum
 * of the output on the cluster. The output is dropped when its last reader is done.
 */
final class OpenLoopJobSubmitter {
  private final ReferenceChecksums references;
  private final List<WorkloadJob> jobs;
  private final List<StowageSystemUnderTest> users;
  private final Semaphore underway;
  private final JobOutputReferenceCounter readers;
  private final Map<String, CompletableFuture<Boolean>> published = new HashMap<>();
  private final Set<String> wrong = ConcurrentHashMap.newKeySet();
  private final Map<String, StowageSystemUnderTest> owners = new ConcurrentHashMap<>();
  private final long startNanos = System.nanoTime();
  private final Queue<JobArrivalOutcome> outcomes = new ConcurrentLinkedQueue<>();

  /** Keeps at most {@code atOnce} jobs on the cluster, however many have arrived. */
  OpenLoopJobSubmitter(
      ReferenceChecksums references,
      List<WorkloadJob> jobs,
      List<StowageSystemUnderTest> users,
      int atOnce) {
    this.references = references;
    this.jobs = jobs;
    this.users = users;
    this.underway = new Semaphore(atOnce, true);
    this.readers = new JobOutputReferenceCounter(jobs);
    jobs.forEach(job -> published.put(job.name(), new CompletableFuture<>()));
  }

  /**
   * Submits all jobs within {@code period}. Arrival times are independent of each other, so they
   * come in bursts, and some users submit far more jobs than others.
   */
  void run(Duration period) throws InterruptedException {
    Random random = new Random(references.seed());
    double[] arrivals =
        random.doubles(jobs.size()).map(share -> share * period.toSeconds()).sorted().toArray();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < arrivals.length; i++) {
        int index = i;
        StowageSystemUnderTest user =
            users.get((int) (Math.pow(random.nextDouble(), 2) * users.size()));
        Thread.sleep((long) Math.max(0, 1e3 * (arrivals[i] - now())));
        threads.execute(() -> runWhenInputsExist(index, arrivals[index], user));
      }
    }
  }

  /** The outcomes of the jobs that have ended so far. */
  List<JobArrivalOutcome> outcomes() {
    return List.copyOf(outcomes);
  }

  double now() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private void runWhenInputsExist(int index, double arrived, StowageSystemUnderTest user) {
    WorkloadJob job = jobs.get(index);
    boolean inputsExist = job.inputs().stream().allMatch(input -> publication(input).join());
    underway.acquireUninterruptibly();
    try {
      outcomes.add(
          inputsExist
              ? runAndCheck(job, references.of(index), arrived, user)
              : new JobArrivalOutcome(
                  job.name(), arrived, now(), now(), Verdict.FAILED, "an input failed"));
    } finally {
      publication(job.name()).complete(false);
      underway.release();
    }
    readers.finish(job).stream().filter(table -> !wrong.contains(table)).forEach(this::drop);
  }

  private JobArrivalOutcome runAndCheck(
      WorkloadJob job, TableChecksum expected, double arrived, StowageSystemUnderTest user) {
    double sent = now();
    try {
      user.run(job);
    } catch (SQLException e) {
      return new JobArrivalOutcome(job.name(), arrived, sent, now(), Verdict.FAILED, e.toString());
    }
    double ended = now();
    owners.put(job.name(), user);
    publication(job.name()).complete(true);
    Optional<String> problem = problem(job, expected, user);
    problem.ifPresent(_ -> wrong.add(job.name()));
    Verdict verdict = problem.isEmpty() ? Verdict.RIGHT : Verdict.WRONG;
    return new JobArrivalOutcome(job.name(), arrived, sent, ended, verdict, problem.orElse(null));
  }

  /** An answer that could not be checked counts as wrong. */
  private static Optional<String> problem(
      WorkloadJob job, TableChecksum expected, StowageSystemUnderTest user) {
    try {
      TableChecksum actual = TableChecksum.of(job.name(), expected.columns(), user::query);
      return expected.matches(actual)
          ? Optional.empty()
          : Optional.of("expected %s, but found %s".formatted(expected, actual));
    } catch (SQLException e) {
      return Optional.of("could not be checked: " + e);
    }
  }

  private void drop(String table) {
    StowageSystemUnderTest owner = owners.get(table);
    try {
      if (owner != null) {
        owner.drop(table);
      }
    } catch (SQLException e) {
      System.err.println(table + " could not be dropped: " + e);
    }
  }

  private CompletableFuture<Boolean> publication(String job) {
    return Objects.requireNonNull(published.get(job));
  }
}
