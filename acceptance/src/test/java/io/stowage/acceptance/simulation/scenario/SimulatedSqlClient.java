package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.acceptance.simulation.shim.ClockShims;
import io.stowage.catalog.job.JobCrashHistory;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.node.CoordinatorNode;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.Value;
import io.stowage.optimizer.PlannerMode;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Sends statements through any coordinator. Its calls block. */
final class SimulatedSqlClient {
  static final int BATCH_PARTS = 3;

  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(50);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);
  private static final Duration LONGEST_THOUGHT = Duration.ofSeconds(2);
  private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(20);

  /**
   * The errors that faults and races may cause at any time. Almost any other error fails the run.
   */
  private static final Set<SqlState> EXPECTED_ERRORS =
      EnumSet.of(
          SqlState.IO_ERROR,
          SqlState.DISK_FULL,
          SqlState.DATA_CORRUPTED,
          SqlState.SERIALIZATION_FAILURE,
          SqlState.QUERY_CANCELED);

  private static final String ROWS_NOT_KEPT = "under the same key, and its rows were not kept";

  /** The workload splits only first partitions, and every other layout has room in those. */
  private static final String UNSPLITTABLE = "cannot be split: a replicated table";

  /**
   * How long a job must wait for the workers that hold a file before it may report the file as
   * unreadable.
   */
  private static final Duration WAIT_FOR_HOLDERS = Duration.ofSeconds(15);

  private final SimulationEventLoop simulation;
  private final SimulatedCluster cluster;
  private final String user;
  private final List<PlannerMode> planners;
  private int keys;

  /** A client that runs each statement with one of these planners. */
  SimulatedSqlClient(
      SimulationEventLoop simulation,
      SimulatedCluster cluster,
      String user,
      PlannerMode... planners) {
    this.planners = List.of(planners);
    this.simulation = simulation;
    this.cluster = cluster;
    this.user = user;
  }

  /**
   * Sends a write under one job key until its outcome is known, and returns whether it succeeded.
   * Sometimes it sends the write to a second coordinator without waiting for the first, or sends it
   * again after it has the outcome, and must then get the same row counts and rows.
   *
   * <p>A statement with a parameter is sent as a declared batch under autocommit: once for each
   * number up to {@link #BATCH_PARTS}.
   */
  boolean write(String sql) throws InterruptedException {
    return write(sql, Set.of());
  }

  /** As above, for a statement that may also fail with one of these errors. */
  boolean write(String sql, Set<SqlState> allowed) throws InterruptedException {
    return sendKeyed(sql, allowed, () -> false);
  }

  /** As a write, but a repeat may find its rows gone once its table may have been erased. */
  void queryUnderKey(String sql, BooleanSupplier mayBeErased) throws InterruptedException {
    var _ = sendKeyed(sql, Set.of(), mayBeErased);
  }

  private boolean sendKeyed(String sql, Set<SqlState> states, BooleanSupplier mayBeErased)
      throws InterruptedException {
    Predicate<SimulatedClientAnswer.Failed> isErased =
        failed -> failed.message().contains(ROWS_NOT_KEPT) && mayBeErased.getAsBoolean();
    Predicate<SimulatedClientAnswer.Failed> allowed = isErased.or(hasState(states));
    Optional<String> key = Optional.of(user + "-" + keys++);
    long since = simulation.nanos();
    SimulatedClientAnswer outcome = sendUntilDecided(key, sql, since, allowed);
    if (simulation.chance(0.2)) {
      SimulatedClientAnswer again = sendUntilDecided(key, sql, since, allowed);
      simulation.check(
          outcome instanceof SimulatedClientAnswer.Done
              ? again.equals(outcome)
                  || (again instanceof SimulatedClientAnswer.Failed failed && isErased.test(failed))
              : again.getClass().equals(outcome.getClass()),
          "a key had two outcomes",
          List.of(key, outcome, again));
    }
    return outcome instanceof SimulatedClientAnswer.Done;
  }

  private static Predicate<SimulatedClientAnswer.Failed> hasState(Set<SqlState> states) {
    return failed -> states.contains(failed.state());
  }

  /** Sends a write under new keys until it succeeds. */
  void insist(String sql) throws InterruptedException {
    while (!write(sql)) {
      pause();
    }
  }

  /** Sends a statement once, without a key. */
  SimulatedClientAnswer ask(String sql) throws InterruptedException {
    long since = simulation.nanos();
    return await(send(Optional.empty(), sql), since, hasState(Set.of()));
  }

  /**
   * Runs a statement in a transaction, and leaves that and any cursor open until the time has come.
   * It then reads the rows, and rolls back.
   */
  SimulatedClientAnswer keepOpen(String sql, BooleanSupplier hasTimeCome) {
    long since = simulation.nanos();
    return await(
        send(Optional.empty(), sql, coordinator -> keepOpen(coordinator, sql, hasTimeCome)),
        since,
        hasState(Set.of()));
  }

  private SimulatedClientAnswer keepOpen(
      CoordinatorNode coordinator, String sql, BooleanSupplier hasTimeCome) {
    try (ClientSession session = coordinator.session(principal())) {
      StatementReply reply = null;
      for (SqlStatement statement : session.parse("BEGIN; " + sql)) {
        session.expect(statement, List::of);
        reply = session.execute(statement, List.of());
      }
      while (!hasTimeCome.getAsBoolean()) {
        pause();
      }
      return new SimulatedClientAnswer.Done(
          reply instanceof StatementReply.Rows(ResultRowStream rows) ? read(rows) : List.of());
    } catch (StowageException e) {
      return SimulatedClientAnswer.of(e);
    } catch (InterruptedException e) {
      throw new AssertionError("nothing interrupts a session", e);
    }
  }

  private UserIdentity principal() {
    return cluster.catalog.peek(new CatalogQuery.ReadUser(user)).orElseThrow().principal();
  }

  /** Sends a transaction whose key comes after its first statement, and so must be refused. */
  void sendKeyLate(String start) throws InterruptedException {
    long since = simulation.nanos();
    String sql = "%s SET job_key = '%s-%d'; COMMIT".formatted(start, user, keys++);
    SimulatedClientAnswer answer =
        await(
            send(Optional.empty(), sql), since, hasState(Set.of(SqlState.ACTIVE_SQL_TRANSACTION)));
    simulation.check(
        !(answer instanceof SimulatedClientAnswer.Done), "a late key was accepted", sql);
  }

  void pause() throws InterruptedException {
    ClockShims.sleep(simulation.between(SHORTEST_PAUSE, LONGEST_PAUSE));
  }

  private SimulatedClientAnswer sendUntilDecided(
      Optional<String> key, String sql, long since, Predicate<SimulatedClientAnswer.Failed> allowed)
      throws InterruptedException {
    while (true) {
      CompletableFuture<SimulatedClientAnswer> answer = send(key, sql);
      if (!simulation.faultsHaveEnded() && simulation.chance(0.15)) {
        long patience = simulation.between(SHORTEST_PAUSE, LONGEST_PATIENCE).toNanos();
        var _ =
            ClockShims.completeOnTimeout(
                answer, new SimulatedClientAnswer.Unknown(), patience, TimeUnit.NANOSECONDS);
      }
      switch (await(answer, since, allowed)) {
        case SimulatedClientAnswer.Done _, SimulatedClientAnswer.Failed _ -> {
          return answer.resultNow();
        }
        case SimulatedClientAnswer.Refused _, SimulatedClientAnswer.Unknown _ -> pause();
      }
    }
  }

  private SimulatedClientAnswer await(
      CompletableFuture<SimulatedClientAnswer> pending,
      long since,
      Predicate<SimulatedClientAnswer.Failed> allowed) {
    SimulatedClientAnswer answer = pending.join();
    simulation.note(() -> user + " is told " + answer);
    simulation.count("answer " + answer.getClass().getSimpleName().toLowerCase(Locale.ROOT));
    if (answer instanceof SimulatedClientAnswer.Failed failed) {
      simulation.check(
          allowed.test(failed)
              || isExpected(failed, Duration.ofNanos(simulation.nanos() - since))
              || hasOutlivedTooManyCoordinators(failed),
          "a job failed without an excuse",
          failed);
    }
    return answer;
  }

  /** P57 has a job fail after two crashes, a third in isolation, and a fourth a minute later. */
  private boolean hasOutlivedTooManyCoordinators(SimulatedClientAnswer.Failed failed) {
    if (!failed.message().equals(JobCrashHistory.TOO_MANY_CRASHES.message())) {
      return false;
    }
    List<List<Long>> crashes =
        cluster.jobsIn(JobState.FAILED).stream()
            .filter(job -> job.failure().equals(Optional.of(JobCrashHistory.TOO_MANY_CRASHES)))
            .map(job -> cluster.ownerCrashesOf(job.id()))
            .toList();
    return !crashes.isEmpty()
        && crashes.stream()
            .allMatch(
                at -> at.size() >= 4 && at.getLast() - at.get(2) >= TimeUnit.MINUTES.toNanos(1));
  }

  private static boolean isExpected(SimulatedClientAnswer.Failed failed, Duration waited) {
    return EXPECTED_ERRORS.contains(failed.state())
        || failed.message().contains(UNSPLITTABLE)
        || (failed.state() == SqlState.UNDEFINED_FILE && waited.compareTo(WAIT_FOR_HOLDERS) >= 0);
  }

  private CompletableFuture<SimulatedClientAnswer> send(Optional<String> key, String sql) {
    return send(key, sql, coordinator -> execute(coordinator, key, sql));
  }

  private CompletableFuture<SimulatedClientAnswer> send(
      Optional<String> key, String sql, Function<CoordinatorNode, SimulatedClientAnswer> session) {
    SimulatedCluster.CoordinatorProcess target =
        cluster.coordinator(simulation.anyOf(cluster.coordinators));
    simulation.note(
        () -> "%s sends %s to %s: %s".formatted(user, key.orElse("-"), target.node(), sql));
    CompletableFuture<SimulatedClientAnswer> answer = new CompletableFuture<>();
    Runnable stopWatching =
        target.node().watch(() -> answer.complete(new SimulatedClientAnswer.Unknown()));
    target
        .node()
        .start(
            () -> {
              answer.complete(session.apply(target.coordinator().join()));
              stopWatching.run();
            });
    return answer;
  }

  private SimulatedClientAnswer execute(
      CoordinatorNode coordinator, Optional<String> key, String sql) {
    try (ClientSession session = coordinator.session(principal())) {
      if (isBatch(sql)) {
        session.set("job_key_scope", "batch");
      }
      key.ifPresent(value -> session.set("job_key", value));
      session.set("planner", simulation.anyOf(planners).name().toLowerCase(Locale.ROOT));
      if (!simulation.faultsHaveEnded() && simulation.chance(0.1)) {
        session.set(
            "statement_timeout",
            "" + simulation.between(Duration.ofMillis(2), LONGEST_PAUSE).toMillis());
      }
      return run(session, sql, key.isPresent());
    } catch (StowageException e) {
      return SimulatedClientAnswer.of(e);
    } catch (InterruptedException e) {
      throw new AssertionError("nothing interrupts a session", e);
    }
  }

  private static boolean isBatch(String sql) {
    return sql.contains("$1");
  }

  private SimulatedClientAnswer run(ClientSession session, String sql, boolean isKeyed)
      throws InterruptedException {
    try {
      List<SqlStatement> statements = session.parse(sql);
      boolean isBatch = isBatch(sql);
      if (isBatch) {
        statements = Collections.nCopies(BATCH_PARTS, statements.getFirst());
      }
      List<List<Long>> answers = new ArrayList<>();
      for (int i = 0; i < statements.size(); i++) {
        if (i > 0) {
          // A transaction lasts long enough for faults to fall between its statements.
          ClockShims.sleep(simulation.between(Duration.ofMillis(1), LONGEST_THOUGHT));
        }
        SqlStatement statement = statements.get(i);
        session.expect(statement, List::of);
        ParameterValue part = new ParameterValue.Untyped(Optional.of(Integer.toString(i + 1)));
        StatementReply reply = session.execute(statement, isBatch ? List.of(part) : List.of());
        if (reply instanceof StatementReply.Rows(ResultRowStream rows)) {
          answers.addAll(read(rows));
        } else if (isKeyed && reply instanceof StatementReply.Done(CommandTag tag)) {
          tag.rows().ifPresent(count -> answers.add(List.of(count)));
        }
        session.endMessage();
      }
      return new SimulatedClientAnswer.Done(answers);
    } catch (StowageException e) {
      // As in the gateway, no error reaches a client before its key has been settled.
      throw session.settle(e);
    }
  }

  private static List<List<Long>> read(ResultRowStream stream) {
    try (stream) {
      return Stream.generate(stream::next)
          .takeWhile(Optional::isPresent)
          .flatMap(page -> RowPageCodec.decode(stream.fields(), page.orElseThrow()).stream())
          .map(row -> row.stream().map(value -> ((Value.Whole) value).value()).toList())
          .toList();
    }
  }
}
