package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.maintenance.SecondLayoutJobGenerator;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.limit.PlanningClock;
import io.stowage.model.limit.PlanningMemory;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.Optimizer;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.search.KeptSearchChoices;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one client can make a coordinator hold or compute. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostileClientTest extends InMemoryClusterTestBase {
  private static final String SLOW_LIMIT =
      "SELECT 1 LIMIT CASE WHEN repeat('a', 3000000) ~ '^((a{997})*|(a{991})*|(a?){400}(a*){400})b' THEN 1 END";

  private final List<StatementReply> closedResults = new ArrayList<>();

  @Test
  void namesAreLimited() {
    String name = "y".repeat(1024);
    assertThat(client.run("CREATE TABLE t (%s int)".formatted(name))).isEqualTo("CREATE TABLE");
    assertThat(client.error("CREATE TABLE u (x%s int)".formatted(name))).startsWith("54000");
    assertThat(client.error("BEGIN; SAVEPOINT \"x%s\"".formatted(name))).startsWith("54000");
  }

  @Test
  void soAreThoseThatATableWouldGetFromAFile(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("day.csv"), "y".repeat(1025) + "\n7\n");
    SessionTestClient admin = cluster.first().connect(BuiltInUsers.ADMIN);
    admin.run("CREATE LOCATION days '%s'".formatted(folder.toRealPath()));
    String query = "SELECT * FROM read_csv('%s/day.csv')".formatted(folder.toRealPath());

    assertThat(admin.error("CREATE TABLE t AS " + query)).startsWith("54000");
    assertThat(admin.run(query)).isEqualTo("7");
    assertThat(admin.run("CREATE TABLE t AS " + query + " f(k); TABLE t")).isEqualTo("7");
  }

  @Test
  void anObjectThatHasALongerNameAlreadyCanBeCalledByIt() {
    String name = "y".repeat(5000);
    // An earlier release did not check the names in a text.
    for (SqlStatement old :
        StatementParser.parse(
            "CREATE SCHEMA s%s; CREATE TABLE s%1$s.t%1$s (c%1$s int); CREATE VIEW v AS SELECT c%1$s AS k FROM s%1$s.t%1$s a%1$s"
                .formatted(name))) {
      var _ = client.session().execute(old, List.of());
    }

    client.run("INSERT INTO s%s.t%1$s (c%1$s) VALUES (7)".formatted(name));
    assertThat(client.run("SELECT k FROM v")).isEqualTo("7");
    assertThat(client.error("ALTER TABLE s%s.t%1$s RENAME TO u%1$s".formatted(name)))
        .startsWith("54000");
    client.run("ALTER TABLE s%s.t%1$s RENAME c%1$s TO c".formatted(name));
    assertThat(client.run("SELECT c FROM s%s.t%1$s".formatted(name))).isEqualTo("7");
    assertThat(client.run("DROP SCHEMA s%s CASCADE".formatted(name))).isEqualTo("DROP SCHEMA");
  }

  @Test
  void onlyALongResultKeepsTheMetadataOfALargeTable() {
    client.run(
        "CREATE TABLE t (k int, u text DEFAULT '%s'); INSERT INTO t VALUES (1, '')"
            .formatted("x".repeat(200_000)));
    for (int count : new int[] {10, 5000}) {
      String sql = "SELECT k, repeat('y', 1000) FROM t, generate_series(1, %d)".formatted(count);
      var reply =
          (StatementReply.Rows) client.session().execute(StatementParser.parseOne(sql), List.of());
      try (var rows = reply.rows()) {
        assertThat(rows.inputBytes() > 0).isEqualTo(count > 10);
        int read = 0;
        for (var page = rows.next(); page.isPresent(); page = rows.next()) {
          read += page.get().rows();
        }
        assertThat(read).isEqualTo(count);
      }
    }
  }

  @Test
  void aTimeoutEndsBindingOutsideAJob() {
    client.run("SET statement_timeout = '200ms'");
    SqlStatement select = client.session().parse(SLOW_LIMIT).getFirst();
    assertThatThrownBy(() -> client.session().describe(select, List.of()))
        .hasMessageContaining("statement_timeout");
    assertThat(client.error("CREATE VIEW v AS " + SLOW_LIMIT)).startsWith("57014");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aFewUsersCannotTakeAllPlacesForLookups(int users) throws InterruptedException {
    CompletableFuture<Boolean> finish = new CompletableFuture<>();
    for (int i = 0; i < 20; i++) {
      JobSettings hostile = JobSettings.defaultsFor(new UserIdentity("mal" + i % users, 1));
      Thread lookup =
          Thread.startVirtualThread(
              () -> {
                var _ =
                    cluster
                        .first()
                        .jobs
                        .withListing(hostile, new StatementCancellation(), _ -> finish.join());
              });

      while (lookup.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
    }
    try {
      assertThat(client.run("SELECT count(*) >= 0 FROM pg_class")).isEqualTo("t");
      assertThat(cluster.first().connect("ann").run("SELECT count(*) > 0 FROM system.users"))
          .isEqualTo("t");
    } finally {
      finish.complete(true);
    }
  }

  @Test
  void aSessionKeepsNeitherTheTextNorTheRowsOfAStatementThatHasEnded() throws InterruptedException {
    // The history keeps the start of a text, so these are longer than that.
    String comment = "/* " + "x".repeat(10_000) + " */";
    awaitCollection(textOf("DROP TABLE %s IF EXISTS nothing".formatted(comment)));
    awaitCollection(textOf("SELECT %s 2 + 2".formatted(comment)));
    assertThat(closedResults).hasSize(1);
  }

  @Test
  void theViewsOfAStatementAreLimitedAndCharged() {
    client.run(
        "CREATE VIEW v AS SELECT 1 AS k WHERE current_user = '%s'".formatted("x".repeat(900_000)));
    AtomicLong charged = new AtomicLong();
    PlanningMemory.chargedTo(bytes -> charged.accumulateAndGet(bytes, Math::max))
        .run(() -> client.run(usesOfView(10)));
    assertThat(charged).hasValueGreaterThan(9_000_000);

    assertThat(client.error(usesOfView(1500))).startsWith("54001").contains("views are too large");
  }

  @Test
  void aJobWithAKeyIsRecordedBeforeItsPlanIsLarge() {
    client.run(
        "CREATE VIEW v AS SELECT 1 AS k WHERE current_user = '%s'".formatted("x".repeat(900_000)));
    String job = "SET job_key = 'k'; CREATE TABLE t AS " + usesOfView(10);
    List<String> recordedWhenLarge = new ArrayList<>();
    AtomicLong charged = new AtomicLong();
    ScopedValue.Carrier watched =
        PlanningMemory.chargedTo(
            bytes -> {
              if (charged.getAndAccumulate(bytes, Math::max) < 10_000_000 && bytes >= 10_000_000) {
                cluster
                    .catalog()
                    .allJobs()
                    .forEach(each -> each.submission().key().ifPresent(recordedWhenLarge::add));
              }
            });
    watched.run(() -> client.run(job));
    assertThat(recordedWhenLarge).containsExactly("k");

    charged.set(0);
    client.run("DROP TABLE t");
    watched.run(() -> assertThat(client.run(job)).isEqualTo("SELECT 1"));
    assertThat(charged).hasValueLessThan(5_000_000);
  }

  @Test
  void planningHurriesAfterHalfItsTimeAndIsRefusedAtTheEnd() {
    client.run("CREATE TABLE w (a int, b int, c int)");
    String join =
        "SELECT count(*) FROM w "
            + IntStream.range(0, 8)
                .mapToObj(i -> "NATURAL JOIN w w" + i)
                .collect(Collectors.joining(" "));
    StatementBinder binder =
        new StatementBinder(
            cluster.catalog().tables(List.of("w")),
            ClusterShape.even(4, 1, 1 << 30),
            Instant.EPOCH);
    LogicalQuery query = binder.bind((SqlStatement.Planned) StatementParser.parseOne(join));
    Optimizer optimizer =
        new Optimizer(
            binder.tables(), binder.cluster(), OptimizerSettings.DEFAULT, new KeptSearchChoices(0));
    LongFunction<CheckedPlan> planAfter =
        seconds -> {
          AtomicLong now = new AtomicLong();
          return new PlanningClock(now::get, Duration.ofSeconds(3))
              .apply(
                  () ->
                      PlanningClock.timed(
                          () -> {
                            var _ =
                                PlanningClock.untimed(
                                    () -> now.addAndGet(Duration.ofHours(1).toNanos()));
                            now.addAndGet(Duration.ofSeconds(seconds).toNanos());
                            return optimizer.plan(query);
                          }));
        };

    assertThat(planAfter.apply(1)).isEqualTo(optimizer.plan(query));
    assertThat(planAfter.apply(2).alternativesTried())
        .isLessThan(optimizer.plan(query).alternativesTried() / 2);
    assertThatThrownBy(() -> planAfter.apply(4)).hasMessageContaining("too large to plan in 3 s");
  }

  @Test
  void aJobThatIsTakenOverIsPlannedWithAClock() {
    var hurried =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED, Duration.ofNanos(-1));
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> {
              cluster.declareDead(cluster.first());
              hurried.tick();
            });
    assertThat(client.error("CREATE TABLE t AS SELECT k FROM generate_series(1, 9) g (k)"))
        .contains("too large to plan");
  }

  @Test
  void layoutsAreChosenAndListedWhenTheirTablesDoNotFitOneAnswer() {
    for (int i = 0; i < 5; i++) {
      client.run(
          "CREATE TABLE t%d (k int); ALTER TABLE t%1$d ADD LAYOUT l PARTITIONED BY HASH (k)"
              .formatted(i));
    }
    var first = cluster.first();
    first.interceptor =
        (request, call) -> {
          if (request instanceof CatalogQuery.ReadTables read && read.needs().size() > 2) {
            throw new StowageException(SqlState.PROGRAM_LIMIT_EXCEEDED, "too large to send");
          }
          return call.get();
        };
    assertThat(new SecondLayoutJobGenerator(first, first.view, first.jobs.workload(), 30).plan())
        .isEmpty();
    assertThat(client.run("SELECT count(*) FROM system.layouts")).isEqualTo("5");
  }

  @Test
  void sharedSubplansAreExplainedOnceEach() {
    client.run("CREATE TABLE q0 (k int, v int)");
    String chain =
        IntStream.range(0, 40)
            .mapToObj(
                i -> "q%d AS (SELECT a.* FROM q%d a JOIN q%2$d b USING (k))".formatted(i + 1, i))
            .collect(Collectors.joining(", "));
    assertThat(client.run("SET broadcast = off; EXPLAIN WITH " + chain + " SELECT * FROM q40"))
        .contains("Join");
  }

  private static String usesOfView(int uses) {
    return "SELECT count(*) FROM (%s) x"
        .formatted(String.join(" UNION ALL ", Collections.nCopies(uses, "SELECT k FROM v")));
  }

  /** Runs a statement, closes any result without reading it, and returns the statement's text. */
  private WeakReference<String> textOf(String sql) {
    SqlStatement statement = client.session().parse(sql).getFirst();
    if (client.session().execute(statement, List.of()) instanceof StatementReply.Rows rows) {
      rows.rows().close();
      closedResults.add(rows);
    }
    return new WeakReference<>(statement.text());
  }

  private static void awaitCollection(WeakReference<?> reference) throws InterruptedException {
    while (!reference.refersTo(null)) {
      System.gc();
      Thread.sleep(200);
    }
  }

  @Test
  void anOpenResultIsChargedForThePlanOfItsView() {
    client.run(
        "CREATE TABLE numbers AS SELECT n, md5(n::text) AS v FROM generate_series(1, 100000) g(n)");
    client.run(
        "CREATE VIEW large AS SELECT * FROM numbers WHERE v <> '%s'"
            .formatted("x".repeat(900_000)));
    try (var rows = ((StatementReply.Rows) client.reply("TABLE large")).rows()) {
      assertThat(rows.inputBytes()).isGreaterThan(900_000);
    }
  }
}
