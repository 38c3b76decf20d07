package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.codec.CatalogRequestCodec;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.protocol.origin.CatalogOrigin;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UserAdministrationTest extends InMemoryClusterTestBase {
  private static final String DENIED = "42501";
  private static final String SECRET = "hunter2";
  private static final String SENDERS = "SELECT DISTINCT user_name FROM system.jobs ORDER BY 1";

  private SessionTestClient admin;
  private SessionTestClient eve;

  @BeforeEach
  void meetEve() {
    InMemoryTestCluster.TestCoordinator other =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    admin = other.connect(BuiltInUsers.ADMIN);
    admin.run("CREATE USER eve WITH PASSWORD '%s'".formatted(SECRET));
    eve = other.connect("eve");
  }

  @Test
  void onlySuperusersChangeUsersBeyondTheirOwnPassword() {
    for (String sql :
        List.of(
            "CREATE USER x",
            "DROP USER ann",
            "ALTER USER ann PASSWORD 'x'",
            "ALTER USER eve SUPERUSER",
            "GRANT ALL ON system.jobs TO eve")) {
      assertThat(eve.error(sql)).as(sql).startsWith(DENIED);
    }
    assertThat(eve.run("ALTER USER eve PASSWORD NULL")).isEqualTo("ALTER ROLE");
    admin.run("ALTER USER eve SUPERUSER");
    eve.run("CREATE USER \"Zed\" PASSWORD 'x'; DROP USER bob; DROP USER IF EXISTS bob");
    assertThat(client.run("SELECT name, superuser, can_login FROM system.users ORDER BY name"))
        .isEqualTo("Zed|f|t\nadmin|t|t\nann|f|f\neve|t|f");
    assertThat(eve.run("SELECT current_user, session_user")).isEqualTo("eve|eve");
    assertThat(eve.run("SHOW password_encryption")).as("what psql asks").isEqualTo("scram-sha-256");
  }

  @Test
  void mistakesHavePostgresStates() {
    makeT("");
    Map.of(
            "CREATE USER eve", "42710",
            "CREATE USER public", "42939",
            "ALTER USER admin PASSWORD 'x'", "42939",
            "DROP USER nobody", "42704",
            "DROP USER ann", "2BP01",
            "GRANT SELECT ON t TO eve, nobody", "42704",
            "GRANT SELECT ON t, missing TO eve", "42P01",
            "GRANT CANCEL ON t TO eve", "0LP01",
            "CANCEL JOB 1", "55000",
            "BEGIN; CREATE USER x; ROLLBACK", "0A000")
        .forEach((sql, state) -> assertThat(admin.error(sql)).as(sql).startsWith(state));
    assertThat(admin.run("TABLE system.grants")).isEmpty();
  }

  @Test
  void nobodyCanBecomeTheSystemUser() {
    assertThat(admin.error("CREATE USER system PASSWORD 'x'")).startsWith("42939");
    assertThat(admin.error("ALTER USER system PASSWORD 'x'")).startsWith("42704");
    assertThat(cluster.catalog().call(new CatalogQuery.ReadUser(BuiltInUsers.SYSTEM))).isEmpty();
  }

  @Test
  void noPasswordReachesTheCatalogOrAnError() {
    List<String> told = new CopyOnWriteArrayList<>();
    cluster.first().interceptor =
        (request, call) -> {
          told.add(new String(CatalogRequestCodec.encode(request), StandardCharsets.ISO_8859_1));
          return call.get();
        };
    for (String form :
        List.of(
            "/* why */ ALTER USER ann ENCRYPTED PASSWORD $$%s$$",
            "CREATE USER x PASSWORD '%s'",
            "SET job_key = 'k'; ALTER USER ann PASSWORD '%s'",
            "CREATE USER x PASSWORD %s",
            "CREATE USER x PASSWORD \"%s\"",
            "CREATE USER x PASSWORD '%s",
            "CREATE USER x PASSWORD 'a' PASSWORD '%s'",
            "CREATE USER x IDENTIFIED BY '%s'",
            "CREATE USR x PASSWORD '%s'",
            "SELEC 1; ALTER USER ann PASSWORD '%s'",
            "CREATE TABLE u AS SELECT 1 ALTER USER ann PASSWORD '%s'",
            "EXPLAIN CREATE USER x PASSWORD '%s'")) {
      told.add(client.error(form.formatted(SECRET)));
    }
    assertThat(told).hasSizeGreaterThan(20).noneMatch(text -> text.contains(SECRET));
    assertThat(admin.run("SELECT sql_text FROM system.jobs"))
        .contains("CREATE USER eve WITH PASSWORD '********'")
        .doesNotContain(SECRET);
  }

  @Test
  void othersJobsAreSeenOnlyWithTheRight() {
    client.run("SET job_key = 'k'; SELECT 1");
    String id = client.lastJob("id");
    eve.run("SELECT 2");
    assertThat(eve.run(SENDERS)).isEqualTo("eve");
    assertThat(eve.run("SELECT id FROM system.jobs WHERE job_key = 'k'")).isEmpty();
    assertThat(eve.run("SELECT id FROM system.jobs WHERE id = " + id)).isEmpty();
    assertThat(eve.run("CREATE TABLE u AS SELECT * FROM system.jobs")).isEqualTo("SELECT 1");
    admin.run("GRANT SELECT ON system.jobs TO eve");
    assertThat(eve.run(SENDERS)).isEqualTo("admin\nann\neve");
  }

  @Test
  void aDroppedUserLeavesNothingToANamesake() {
    makeT("");
    client.run("GRANT SELECT ON t TO eve");
    eve.run("SELECT count(*) FROM t");
    admin.run("DROP USER eve");
    assertThat(eve.error("CREATE TABLE u (k INT)")).startsWith("28000");
    admin.run("CREATE USER eve");
    eve = cluster.first().connect("eve");
    assertThat(eve.run(SENDERS)).isEmpty();
    assertThat(eve.error("TABLE t")).startsWith(DENIED);
  }

  @Test
  void aJobIsCancelledThroughAnyCoordinatorByItsUserOrWithTheRight() {
    makeT("");
    for (SessionTestClient canceller : List.of(elsewhere(), eve)) {
      try (var hold = cluster.holdTasks()) {
        CompletableFuture<String> job = client.start("INSERT INTO t TABLE t");
        hold.awaitArrival();
        String cancel =
            "CANCEL JOB " + admin.run("SELECT id FROM system.jobs WHERE state = 'running'");
        assertThat(eve.error(cancel)).startsWith(DENIED);
        admin.run("GRANT CANCEL ON system.jobs TO eve");
        assertThat(canceller.run(cancel)).isEqualTo("CANCEL JOB");
        admin.run("REVOKE ALL ON system.jobs FROM eve");
        InMemoryTestCluster.eventually(
            () -> {
              cluster.first().tick();
              return job.isDone();
            });
        assertThat(SessionTestClient.errorOf(job))
            .startsWith("57014")
            .contains(canceller.session().user());
      }
    }
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("1000");
  }

  @Test
  void anAccessCommandSentAgainUnderItsKeyIsNotCarriedOutAgain() {
    makeT("");
    String grant = "SET job_key = 'g'; GRANT SELECT ON t TO eve";
    client.run(grant + "; REVOKE SELECT ON t FROM eve");
    assertThat(elsewhere().run(grant)).isEqualTo("GRANT");
    assertThat(eve.error("TABLE t")).startsWith(DENIED);
  }

  @Test
  void anotherPasswordUnderAUsedKeyIsAnErrorAndTheSameOneIsARepeat() {
    for (String verb : List.of("CREATE", "ALTER")) {
      for (String first : List.of(SECRET, "")) {
        String user = "u" + first;
        String keyed =
            "SET job_key = '%s %s'; %s USER %s PASSWORD ".formatted(verb, user, verb, user);
        admin.run(keyed + "'" + first + "'");
        admin.run("ALTER USER " + user + " PASSWORD NULL");

        SessionTestClient again = cluster.first().connect(BuiltInUsers.ADMIN);
        assertThat(again.run(keyed + "'" + first + "'")).isEqualTo(verb + " ROLE");
        assertThat(again.error(keyed + "'other'")).startsWith("22023").contains("password");
        assertThat(admin.run("SELECT can_login FROM system.users WHERE name = '" + user + "'"))
            .isEqualTo("f");
      }
    }
  }

  @Test
  void aKeysPasswordIsSaltedWithTheCluster() {
    String keyed = "SET job_key = 'k'; CREATE USER x PASSWORD 'a'";
    List<SubmissionFingerprint> sent = new ArrayList<>();
    AtomicBoolean isOtherCluster = new AtomicBoolean();
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof JobCatalogCommand.RunAccessCommand run) {
            sent.add(run.submission().fingerprint());
          }
          return request instanceof CatalogQuery.ReadOrigin && isOtherCluster.get()
              ? Optional.of(new CatalogOrigin(1, "other"))
              : call.get();
        };
    cluster.first().connect(BuiltInUsers.ADMIN).run(keyed);
    isOtherCluster.set(true);
    assertThat(cluster.first().connect(BuiltInUsers.ADMIN).error(keyed)).startsWith("22023");
    assertThat(sent.get(1)).isNotEqualTo(sent.getFirst());
  }

  @Test
  void aSessionGetsNothingOfALaterUserOfItsName() {

    admin.run("CREATE TABLE secret AS SELECT 1 AS k");

    eve.run("SET job_key = 'k'; SELECT 1");
    admin.run("DROP USER eve; CREATE USER eve SUPERUSER");

    for (String sql :
        List.of(
            "TABLE secret",
            "TABLE system.jobs",
            "DROP TABLE secret",
            "CREATE USER mallory",
            "SELECT 1")) {
      assertThat(eve.error(sql)).as(sql).startsWith("28000");
    }
    assertThat(cluster.first().connect("eve").run("SET job_key = 'k'; TABLE secret"))
        .isEqualTo("1");
  }
}
