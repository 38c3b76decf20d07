package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.machine.World;
import io.stowage.acceptance.simulation.twin.TimeTwins;
import io.stowage.catalog.request.Query;
import io.stowage.coordinator.node.CoordinatorNode;
import io.stowage.coordinator.reply.Pages;
import io.stowage.coordinator.reply.Reply;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.coordinator.session.Session;
import io.stowage.model.access.Principal;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.Value;
import io.stowage.optimizer.Planner;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Sends statements through any coordinator. Its calls block. */
final class Client {
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(50);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);
  private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(20);

  /**
   * The errors that faults and races may cause at any time. Almost any other error fails the run.
   */
  private static final Set<SqlState> EXCUSES =
      EnumSet.of(
          SqlState.IO_ERROR,
          SqlState.DISK_FULL,
          SqlState.DATA_CORRUPTED,
          SqlState.SERIALIZATION_FAILURE,
          SqlState.QUERY_CANCELED);

  /** The workload splits only first partitions, and every other layout has room in those. */
  private static final String UNSPLITTABLE = "cannot be split: a replicated table";

  /**
   * How long a job must wait for the workers that hold a file before it may report the file as
   * unreadable.
   */
  private static final Duration WAIT_FOR_HOLDERS = Duration.ofSeconds(15);

  private final World world;
  private final Cluster cluster;
  private final String user;
  private int keys;

  Client(World world, Cluster cluster, String user) {
    this.world = world;
    this.cluster = cluster;
    this.user = user;
  }

  /**
   * Sends a write under one job key until its outcome is known, and returns whether it succeeded.
   * Sometimes it sends the write to a second coordinator without waiting for the first, or sends it
   * again after it has the outcome.
   */
  boolean write(String sql) throws InterruptedException {
    Optional<String> key = Optional.of(user + "-" + keys++);
    long since = world.nanos();
    Answer outcome = insist(key, sql, since);
    if (world.chance(0.2)) {
      Answer again = insist(key, sql, since);
      world.check(
          again.getClass().equals(outcome.getClass()),
          "a key had two outcomes",
          List.of(key, outcome, again));
    }
    return outcome instanceof Answer.Done;
  }

  /** Sends a statement once, without a key. */
  Answer ask(String sql) throws InterruptedException {
    long since = world.nanos();
    return await(send(Optional.empty(), sql), since);
  }

  void pause() throws InterruptedException {
    TimeTwins.sleep(world.between(SHORTEST_PAUSE, LONGEST_PAUSE));
  }

  private Answer insist(Optional<String> key, String sql, long since) throws InterruptedException {
    while (true) {
      CompletableFuture<Answer> answer = send(key, sql);
      if (!world.isCalm() && world.chance(0.15)) {
        long patience = world.between(SHORTEST_PAUSE, LONGEST_PATIENCE).toNanos();
        var _ =
            TimeTwins.completeOnTimeout(
                answer, new Answer.Unknown(), patience, TimeUnit.NANOSECONDS);
      }
      switch (await(answer, since)) {
        case Answer.Done _, Answer.Failed _ -> {
          return answer.resultNow();
        }
        case Answer.Refused _, Answer.Unknown _ -> pause();
      }
    }
  }

  private Answer await(CompletableFuture<Answer> pending, long since) {
    Answer answer = pending.join();
    world.note(() -> user + " is told " + answer);
    world.count("answer " + answer.getClass().getSimpleName().toLowerCase(Locale.ROOT));
    if (answer instanceof Answer.Failed failed) {
      world.check(
          isExcused(failed, Duration.ofNanos(world.nanos() - since)),
          "a job failed without an excuse",
          failed);
    }
    return answer;
  }

  private static boolean isExcused(Answer.Failed failed, Duration waited) {
    return EXCUSES.contains(failed.state())
        || failed.message().contains(UNSPLITTABLE)
        || (failed.state() == SqlState.UNDEFINED_FILE && waited.compareTo(WAIT_FOR_HOLDERS) >= 0);
  }

  private CompletableFuture<Answer> send(Optional<String> key, String sql) {
    Cluster.Door door = cluster.door(world.anyOf(cluster.coordinators));
    world.note(() -> "%s sends %s to %s: %s".formatted(user, key.orElse("-"), door.node(), sql));
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    Runnable stopWatching = door.node().watch(() -> answer.complete(new Answer.Unknown()));
    door.node()
        .start(
            () -> {
              answer.complete(execute(door.coordinator().join(), key, sql));
              stopWatching.run();
            });
    return answer;
  }

  private Answer execute(CoordinatorNode coordinator, Optional<String> key, String sql) {
    Principal principal = cluster.catalog.peek(new Query.ReadUser(user)).orElseThrow().principal();
    try (Session session = coordinator.session(principal)) {
      key.ifPresent(value -> session.set("job_key", value));
      session.set(
          "planner", world.anyOf(List.of(Planner.values())).name().toLowerCase(Locale.ROOT));
      if (!world.isCalm() && world.chance(0.1)) {
        session.set(
            "statement_timeout",
            "" + world.between(Duration.ofMillis(2), LONGEST_PAUSE).toMillis());
      }
      Reply reply = session.execute(session.parse(sql).getFirst(), List.of());
      return new Answer.Done(reply instanceof Reply.Rows(RowStream rows) ? read(rows) : List.of());
    } catch (StowageException e) {
      return Answer.of(e);
    }
  }

  private static List<List<Long>> read(RowStream stream) {
    try (stream) {
      return Stream.generate(stream::next)
          .takeWhile(Optional::isPresent)
          .flatMap(page -> Pages.decode(stream.fields(), page.orElseThrow()).stream())
          .map(row -> row.stream().map(value -> ((Value.Whole) value).value()).toList())
          .toList();
    }
  }
}
