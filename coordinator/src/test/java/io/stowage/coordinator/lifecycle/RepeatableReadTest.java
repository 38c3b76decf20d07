package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.access.BuiltInUsers;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RepeatableReadTest extends InMemoryClusterTestBase {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ";

  private SessionTestClient writer;

  @BeforeEach
  void createTables() {
    makeT("PARTITIONED BY HASH (k)");
    writer = cluster.connect();
    writer.run(
        "CREATE TABLE u AS SELECT 1 AS n; CREATE VIEW odd AS SELECT k FROM t WHERE k % 2 = 1");
  }

  @Test
  void everyQueryReadsTheMomentOfTheFirst() {
    client.run(BEGIN);
    writer.run("INSERT INTO u VALUES (2)");
    assertThat(client.run("SELECT sum(n) FROM u")).isEqualTo("3");
    writer.run(
        "DELETE FROM t WHERE k > 10; CREATE OR REPLACE TABLE u AS SELECT 7 AS n; CREATE TABLE later (k INTEGER)");
    assertThat(client.run("SELECT (SELECT sum(n) FROM u), count(*) FROM t JOIN odd USING (k)"))
        .isEqualTo("3|500");
    assertThat(client.error("SELECT * FROM later")).startsWith("40001");
    assertThat(client.run("ROLLBACK; " + BEGIN + "; SELECT count(*) FROM odd")).isEqualTo("5");
    assertThat(client.error("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")).startsWith("25001");
  }

  @Test
  void aTransactionThatWroteBeforeTheMomentAndCommitsAfterItIsNotSeen() {
    writer.run("BEGIN; DELETE FROM t; INSERT INTO u VALUES (2)");
    assertThat(client.run(BEGIN + "; SELECT count(*) FROM t")).isEqualTo("1000");
    writer.run("COMMIT");
    assertThat(client.run("SELECT count(*) FROM u")).isEqualTo("1");
  }

  @Test
  void aVersionThatCannotBeReadIsAnErrorAndNeverANewerOne() {
    writer.run("GRANT SELECT ON odd TO PUBLIC; ALTER TABLE u SET RETENTION '0 seconds'");
    cluster.first().connect(BuiltInUsers.ADMIN).run("CREATE USER reader");
    SessionTestClient reader = cluster.first().connect("reader");
    assertThat(reader.run(BEGIN + "; SELECT count(*) FROM odd")).isEqualTo("500");
    assertThat(client.run(BEGIN + "; SELECT n FROM u")).isEqualTo("1");
    writer.run("DELETE FROM t WHERE k = 1; DELETE FROM u; ALTER TABLE u COMPACT");
    assertThat(reader.error("SELECT count(*) FROM odd")).startsWith("40001");
    assertThat(client.error("SELECT n FROM u")).startsWith("40001");
  }

  @Test
  void sumsAgreeWhileRowsMoveBetweenTables() {
    var moves =
        writer.start(
            "BEGIN; UPDATE u SET n = n + 1; UPDATE t SET v = v - 1 WHERE k = 1; COMMIT;"
                .repeat(15));
    do {
      long first = Long.parseLong(client.run(BEGIN + "; SELECT sum(v) FROM t"));
      assertThat(first + Long.parseLong(client.run("SELECT n FROM u"))).isEqualTo(4501);
      client.run("COMMIT");
    } while (!moves.isDone());
    assertThat(moves.join()).isEqualTo("COMMIT");
  }
}
