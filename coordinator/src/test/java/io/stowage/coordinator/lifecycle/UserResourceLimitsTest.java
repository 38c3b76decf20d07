package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client is ann, who is no superuser. */
class UserResourceLimitsTest extends InMemoryClusterTestBase {
  private static final String LIMITS =
      "SELECT max_sessions, max_job_keys, max_temp_bytes, max_stored_bytes FROM system.users WHERE name = '%s'";

  private SessionTestClient admin;

  @BeforeEach
  void connect() {
    admin = cluster.first().connect("admin");
  }

  @Test
  void onlyASuperuserSetsThemAndAnybodySeesThem() {
    String defaults = "500|500000|274877906944|10995116277760";
    assertThat(client.run(LIMITS.formatted("ann"))).isEqualTo(defaults);
    assertThat(client.run(LIMITS.formatted("bob"))).isEqualTo("NULL|NULL|NULL|NULL");
    assertThat(client.error("ALTER USER ann SET max_job_keys = -1")).startsWith("42501");
    assertThat(admin.error("ALTER USER ann SET max_job_keys = 'many'")).startsWith("22023");

    admin.run(
        "ALTER USER ann CONNECTION LIMIT 7; ALTER USER ann SET max_job_keys TO -1; ALTER USER ann SET max_temp_bytes = '2 MB'");
    assertThat(client.run(LIMITS.formatted("ann"))).isEqualTo("7|NULL|2097152|10995116277760");
    admin.run("ALTER USER ann RESET ALL; CREATE USER eve CONNECTION LIMIT 3");
    assertThat(client.run(LIMITS.formatted("ann"))).isEqualTo(defaults);
    assertThat(client.run(LIMITS.formatted("eve"))).startsWith("3|");
  }

  @Test
  void aUserOutOfKeysIsRefusedUntilTheyExpireAndNobodyElseIs() {
    admin.run("ALTER USER ann SET max_job_keys = 2");
    String create = "SET job_key = '%1$s'; CREATE TABLE %1$s (k INT)";
    client.run(create.formatted("a") + "; " + create.formatted("b"));

    assertThat(client.error(create.formatted("c"))).startsWith("53000").contains("max_job_keys");
    assertThat(client.lastJob("state, job_key")).isEqualTo("refused|c");
    assertThat(client.run(create.formatted("a"))).isEqualTo("CREATE TABLE");
    assertThat(client.run("SELECT 1")).isEqualTo("1");
    assertThat(admin.run(create.formatted("d"))).isEqualTo("CREATE TABLE");

    cluster.advanceClock(Duration.ofHours(25));
    assertThat(client.run(create.formatted("c"))).isEqualTo("CREATE TABLE");
  }

  @Test
  void storedBytesCountAgainstTheOwnerWhoCanAlwaysShrink() {
    makeT("UNPARTITIONED PARTITIONS 1");
    long bytes = Long.parseLong(client.run("SELECT bytes FROM system.tables"));
    admin.run("ALTER USER ann SET max_stored_bytes = " + (bytes + 10));

    assertThat(client.error("CREATE TABLE u AS TABLE t"))
        .startsWith("53400")
        .contains("max_stored_bytes");
    assertThat(admin.error("INSERT INTO t TABLE t")).startsWith("53400");
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("1000");

    admin.run("ALTER USER ann SET max_stored_bytes = 1");
    client.run(
        "CREATE OR REPLACE TABLE t UNPARTITIONED PARTITIONS 1 AS SELECT 1 AS k; DROP TABLE t");
    admin.run("ALTER USER ann SET max_stored_bytes = " + (bytes + 10));
    makeT("UNPARTITIONED PARTITIONS 1");
  }

  @Test
  void theInputOfACopyIsTemporaryAndIsGivenBack() {
    admin.run("ALTER USER ann SET max_temp_bytes = '100kB'");
    client.run("CREATE TABLE t (k INT)");
    assertThatThrownBy(() -> client.copy("COPY t FROM STDIN", "1\n".repeat(60_000)))
        .hasMessageContaining("max_temp_bytes");
    assertThat(client.copy("COPY t FROM STDIN", "1\n".repeat(40_000))).isEqualTo("COPY 40000");
    assertThat(client.copy("COPY t FROM STDIN", "1\n".repeat(40_000))).isEqualTo("COPY 40000");
  }

  @Test
  void spilledAndHeldRowsAreTemporaryAndAreGivenBack() {
    admin.run(
        "CREATE TABLE t UNPARTITIONED PARTITIONS 1 AS SELECT i AS k FROM generate_series(1, 200000) g(i); GRANT SELECT ON t TO ann");
    String noise =
        IntStream.range(0, 40)
            .mapToObj(i -> "sqrt(k * 40.0e0 + %d) AS c%d".formatted(i, i))
            .collect(Collectors.joining(", "));
    String holding = "SELECT " + noise + " FROM t";
    String spilling =
        "CREATE TABLE u UNPARTITIONED PARTITIONS 1 SORTED BY (s) AS SELECT repeat(CAST(sqrt(k) AS TEXT), 60) AS s FROM t";
    admin.run("ALTER USER ann SET max_temp_bytes = '100kB'");
    for (String job :
        List.of(spilling, holding, holding + ", system.nodes WHERE role = 'coordinator'")) {
      assertThat(client.error(job)).as(job).startsWith("53400").contains("max_temp_bytes");
    }

    // About 40 MB of the rows go to disk, so no worker has room twice, and some worker gets them
    // twice.
    admin.run("ALTER USER ann SET max_temp_bytes = '50MB'");
    for (int round = 0; round < 5; round++) {
      InMemoryTestCluster.eventually(() -> succeeds(holding));
    }
  }

  @Test
  void aUserWhoMayOnlyInsertSeesNoBounds() {
    admin.run(
        "CREATE TABLE t (k BIGINT) PARTITIONED BY RANGE (k) BOUNDS (4711); GRANT INSERT ON ALL TABLES TO ann");
    String layout = "SELECT layout FROM system.tables";
    assertThat(client.run(layout)).isEqualTo("PARTITIONED BY RANGE (k) PARTITIONS 2");
    assertThat(client.run(layout + " WHERE layout LIKE '%4711%'")).isEmpty();
    assertThat(client.run("EXPLAIN ANALYZE INSERT INTO t SELECT * FROM generate_series(1, 9)"))
        .doesNotContain("4711", "4,711");

    admin.run("GRANT SELECT ON t TO ann");
    assertThat(client.run(layout)).endsWith("BOUNDS (4711)");
  }

  private boolean succeeds(String query) {
    try (var _ = ((StatementReply.Rows) client.reply(query)).rows()) {
      return true;
    } catch (StowageException _) {
      return false;
    }
  }
}
