package io.stowage.bench.arrivals;

import io.stowage.bench.arrivals.ArrivalTimetable.Arrival;
import io.stowage.bench.reference.TableChecksum;
import io.stowage.bench.runner.BenchmarkJobOutcome.Verdict;
import io.stowage.bench.systems.SimulatedUsers;
import io.stowage.bench.systems.StowageSystemUnderTest;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Submits each job at its arrival time, as its user. A separate query computes the checksum of the
 * output on the cluster. The output is dropped when its last reader is done and it has all its
 * copies, so that the cluster cannot save a copy by putting it off. A wrong output is kept.
 */
final class OpenLoopJobSubmitter {
  private final List<Arrival> timetable;
  private final SimulatedUsers users;
  private final Semaphore underway;
  private final ThirdCopyWatcher copies;
  private final Consumer<JobArrivalOutcome> verdicts;
  private final JobOutputReferenceCounter readers;
  private final Set<String> readByOthers;
  private final Map<String, CompletableFuture<Boolean>> published = new HashMap<>();
  private final Map<String, Arrival> droppable = new ConcurrentHashMap<>();
  private final AtomicInteger unfinished = new AtomicInteger();
  private final AtomicInteger neverCopied = new AtomicInteger();
  private final DoubleAccumulator lastCopy = new DoubleAccumulator(Math::max, 0);
  private final long startNanos = System.nanoTime();

  /** Keeps at most {@code atOnce} jobs on the cluster, however many have arrived. */
  OpenLoopJobSubmitter(
      List<Arrival> timetable,
      SimulatedUsers users,
      int atOnce,
      ThirdCopyWatcher copies,
      Consumer<JobArrivalOutcome> verdicts) {
    this.timetable = timetable;
    this.users = users;
    this.underway = new Semaphore(atOnce, true);
    this.copies = copies;
    this.verdicts = verdicts;
    readers = new JobOutputReferenceCounter(timetable.stream().map(Arrival::job).toList());
    readByOthers =
        timetable.stream()
            .flatMap(arrival -> arrival.job().inputs().stream())
            .collect(Collectors.toSet());
    timetable.forEach(arrival -> published.put(arrival.job().name(), new CompletableFuture<>()));
  }

  /** Returns when every job has ended, and its output has been checked, copied and dropped. */
  void run() throws InterruptedException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Arrival arrival : timetable) {
        Thread.sleep((long) Math.max(0, 1e3 * (arrival.second() - now())));
        unfinished.incrementAndGet();
        threads.execute(() -> runWhenInputsExist(arrival));
      }
    }
  }

  double now() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  /** The jobs that have arrived, and have no verdict yet. */
  int unfinishedJobs() {
    return unfinished.get();
  }

  /** When the latest output so far was seen to have all its copies. */
  double lastCopySecond() {
    return lastCopy.get();
  }

  /** The outputs whose copies took longer than the benchmark would wait. */
  int outputsNeverCopied() {
    return neverCopied.get();
  }

  private void runWhenInputsExist(Arrival arrival) {
    String name = arrival.job().name();
    boolean inputsExist =
        arrival.job().inputs().stream().allMatch(input -> publication(input).join());
    CompletableFuture<?> copied =
        publication(name)
            .thenCompose(
                exists -> exists ? watchCopies(arrival) : CompletableFuture.completedFuture(null));
    underway.acquireUninterruptibly();
    try {
      verdicts.accept(
          inputsExist
              ? runAndCheck(arrival)
              : JobArrivalOutcome.of(arrival, now(), now(), Verdict.FAILED, "an input failed"));
    } finally {
      publication(name).complete(false);
      underway.release();
      unfinished.decrementAndGet();
    }
    copied.join();
    readers.finish(arrival.job()).forEach(this::drop);
  }

  private CompletableFuture<Void> watchCopies(Arrival arrival) {
    return copies
        .copied(arrival.output())
        .thenAccept(
            inTime -> {
              lastCopy.accumulate(now());
              neverCopied.addAndGet(inTime ? 0 : 1);
            });
  }

  private JobArrivalOutcome runAndCheck(Arrival arrival) {
    double sent = now();
    double ended;
    try {
      StowageSystemUnderTest user = users.session(arrival.user());
      user.submit(arrival.set().inSchema(StowageSystemUnderTest.statement(arrival.job())));
      ended = now();
      if (readByOthers.contains(arrival.job().name())) {
        user.submit("GRANT SELECT ON %s TO PUBLIC".formatted(arrival.output()));
      }
    } catch (SQLException e) {
      return JobArrivalOutcome.of(arrival, sent, now(), Verdict.FAILED, e.toString());
    }
    publication(arrival.job().name()).complete(true);
    Optional<String> problem = problem(arrival);
    if (problem.isPresent()) {
      return JobArrivalOutcome.of(arrival, sent, ended, Verdict.WRONG, problem.get());
    }
    droppable.put(arrival.job().name(), arrival);
    return JobArrivalOutcome.of(arrival, sent, ended, Verdict.RIGHT, null);
  }

  /** An answer that could not be checked counts as wrong. */
  private Optional<String> problem(Arrival arrival) {
    TableChecksum expected = arrival.expected();
    try {
      TableChecksum actual =
          TableChecksum.of(
              arrival.output(), expected.columns(), users.session(arrival.user())::longQuery);
      return expected.matches(actual)
          ? Optional.empty()
          : Optional.of(
              "%s gave %s, but found %s".formatted(arrival.set().reference(), expected, actual));
    } catch (SQLException e) {
      return Optional.of("could not be checked: " + e);
    }
  }

  private void drop(String job) {
    Arrival arrival = droppable.remove(job);
    try {
      if (arrival != null) {
        users.session(arrival.user()).drop(arrival.output());
      }
    } catch (SQLException e) {
      System.err.println(job + " could not be dropped: " + e);
    }
  }

  private CompletableFuture<Boolean> publication(String job) {
    return Objects.requireNonNull(published.get(job));
  }
}
