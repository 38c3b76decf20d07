package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client is ann, who is no superuser. */
class PoolsAndPrioritiesTest extends InMemoryClusterTestBase {
  private SessionTestClient admin;

  @BeforeEach
  void connect() {
    admin = cluster.first().connect("admin");
  }

  @Test
  void onlyASuperuserChangesPoolsAndAnybodySeesThem() {
    assertThat(client.error("CREATE POOL night WITH (share = 3)")).startsWith("42501");
    assertThat(admin.error("CREATE POOL night WITH (share = 0)")).startsWith("22023");
    assertThat(admin.error("ALTER USER ann SET pool = night")).startsWith("42704");
    assertThat(admin.run("CREATE POOL night WITH (share = 3, max_jobs = 2)"))
        .isEqualTo("CREATE POOL");
    assertThat(admin.error("CREATE POOL night")).startsWith("42710");
    assertThat(admin.error("ALTER USER nobody SET pool = night")).startsWith("42704");
    assertThat(client.error("ALTER USER ann SET pool = night")).startsWith("42501");

    admin.run("ALTER USER ann SET pool = night; ALTER POOL default WITH (share = 2)");
    assertThat(client.run("SELECT name, share, max_jobs FROM system.pools WHERE share = 3"))
        .isEqualTo("night|3|2");
    assertThat(client.run("TABLE system.pool_users")).isEqualTo("night|ann");
    assertThat(admin.error("DROP POOL night")).startsWith("2BP01");
    assertThat(admin.error("DROP POOL default")).startsWith("42939");
    admin.run("ALTER USER ann RESET pool; DROP POOL night; DROP POOL IF EXISTS night");
    assertThat(client.run("TABLE system.pools")).isEqualTo("default|2|NULL|0|0");
  }

  @Test
  void aNewUserOfAnOldNameIsInTheDefaultPool() {
    admin.run("CREATE POOL night; CREATE USER eve; ALTER USER eve SET pool TO 'night'");
    admin.run("DROP USER eve");
    admin.run("CREATE USER eve");
    assertThat(client.run("TABLE system.pool_users")).isEmpty();
  }

  @Test
  void aJobOfOneTaskShowsItsProcessorTime() {
    client.run("SELECT g FROM generate_series(1, 1000) g WHERE md5(repeat(g::text, 3000)) = ''");
    assertThat(client.lastJob("workers, exchanges, cpu_ms > 0")).isEqualTo("1|0|t");
  }

  @Test
  void waitingJobsThatAreTakenOverStillWaitForTheirPool() {
    admin.run("CREATE POOL night WITH (max_jobs = 1); ALTER USER ann SET pool = night");
    InMemoryTestCluster.TestCoordinator heir;
    SessionTestClient watcher;
    String usage = "SELECT running, queued FROM system.pools WHERE name = 'night'";
    try (InMemoryTestCluster.PausePoint tasks = cluster.holdTasks()) {
      for (int i = 0; i < 20; i++) {
        var _ =
            cluster
                .connect()
                .start("CREATE TABLE t%d AS SELECT i FROM generate_series(1, 9) i".formatted(i));
        tasks.awaitArrival();
      }
      InMemoryTestCluster.eventually(() -> admin.run(usage).equals("1|19"));
      heir = cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
      watcher = heir.connect("admin");
      cluster.declareDead(cluster.first());

      awaitJobsWaitingForPool(heir, watcher, "night", 19);
    }
    InMemoryTestCluster.eventually(
        () -> {
          heir.tick();
          return watcher.run(usage).equals("0|0");
        });
    assertThat(watcher.run("SELECT count(*) FROM t19")).isEqualTo("9");
  }

  @Test
  void aJobShowsItsTermsAndWhatItUsed() {
    admin.run("CREATE POOL night; ALTER USER ann SET pool = night");
    assertThat(client.error("SET priority = urgent")).startsWith("22023");
    assertThat(client.error("SET deadline = 'soon'")).startsWith("22007");
    client.run("SET priority = high; SET TimeZone = 'Asia/Tokyo'");
    client.run("SET deadline = '2031-01-01 09:00'");
    client.run("RESET TimeZone");
    client.run("SELECT count(DISTINCT md5(g::text)) FROM generate_series(1, 200000) g");
    assertThat(client.lastJob("pool, priority, deadline, cpu_ms > 0, peak_memory_bytes > 100000"))
        .isEqualTo("night|high|2031-01-01 00:00:00+00|t|t");
    client.run("RESET ALL; SELECT 1");
    assertThat(client.lastJob("priority, deadline")).isEqualTo("normal|NULL");
  }
}
