package io.stowage.acceptance.commands;

import static io.stowage.acceptance.commands.CommandTestbed.assertStale;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The mend of one night leaves the rows, stamps and keys that other nights have made. */
final class MendKeepsOtherNightsTest {
  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  private NightSeriesTestbed nights;

  @BeforeEach
  void deliverFiles(@TempDir Path folder) throws Exception {
    nights = NightSeriesTestbed.in(cluster, folder);
    for (int day = 1; day <= 4; day++) {
      nights.deliver(day + ".csv", day);
    }
  }

  @Test
  void aLateCorrectionLeavesADimensionItsHistory() throws Exception {
    try (var postgres = new PostgresServer(PostgresServer.requirePrograms());
        Connection connection = postgres.connect("prepareThreshold=0");
        Statement source = connection.createStatement()) {
      List<String> login = Splitter.on(':').splitToList(postgres.url().getUserInfo());
      cluster.execute(
          "CREATE LOCATION ops 'postgresql://127.0.0.1:%d/postgres' WITH (user '%s', password '%s')"
              .formatted(postgres.url().getPort(), login.getFirst(), login.getLast()));
      source.execute("CREATE TABLE customers AS SELECT 1 AS id, '' AS segment");
      nights.execute(
          """
          CREATE TABLE customers (id int, segment text);
          CREATE TABLE dim (id int, segment text, valid_from int, valid_to int);
          CREATE TABLE sales (day int, segment text, k int)""");
      String text =
          """
          CREATE OR REPLACE TABLE customers AS SELECT * FROM read_postgres('ops', 'customers');
          UPDATE dim d SET valid_to = ${DAY} FROM customers c
            WHERE c.id = d.id AND valid_to IS NULL AND c.segment <> d.segment;
          INSERT INTO dim SELECT id, segment, ${DAY} FROM customers c
            WHERE NOT EXISTS (SELECT FROM dim d WHERE d.id = c.id AND valid_to IS NULL);
          INSERT INTO sales SELECT ${DAY}, segment, k FROM read_csv('@/${DAY}.csv'), dim
            WHERE valid_to IS NULL""";
      List<String> segments = List.of("spot", "small", "large", "key");
      for (int day = 1; day <= segments.size(); day++) {
        source.execute("UPDATE customers SET segment = '%s'".formatted(segments.get(day - 1)));
        nights.run(day, text).succeeded();
      }
      for (String table : List.of("customers", "dim", "sales")) {
        nights.endHistoryOf(table);
      }
      nights.deliver("3.csv", 30);

      assertStale(nights.run(3, text), "");
      assertThat(nights.column("SELECT concat_ws(' ', valid_from, segment, valid_to) FROM dim"))
          .containsExactly("1 spot 2", "2 small 3", "3 large 4", "4 key");
      assertThat(nights.column("SELECT concat_ws(' ', day, segment, k) FROM sales"))
          .containsExactly("1 spot 1", "2 small 2", "3 large 3", "4 key 4");
    }
  }

  /** The second offer ends at the time in {@code cut}, which is set once both nights have run. */
  @Test
  void aLaterNightsDeleteSparesWhatHasEndedSince() throws Exception {
    nights.execute(
        """
        CREATE TABLE offers (id int, price int, priced_at timestamptz, checked_on int, ends_at timestamptz);
        INSERT INTO offers VALUES
          (1, 0, NULL, 2, '2999-01-01'), (2, 0, NULL, 2, '2999-01-01'), (3, 0, NULL, 2, '2000-01-01');
        CREATE TABLE cut AS SELECT 0 AS id, now() AS at WHERE false""");
    String text =
        """
        UPDATE offers SET price = price + (SELECT k FROM read_csv('@/${DAY}.csv')), priced_at = now(),
          ends_at = coalesce((SELECT at FROM cut WHERE cut.id = offers.id), ends_at);
        DELETE FROM offers WHERE checked_on = ${DAY} AND ends_at < now()""";
    String stamps = "SELECT id || ' ' || priced_at FROM offers";
    nights.run(1, text).succeeded();
    nights.run(2, text).succeeded();
    List<String> before = nights.column(stamps);
    nights.execute("INSERT INTO cut VALUES (2, now())");
    nights.deliver("1.csv", 10);

    nights.run(1, text).succeeded();

    assertThat(nights.column(stamps)).hasSize(2).isEqualTo(before);
    assertThat(nights.column("SELECT price FROM offers")).containsExactly("12", "12");
    assertThat(nights.column("SELECT id FROM offers WHERE ends_at < now()")).containsExactly("2");
  }

  @Test
  void generatedKeysStillJoinAfterEachNightHasRunAgain() throws Exception {
    nights.execute(
        "CREATE TABLE dim (id uuid PRIMARY KEY, day int, k int); CREATE TABLE sales (day int, id uuid)");
    String text =
        """
        INSERT INTO dim SELECT gen_random_uuid(), ${DAY}, k FROM read_csv('@/${DAY}.csv');
        INSERT INTO sales SELECT day, id FROM dim WHERE day = ${DAY}""";
    for (int day = 1; day <= 3; day++) {
      nights.run(day, text).succeeded();
    }
    nights.deliver("1.csv", 10);

    for (int day : List.of(1, 2, 3, 1)) {
      nights.run(day, text).succeeded();
    }
    assertThat(nights.column("SELECT k FROM sales LEFT JOIN dim USING (id)"))
        .containsExactly("10", "2", "3");
  }
}
