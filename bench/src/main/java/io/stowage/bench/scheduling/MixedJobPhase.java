package io.stowage.bench.scheduling;

import io.stowage.bench.reference.JdbcResultRows;
import io.stowage.bench.systems.SimulatedUsers;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Some seconds in which jobs of three sizes run: of each hundred, nine are ten times the usual size
 * and one is a hundred times. What has not ended by then is cancelled, and counts for nothing.
 */
final class MixedJobPhase {
  /** The mean size of a job, in those of the smallest. */
  static final double MEAN_SIZE = 2.8;

  /** Those of a timeout, of a full queue and of too many sessions. */
  private static final Set<String> EXPECTED_ERRORS = Set.of("57014", "53000", "53300");

  record Job(int user, int size, double seconds) {}

  private final SimulatedUsers users;
  private final IntFunction<CheckedQuery> queryOfSize;
  private final Queue<Supplier<Optional<String>>> checks;
  private final Instant end;
  private final Queue<Job> done = new ConcurrentLinkedQueue<>();

  MixedJobPhase(
      SimulatedUsers users,
      IntFunction<CheckedQuery> queryOfSize,
      Queue<Supplier<Optional<String>>> checks,
      Duration length) {
    this.users = users;
    this.queryOfSize = queryOfSize;
    this.checks = checks;
    this.end = Instant.now().plus(length);
  }

  static int sizeOf(int number) {
    return number % 100 == 50 ? 100 : number % 10 == 0 ? 10 : 1;
  }

  Duration left() {
    return Duration.between(Instant.now(), end);
  }

  List<Job> done() {
    return List.copyOf(done);
  }

  /** Each client sends its next job when its last has ended. */
  void closedLoop(int clients, IntConsumer jobOfClient) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, clients)
          .forEach(
              client ->
                  threads.execute(
                      () -> {
                        while (left().isPositive()) {
                          jobOfClient.accept(client);
                        }
                      }));
    }
  }

  /** Jobs arrive at random times, whether or not the earlier ones have ended. */
  void openLoop(double perSecond, Random random, IntConsumer jobOfNumber)
      throws InterruptedException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      long due = System.nanoTime();
      for (int job = 0; left().isPositive(); job++) {
        int number = job;
        threads.execute(() -> jobOfNumber.accept(number));
        due += (long) (1e9 * random.nextExponential() / perSecond);
        Thread.sleep(Duration.ofNanos(due - System.nanoTime()));
      }
    }
  }

  /** Empty if the job did not succeed within the phase. */
  Optional<Job> run(int user, int size, Optional<Duration> allowed) {
    CheckedQuery query = queryOfSize.apply(size);
    Instant start = Instant.now();
    String settings =
        "SET statement_timeout = %d; SET deadline = '%s'"
            .formatted(
                Math.max(1, left().toMillis()),
                allowed.map(start::plus).map(Instant::toString).orElse(""));
    try {
      JdbcResultRows rows = users.session(user).queryAfter(settings, query.sql());
      checks.add(() -> query.problem(rows));
    } catch (SQLException e) {
      if (!EXPECTED_ERRORS.contains(e.getSQLState())) {
        checks.add(() -> Optional.of("FAILED: %s, for %s".formatted(e.getMessage(), query.sql())));
      }
      return Optional.empty();
    }
    Optional<Job> job =
        Optional.of(new Job(user, size, Duration.between(start, Instant.now()).toNanos() / 1e9))
            .filter(_ -> left().isPositive());
    job.ifPresent(done::add);
    return job;
  }
}
