package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * However a table's columns came about, a job's {@code naive_bytes} is at most what its naive plan
 * really moves. {@code -Dseeds=200} runs more seeds.
 */
final class NaiveBytesFuzzTest extends InMemoryClusterTestBase {
  private static final List<String> COLUMNS =
      List.of(
          "numeric DEFAULT 1e80",
          "numeric DEFAULT 1e-80",
          "numeric DEFAULT 12345678901234567890123456789012345678901234567890",
          "numeric DEFAULT 1.5",
          "numeric DEFAULT 'NaN'",
          "numeric(60, 30) DEFAULT 1",
          "numeric(30, 2) DEFAULT 1",
          "numeric(5, -3) DEFAULT 1000",
          "numeric",
          "text DEFAULT 'größer'",
          "varchar(9) DEFAULT ''",
          "char(20) DEFAULT 'a  '",
          "bytea DEFAULT '\\x00ff'",
          "uuid DEFAULT 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'",
          "uuid DEFAULT gen_random_uuid()",
          "interval DEFAULT '1 day'",
          "jsonb DEFAULT '{\"a\":   1}'",
          "numeric[] DEFAULT '{1e80,NULL}'",
          "timestamptz DEFAULT now()",
          "real DEFAULT 0.5",
          "boolean DEFAULT true");

  private static final List<String> CHANGES =
      List.of(
          "ALTER TABLE t ALTER x TYPE text",
          "ALTER TABLE t ALTER x DROP DEFAULT, ALTER x TYPE varchar(2) USING left(x::text, 1)",
          "ALTER TABLE t ALTER v TYPE smallint",
          "ALTER TABLE t ALTER x DROP DEFAULT",
          "INSERT INTO t (k, v) SELECT i, 1 FROM generate_series(1, 300) g(i)",
          "UPDATE t SET x = NULL WHERE k % 2 = 0",
          "DELETE FROM t WHERE k % 3 = 0",
          "ALTER TABLE t COMPACT",
          "ALTER TABLE t SET PARTITIONED BY HASH (k) SORTED BY (v)");

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void naiveBytesIsALowerBound(long seed) {
    Random random = new Random(seed * 7919);
    client.run("CREATE TABLE few AS SELECT i AS v, i AS w FROM generate_series(0, 9) g(i)");
    for (String column : COLUMNS) {
      client.run("DROP TABLE IF EXISTS t");
      makeT("PARTITIONED BY HASH (k)");
      List<String> changes = new ArrayList<>(List.of("ALTER TABLE t ADD x " + column));
      random.ints(2, 0, CHANGES.size()).forEach(i -> changes.add(CHANGES.get(i)));
      for (String change : changes) {
        client.run(change);
        long claimed = afterJoin("aware", "naive_bytes");
        assertThat(claimed)
            .as("after %s of %s", change, changes)
            .isPositive()
            .isLessThanOrEqualTo(afterJoin("naive", "shuffled_bytes"));
      }
    }
  }

  private long afterJoin(String planner, String metric) {
    client.run("SET planner = " + planner);
    client.run("SELECT k, x, w FROM t JOIN few USING (v)");
    long bytes = Long.parseLong(client.lastJob(metric));
    client.run("RESET planner");
    return bytes;
  }
}
