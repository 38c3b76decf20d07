package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ColumnConstraintsTest extends InMemoryClusterTestBase {
  private static final String CREATE =
      "CREATE TABLE t (k BIGINT NOT NULL, code VARCHAR(2) DEFAULT 'é€' NOT NULL, n INTEGER DEFAULT -1) PARTITIONED BY HASH (k)";

  @Test
  void aDefaultFillsWhatIsLeftOut() {
    client.run(CREATE + "; INSERT INTO t VALUES (1); INSERT INTO t VALUES (2, DEFAULT, NULL)");
    client.copy("COPY t (k, code) FROM STDIN (FORMAT csv)", "3,ab\n");
    assertThat(client.run("COPY (SELECT * FROM t ORDER BY k) TO STDOUT (FORMAT csv)"))
        .isEqualTo("1,é€,-1\n2,é€,\n3,ab,-1\n");
  }

  @Test
  void aRowThatBreaksARuleFailsItsWholeJobEvenAfterARewrite() {
    client.run(
        CREATE
            + "; INSERT INTO t VALUES (0); ALTER TABLE t SPLIT PARTITION 0; ALTER TABLE t SET REPLICATED");
    assertThat(client.error("INSERT INTO t SELECT nullif(i, 900) FROM generate_series(1, 1000) i"))
        .startsWith("23502");
    assertThat(client.error("INSERT INTO t VALUES (1, 'abc')")).startsWith("22001");
    assertThatThrownBy(() -> client.copy("COPY t FROM STDIN (FORMAT csv)", "1,a,1\n2,,1\n"))
        .hasMessageContaining("\"code\" is NOT NULL");
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("1");
  }

  @Test
  void aDefaultLosesTheSpacesByWhichItIsTooLong() {
    client.run("CREATE TABLE t (k int, v varchar(2) DEFAULT 'ab   '); INSERT INTO t VALUES (1)");
    client.run("ALTER TABLE t ADD w varchar(2) DEFAULT 'é   '");
    assertThat(client.run("SELECT v || w || '!' FROM t")).isEqualTo("abé !");
    assertThat(client.error("ALTER TABLE t ADD x varchar(2) DEFAULT 'ab c'")).startsWith("22001");
  }

  @Test
  void aTableMadeFromAQueryKeepsTypesButNoConstraints() {
    client.run(CREATE + "; CREATE TABLE u AS TABLE t; INSERT INTO u VALUES (NULL, 'ab  ')");
    assertThat(client.run("SELECT code FROM u WHERE n IS NULL")).isEqualTo("ab");
    assertThat(client.error("INSERT INTO u VALUES (1, 'long')")).startsWith("22001");
  }
}
