package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.SessionQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The system's own changes of layout, beside users who write to the same table. */
class BackgroundRewriteTest extends InMemoryClusterTestBase {
  private static final String REGROUP = "ALTER TABLE t REGROUP SLICES 1";

  private final AtomicInteger conflicts = new AtomicInteger();

  /** The observer sees each request of the first coordinator before the catalog does. */
  private void observe(Consumer<CatalogRequest<?>> observer) {
    cluster.first().interceptor =
        (request, call) -> {
          observer.accept(request instanceof SessionQuery<?> scoped ? scoped.query() : request);
          Object reply = call.get();
          conflicts.addAndGet(reply instanceof CommitReply.Conflict ? 1 : 0);
          return reply;
        };
  }

  @ParameterizedTest
  @CsvSource({
    "HASH (k), REGROUP SLICES 1",
    "RANGE (k) BOUNDS (100), SPLIT LARGE PARTITIONS TARGET 300 ROWS"
  })
  void itCatchesUpWithRowsThatAreAddedMeanwhile(String layout, String action) {
    makeT("PARTITIONED BY %s SORTED BY (k)".formatted(layout));
    long version = cluster.manifest("t").table().layoutVersion();
    SessionTestClient other = elsewhere();
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof JobCatalogCommand.Submit) {
            other.run("INSERT INTO t VALUES (0, 0), (1001, 0)");
            observe(_ -> {});
          }
          return reply;
        };

    cluster.first().runAsSystem("ALTER TABLE t " + action);

    assertThat(conflicts).hasValue(0);
    assertThat(cluster.manifest("t").table().layoutVersion()).isGreaterThan(version);
    assertThat(client.run("SELECT count(*), sum(k) FROM t")).isEqualTo("1002|501501");
  }

  @Test
  void largeAdditionsAreRewrittenBeforeAnybodyWaits() {
    client.run("CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT 0 AS k, 'x' AS v");
    SessionTestClient other = elsewhere();
    AtomicInteger reads = new AtomicInteger();
    observe(
        request -> {
          if (request instanceof CatalogQuery.ReadFirstManifestPage
              && reads.getAndIncrement() < 2) {
            other.run(
                "INSERT INTO t SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(1, %d) g(i)"
                    .formatted(reads.get() == 1 ? 200_000 : 5));
          }
          if (request instanceof JobCatalogCommand.HoldWriters) {
            assertThat(reads).hasValue(2);
          }
        });

    cluster.first().runAsSystem(REGROUP);

    assertThat(conflicts).hasValue(0);
    assertThat(client.run("SELECT count(v) FROM t")).isEqualTo("200006");
  }

  @Test
  void deletionsMakeItStartAgainUntilItHasThemWait() {
    makeT("PARTITIONED BY HASH (k)");
    SessionTestClient other = elsewhere();
    AtomicBoolean held = new AtomicBoolean();
    observe(
        request -> {
          held.compareAndSet(false, request instanceof JobCatalogCommand.HoldWriters);
          if (request instanceof CatalogQuery.ReadFirstManifestPage && !held.get()) {
            other.run("DELETE FROM t WHERE k = " + (1 + conflicts.get()));
          }
        });

    cluster.first().runAsSystem(REGROUP);

    assertThat(conflicts).hasValue(2);
    assertThat(client.run("SELECT count(*), min(k) FROM t")).isEqualTo("998|3");
  }

  @ParameterizedTest
  @CsvSource({
    "HASH (k), REGROUP SLICES 1",
    "RANGE (k) BOUNDS (100), SPLIT LARGE PARTITIONS TARGET 300 ROWS"
  })
  void itGetsItsTurnBetweenTransactionsThatAlwaysOverlap(String layout, String action) {
    makeT("PARTITIONED BY " + layout);
    InMemoryTestCluster.TestCoordinator second =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    List<SessionTestClient> loaders = Arrays.asList(second.connect("ann"), second.connect("ann"));
    String append = "BEGIN; INSERT INTO t VALUES (0, 0)";
    loaders.getFirst().run(append);
    // The older transaction ends only once the newer one has written, or has been made to wait.
    second.interceptor =
        (_, call) -> {
          Object reply = call.get();
          if (reply instanceof SubmitReply.Recorded recorded
              && recorded.beginReply().filter(BeginReply.Deferred.class::isInstance).isPresent()) {
            loaders.getFirst().run("COMMIT");
          }
          return reply;
        };

    var regroup =
        CompletableFuture.runAsync(
            () -> cluster.first().runAsSystem("ALTER TABLE t " + action),
            Thread::startVirtualThread);
    int added = 1;
    for (; !regroup.isDone(); added++) {
      loaders.getLast().run(append);
      loaders.getFirst().run("COMMIT");
      Collections.reverse(loaders);
    }
    regroup.join();

    assertThat(loaders.getFirst().run("COMMIT; SELECT count(*) FROM t"))
        .isEqualTo("" + (1000 + added));
    var changed = cluster.manifest("t").table().layout();
    if (action.startsWith("SPLIT")) {
      assertThat(changed.partitioning().partitions()).isGreaterThan(2);
    } else {
      assertThat(changed.slices().orElseThrow().partitions()).isOne();
    }
  }

  @Test
  void aCommitWaitsForTheLastRound() {
    makeT("PARTITIONED BY HASH (k)");
    InMemoryTestCluster.TestCoordinator second =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    CompletableFuture<Object> firstReply = new CompletableFuture<>();
    second.interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof JobCatalogCommand.Commit) {
            firstReply.complete(reply);
          }
          return reply;
        };
    List<CompletableFuture<String>> insert = new ArrayList<>();
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> {
              // The hold must not lapse on a slow machine.
              cluster.advanceClock(Duration.ofMinutes(-10));
              insert.add(second.connect("ann").start("INSERT INTO t VALUES (0, 0)"));
              firstReply.join();
              InMemoryTestCluster.eventually(() -> second.jobs.queue().runningJobs() == 0);
            });

    cluster.first().runAsSystem(REGROUP);
    insert.getFirst().join();

    assertThat(firstReply.join()).isInstanceOf(CommitReply.Deferred.class);
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("1001");
  }

  @Test
  void transactionsThatMakeItStartAgainComeToWaitWithoutAPlace() {
    makeT("PARTITIONED BY HASH (k)");
    InMemoryTestCluster.TestCoordinator second =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    CompletableFuture<String> deferred = new CompletableFuture<>();
    second.interceptor =
        (_, call) -> {
          Object reply = call.get();
          if (reply instanceof SubmitReply.Recorded recorded
              && recorded.beginReply().filter(BeginReply.Deferred.class::isInstance).isPresent()) {
            deferred.complete("");
          }
          return reply;
        };
    List<CompletableFuture<String>> writes = new ArrayList<>();
    observe(
        request -> {
          if (request instanceof CatalogQuery.ReadFirstManifestPage
              && !deferred.isDone()
              && writes.size() < 6) {
            writes.add(
                second
                    .connect("ann")
                    .start(
                        "BEGIN; DELETE FROM t WHERE k = %d; COMMIT".formatted(1 + writes.size())));
            CompletableFuture.anyOf(writes.getLast(), deferred).join();
            InMemoryTestCluster.eventually(() -> second.jobs.queue().runningJobs() == 0);
          }
        });

    cluster.first().runAsSystem(REGROUP);

    writes.forEach(CompletableFuture::join);
    assertThat(conflicts).hasValue(2);
    assertThat(client.run("SELECT count(*), min(k) FROM t")).isEqualTo("997|4");
  }
}
