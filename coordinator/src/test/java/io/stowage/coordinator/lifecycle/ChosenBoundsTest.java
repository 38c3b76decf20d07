package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.TablePartitioning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChosenBoundsTest extends InMemoryClusterTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          int           | ASC  | 495953 | 503872 | 500000
          int           | DESC | 503872 | 495953 | 500000
          int           | ASC  | 7 | 8 | 8
          int           | DESC | 8 | 7 | 7
          bigint        | ASC  | -9223372036854775808 | 9223372036854775807 | 0
          numeric(8, 2) | ASC  | 1234.56 | 1302.17 | 1300.00
          numeric(8, 2) | ASC  | 0.01 | 0.02 | 0.02
          numeric       | ASC  | 1 | 'NaN' | 'NaN'
          float8        | ASC  | 0.123456 | 0.2891 | 0.2
          real          | DESC | 0.7891 | 0.223456 | 0.5
          text          | ASC  | 'ann@example.org' | 'anton@example.org' | 'ant'
          varchar(20)   | DESC | 'anton@example.org' | 'ann@example.org' | 'ant'
          text          | ASC  | 'an' | 'an😀ton' | 'an😀'
          uuid          | ASC  | '12345678-1111-1111-1111-111111111111' | '12ab5678-1111-1111-1111-111111111111' | '12ab0000-0000-0000-0000-000000000000'
          """)
  void aBoundIsNoKeyIfAnythingLiesBetweenTheKeys(
      String type, String direction, String last, String first, String bound) {
    String table = "CREATE TABLE %s (k " + type + ") PARTITIONED BY RANGE (k " + direction + ") %s";
    client.run(table.formatted("declared", "BOUNDS (" + bound + ")"));
    client.run(table.formatted("written", "PARTITIONS 2"));
    client.run(table.formatted("split", "PARTITIONS 1"));
    client.run("INSERT INTO written VALUES (%s), (%s)".formatted(last, first));
    client.run("INSERT INTO split VALUES (%s), (%s)".formatted(last, first));
    client.run("ALTER TABLE split SPLIT PARTITION 0");
    assertThat(bounds("written")).isEqualTo(bounds("declared"));
    assertThat(bounds("split")).isEqualTo(bounds("declared"));
    assertThat(
            client.run(
                "SELECT row_count FROM system.partitions WHERE table_name IN ('written', 'split')"))
        .isEqualTo("1\n1\n1\n1");
  }

  @Test
  void aGrowingRangeGetsNoMoreKeysThanItNeeds() {
    client.run("CREATE TABLE t (pin int, mail text) PARTITIONED BY RANGE (pin, mail) BOUNDS (0)");
    client.run("INSERT INTO t SELECT 3 + 7919 * i, 'secret' FROM generate_series(1, 30) g(i)");
    client.run("ALTER TABLE t SPLIT LARGE PARTITIONS TARGET 10 ROWS");
    assertThat(client.run("SELECT layout FROM system.tables WHERE name = 't'"))
        .contains("80000", "160000")
        .doesNotContain("secret");
    assertThat(client.run("SELECT mail FROM t WHERE pin = 3 + 7919 * 11")).isEqualTo("secret");
  }

  private Object bounds(String table) {
    var ranges =
        (TablePartitioning.Partitioned) cluster.manifest(table).table().layout().partitioning();
    return ranges.scheme().bounds();
  }
}
