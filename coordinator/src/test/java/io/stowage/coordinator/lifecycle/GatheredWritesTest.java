package io.stowage.coordinator.lifecycle;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.session.ParameterOrigin;
import io.stowage.sql.bind.ParameterValue;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which executions of a batch one job takes. */
class GatheredWritesTest extends InMemoryClusterTestBase {
  @BeforeEach
  void begin() {
    client.run(
        """
        CREATE TABLE t (code INT PRIMARY KEY, n INT, token UUID DEFAULT gen_random_uuid());
        INSERT INTO t SELECT g, -1 FROM generate_series(0, 2) g;
        BEGIN""");
  }

  /** The row counts of the first executions, whose parameters count from 0. */
  private List<Long> executeSome(String write, int offered) {
    List<List<ParameterValue>> executions =
        IntStream.range(0, offered)
            .mapToObj(n -> List.<ParameterValue>of(new ParameterValue.Untyped(Optional.of("" + n))))
            .toList();
    return client
        .session()
        .executeSome(
            client.session().parse(write).getFirst(),
            executions,
            new ParameterOrigin(List.of(), Optional.empty()))
        .stream()
        .map(tag -> tag.rows().orElseThrow())
        .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO t VALUES (100 + floor(random() * 1e9), $1) ON CONFLICT DO NOTHING | [1]",
        "UPDATE t SET n = 0 WHERE code = $1 AND random() < 2                   | [1]",
        "DELETE FROM t WHERE code = $1 AND random() < 2                        | [1]",
        "INSERT INTO t VALUES (100 + floor(random() * 1e9), $1)                | [1, 1, 1, 1]",
        "INSERT INTO t (code) VALUES ($1) ON CONFLICT DO NOTHING               | [0, 0, 0, 1]",
        "UPDATE t SET token = gen_random_uuid() WHERE code = $1                | [1, 1, 1, 0]"
      })
  void executionsRunAloneIfRandomValuesDecideTheirCounts(String write, String counts) {
    assertThat(executeSome(write, 4)).hasToString(counts);
  }

  @Test
  void aLongStatementIsGatheredInShorterGroups() {
    String list = IntStream.range(0, 20_000).mapToObj(Integer::toString).collect(joining(", "));
    assertThat(
            executeSome(
                "UPDATE t SET n = 0 WHERE code = $1 AND n + $1 NOT IN (%s)".formatted(list),
                30_000))
        .hasSizeBetween(1, 13);
    String rows =
        IntStream.range(0, 1000).mapToObj("($1 * 1000 + %d + 9)"::formatted).collect(joining(", "));
    assertThat(executeSome("INSERT INTO t (code) VALUES " + rows, 30_000)).hasSizeBetween(2, 262);
  }

  @Test
  void theRowsOfAWideTableAreNotComputedBeyondWhatMayBeHeld() {
    client.run(
        IntStream.range(0, 1000)
            .mapToObj("c%d INT"::formatted)
            .collect(joining(", ", "CREATE TABLE wide (", ")")));
    String insert = "INSERT INTO wide (c0) VALUES ($1)";
    executeSome(insert, 20);
    long[] mostCharged = {0};
    client.session().chargeStateTo(bytes -> mostCharged[0] = Math.max(mostCharged[0], bytes));

    assertThat(executeSome(insert, 100)).hasSize(100);
    assertThat(mostCharged[0]).isPositive();
    assertThat(executeSome(insert, 2000)).hasSize(2000);

    // Held rows would have been written together with the hundred before them.
    assertThat(
            client.run(
                "SELECT output_rows FROM system.jobs WHERE sql_text LIKE 'INSERT INTO wide%' ORDER BY id"))
        .isEqualTo("20\n100\n2000");
  }
}
