package io.stowage.coordinator.lifecycle;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No planning ends in time if its work doubles with each link of these chains. */
class LongChainsTest extends InMemoryClusterTestBase {
  @BeforeEach
  void limitPlanning() {
    client = cluster.addCoordinator(100, Duration.ofSeconds(20)).connect("ann");
  }

  private static String chain(int links, String separator, IntFunction<String> link) {
    return IntStream.rangeClosed(1, links).mapToObj(link).collect(joining(separator));
  }

  @Test
  void leftJoinsOnOneKey() {
    client.run(
        """
        CREATE TABLE attribute PARTITIONED BY HASH (parcel) AS SELECT g AS parcel, 1 AS value FROM generate_series(0, 999) g;
        CREATE TABLE scans PARTITIONED BY HASH (parcel) AS SELECT g % 100 AS parcel, g % 2 AS depot FROM generate_series(0, 999) g""");

    assertThat(
            client.run(
                "SELECT s.depot, %s FROM scans s %s GROUP BY s.depot ORDER BY s.depot"
                    .formatted(
                        chain(32, " + ", "sum(a%d.value)"::formatted),
                        chain(
                            32,
                            " ",
                            "LEFT JOIN attribute a%1$d ON a%1$d.parcel = s.parcel"::formatted))))
        .isEqualTo("0|16000\n1|16000");
  }

  @Test
  void stepsThatAreReadTwiceBelowAFoldedJoin() {
    client.run(
        """
        CREATE TABLE step_0 AS SELECT g % 10 AS lane, g % 30 + 1 AS code, 1 AS kg FROM generate_series(1, 200) g;
        CREATE TABLE rates AS SELECT g % 10 AS lane, g / 10 AS carrier FROM generate_series(0, 19) g""");
    String steps =
        chain(
            30,
            ", ",
            rule ->
                """
                step_%1$d AS (SELECT lane, code, kg + 1 AS kg FROM step_%2$d WHERE code = %1$d
                  UNION ALL SELECT lane, code, kg FROM step_%2$d WHERE code <> %1$d)"""
                    .formatted(rule, rule - 1));

    assertThat(
            client.run(
                "WITH %s SELECT carrier, count(*), sum(kg) FROM step_30 JOIN rates USING (lane) GROUP BY carrier ORDER BY carrier"
                    .formatted(steps)))
        .isEqualTo("0|200|400\n1|200|400");
  }
}
