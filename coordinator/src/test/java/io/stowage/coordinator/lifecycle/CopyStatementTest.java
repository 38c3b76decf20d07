package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.table.WorkerId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopyStatementTest extends InMemoryClusterTestBase {
  private static final String AWKWARD =
      "1,\"a,b\"\n2,\"two\nlines\"\n3,\n4,\"\"\n5,\"say \"\"hi\"\"\"\n6,back\\slash\ttab\n";

  @Test
  void whatGoesInComesOut() {
    client.run(
        "CREATE TABLE t (k INTEGER, v TEXT) PARTITIONED BY HASH (k); CREATE TABLE u (v TEXT, w DATE, k INTEGER)");
    assertThat(client.copy("COPY t FROM STDIN (FORMAT csv, HEADER)", "k,v\n" + AWKWARD))
        .isEqualTo("COPY 6");
    assertThat(client.run("COPY (SELECT * FROM t ORDER BY k) TO STDOUT (FORMAT csv, HEADER)"))
        .isEqualTo("k,v\n" + AWKWARD);
    client.copy("COPY u (k, v) FROM STDIN", client.run("COPY t TO STDOUT") + "\\.\nignored");
    assertThat(client.run("COPY (SELECT k, v FROM u ORDER BY k) TO STDOUT (FORMAT csv)"))
        .isEqualTo(AWKWARD);
    assertThat(client.copy("COPY t FROM STDIN", "")).isEqualTo("COPY 0");
  }

  @Test
  void aLargeInputIsLoadedInChunksAndABadLineInAnyIsNamed() {
    String padding = "x".repeat(200);
    String input =
        IntStream.rangeClosed(1, 50_000)
            .mapToObj(i -> i + ",\"" + padding + "\n\"\n")
            .collect(Collectors.joining());
    String create =
        "CREATE OR REPLACE TABLE t (k BIGINT, v TEXT) PARTITIONED BY RANGE (k) SORTED BY (k) FROM STDIN (FORMAT csv)";
    assertThat(client.copy(create, input)).isEqualTo("COPY 50000");
    assertThat(client.lastJob("retries")).isEqualTo("0");
    assertThatThrownBy(() -> client.copy(create, input + "oops,x\n"))
        .hasMessageContaining("line 100001");
    assertThat(client.lastJob("state")).isEqualTo("failed");
    assertThat(client.run("SELECT count(DISTINCT k), min(length(v)) FROM t"))
        .isEqualTo("50000|201");
  }

  @Test
  void blocksComeBackInAndAreCutBetweenChunks() {
    client.run(
        "CREATE TABLE t AS SELECT n, md5(n::text) AS v FROM generate_series(1, 600000) g(n)");
    byte[] blocks =
        SessionTestClient.copied(
            ((StatementReply.CopyOut) client.reply("COPY t TO STDOUT (FORMAT blocks)")).rows());
    String create = "CREATE OR REPLACE TABLE u (n BIGINT, v TEXT) FROM STDIN (FORMAT blocks)";
    assertThat(blocks.length).isGreaterThan(8 << 20);
    assertThat(client.copy(create, blocks)).isEqualTo("COPY 600000");
    assertThatThrownBy(() -> client.copy(create, Arrays.copyOf(blocks, blocks.length - 1)))
        .hasMessageContaining("unfinished");
    assertThat(client.run("SELECT count(DISTINCT n) FROM u WHERE v = md5(n::text)"))
        .isEqualTo("600000");

    byte[] constant =
        SessionTestClient.copied(
            ((StatementReply.CopyOut)
                    client.reply("COPY (SELECT 7::bigint, 'a') TO STDOUT (FORMAT blocks)"))
                .rows());
    client.copy(create, constant);
    assertThat(client.run("TABLE u")).isEqualTo("7|a");
  }

  @Test
  void anUnfinishedCopyLeavesTheTableAloneAndItsKeyFree() {
    client.run("CREATE TABLE t (k BIGINT); SET job_key = 'load'");
    ((StatementReply.CopyIn) client.reply("COPY t FROM STDIN"))
        .sink()
        .write(ByteBuffer.wrap("1\n".getBytes(StandardCharsets.UTF_8)));
    client.session().close();
    SessionTestClient again = cluster.connect();
    assertThat(again.lastJob("state")).isEqualTo("cancelled");
    for (int i = 0; i < 2; i++) {
      again.run("SET job_key = 'load'");
      assertThat(again.copy("COPY t FROM STDIN", "1\n2")).isEqualTo("COPY 2");
    }
    assertThat(again.run("SELECT count(*) FROM t")).isEqualTo("2");
  }

  @Test
  void aWorkerThatIsGoneUnnoticedCostsOnlyTime() {
    client.run("CREATE TABLE t (k BIGINT)");
    cluster.engine().kill(new WorkerId("w1"));
    for (int i = 0; i < 4; i++) {
      client.copy("COPY t FROM STDIN", "1\n");
    }
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("4");
  }

  @Test
  void aMissingTableFailsBeforeAnyInput() {
    assertThatThrownBy(() -> client.reply("COPY t FROM STDIN"))
        .hasMessageContaining("does not exist");
  }

  @Test
  void aMissingSchemaIsToldFromAMissingTableAsInPostgres() {
    assertThat(client.error("COPY nowhere.t FROM STDIN")).startsWith("3F000");
    assertThat(client.error("COPY nowhere.t (k) TO STDOUT")).startsWith("3F000");
    assertThat(client.error("COPY (TABLE nowhere.t) TO STDOUT")).startsWith("42P01");
    client.run("CREATE SCHEMA s");
    assertThat(client.error("COPY s.t FROM STDIN")).startsWith("42P01");
    assertThat(client.error("COPY s.t TO STDOUT")).startsWith("42P01");
  }

  @Test
  void aBackslashAtTheVeryEndIsDroppedAsInPostgres() {
    client.run("CREATE TABLE t (v TEXT)");
    client.copy("COPY t FROM STDIN", "a\\");
    client.copy("COPY t FROM STDIN", "b\\\\");
    assertThat(client.run("TABLE t ORDER BY v")).isEqualTo("a\nb\\");
  }
}
