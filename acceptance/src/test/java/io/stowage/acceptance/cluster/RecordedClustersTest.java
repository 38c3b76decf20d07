package io.stowage.acceptance.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.stowage.acceptance.cluster.RecordedCluster.Answer;
import io.stowage.acceptance.cluster.RecordedCluster.Answers;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.cli.local.LocalClusterFolder;
import io.stowage.cli.node.NodeLaunchSpec;
import io.stowage.model.access.UserIdentity;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.version.SoftwareRelease;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * Starts this build on clusters that the released versions have stored. The schema {@code early} is
 * in the members' snapshots, and {@code late} only in their logs. If this fails, the code is wrong:
 * see docs/upgrades.md.
 */
final class RecordedClustersTest {

  /** Each has the ids from 1 to 48, and a distinct key for all but the first. */
  private static final List<String> NUMERIC_KEYS =
      List.of("early.hash_narrow", "late.hash_whole", "early.hash_wide", "late.range_narrow");

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8})
  void aStoppedClusterOpensWholeAndTakesWrites(int version) throws IOException {
    try (var cluster =
        new MultiProcessTestCluster(
            new RecordedCluster(version)::unpack, RecordedCluster.AS_RECORDED)) {
      Answers recorded = new RecordedCluster(version).answersIn(cluster.folder());
      requireAsRecorded(cluster, recorded);
      try (var check = new RecordedAnswerCheck(cluster)) {
        requireColumnsInDoubtListed(cluster, check, version);
        if (version == 7) {
          // It stored a grant IN SCHEMA public as one on all present and later tables.
          check.expectNumber(
              "SELECT count(*) FROM system.grants WHERE grantee = 'late_reader' AND table_name IS NULL",
              1);
        }
        recorded.keyedWrites().forEach((key, sql) -> repeatUnderKey(check, version, key, sql));
        loadUnderOldKey(cluster, version);
        check.each(NUMERIC_KEYS, table -> meetNewNumericKeys(check, table));
        useKeysAndMaterializedViews(check, version);
        if (version >= 8) {
          useRolesAndNights(cluster, check);
        }
        for (String schema : schemasWithHistory(version)) {
          check.execute("UNDROP TABLE %s.dropped".formatted(schema));
          check.expectAlike("TABLE " + schema + ".dropped", "TABLE " + schema + ".undropped");
        }
        check.each(
            Maps.filterKeys(recorded.tables(), name -> !name.endsWith("_guarded")).entrySet(),
            table -> write(check, table.getKey(), table.getValue()));
        if (version == 4) {
          // Its files record values that the pattern no longer gives.
          check.expectError("ALTER TABLE late.by_pattern DROP SUBPARTITION ('n')", "55000");
        } else if (version == 5) {
          requirePlainNumericAtItsScale(check, "late.hash_numeric");
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8})
  void aBackupRestoresWholeAndTakesWrites(int version) throws IOException {
    try (var cluster =
        new MultiProcessTestCluster(
            new RecordedCluster(version)::unpackAndRestore, RecordedCluster.AS_RECORDED)) {
      Answers recorded = new RecordedCluster(version).answersIn(cluster.folder()).withoutHistory();
      requireAsRecorded(cluster, recorded);
      try (var check = new RecordedAnswerCheck(cluster)) {
        useKeysAndMaterializedViews(check, version);
        for (String table : List.of("early.edited", "late.hash_numeric", "late.laid_out")) {
          write(check, table, requireNonNull(recorded.tables().get(table)));
        }
      }
    }
  }

  /**
   * Version 4 stored a plain NUMERIC, a CHAR and a jsonb as other types, which only owners mend.
   */
  private static void requireColumnsInDoubtListed(
      MultiProcessTestCluster cluster, RecordedAnswerCheck check, int version) throws IOException {
    check.execute("CREATE TABLE fresh (k NUMERIC(38, 10), c VARCHAR(5))");
    String listed = cluster.stowage("upgrade").succeeded();
    if (version > 4) {
      assertThat(listed).doesNotContain("meant");
      return;
    }
    assertThat(listed)
        .contains("late.hash_numeric.k ", "late.computed_hash.part ", "late.hash_char.k ")
        .contains("late.documents.doc ", "late.copied.c_numeric ")
        .doesNotContain("fresh.", "hash_narrow", "hash_text", "hashed.note");
    check.execute("CREATE TABLE meant AS SELECT * FROM late.documents");
    check.execute("ALTER TABLE meant ALTER doc TYPE jsonb USING doc::jsonb");
    check.expectNumber("SELECT count(*) FROM meant WHERE doc = '{\"b\":[1.5,null],\"a\":1}'", 1);
  }

  /** The night's file has moved with the cluster, so it may be stale, but must not run twice. */
  private static void useRolesAndNights(
      MultiProcessTestCluster cluster, RecordedAnswerCheck check) {
    for (String schema : List.of("early", "late")) {
      check.execute("CREATE TABLE %s.made_since (id INTEGER)".formatted(schema));
      check.expectNumber(
          "SELECT has_table_privilege('%s_colleague', '%1$s.made_since', 'SELECT')::integer AS count"
              .formatted(schema),
          1);
      Path jobs = cluster.folder().resolve(schema + ".sql");
      var again = cluster.stowage("run", "--night", schema + "-1", "--param", "DAY=1", jobs);
      assertThat(again.out() + again.err())
          .containsAnyOf("An earlier run has done 4 of the jobs", "stale");
      check.expectNumber("SELECT count(*) FROM %s.nightly".formatted(schema), 88);
    }
  }

  /** History, keys and materialized views came together. */
  private static List<String> schemasWithHistory(int version) {
    return version < 6 ? List.of() : List.of("early", "late");
  }

  /** The view lacks the last row of its table. */
  private static void useKeysAndMaterializedViews(RecordedAnswerCheck check, int version) {
    for (String schema : schemasWithHistory(version)) {
      check.execute("REFRESH MATERIALIZED VIEW %s.sums_guarded".formatted(schema));
      check.expectAlike(
          "TABLE " + schema + ".sums_guarded",
          "SELECT min(id) AS id, k, sum(price) FROM %s.summed GROUP BY k".formatted(schema));
      check.execute(
          "INSERT INTO %s.keys_guarded (id, k) VALUES (2, 77), (200, 77) ON CONFLICT (id) DO UPDATE SET k = excluded.k"
              .formatted(schema));
      check.expectNumber("SELECT count(*) FROM %s.keys_guarded".formatted(schema), 49);
      check.expectNumber("SELECT count(at) FROM %s.keys_guarded WHERE k = 77".formatted(schema), 2);
    }
  }

  /**
   * A plain NUMERIC of version 5 has 16 places, to which only what is rounded anyway is rounded.
   */
  private static void requirePlainNumericAtItsScale(RecordedAnswerCheck check, String table) {
    String insert = "INSERT INTO " + table + " SELECT 777, ";
    check.execute(insert + "1.50");
    check.execute(
        insert + "third * 2 FROM (SELECT avg(n) AS third FROM (VALUES (1), (0), (0)) v(n)) t");
    check.expectError(insert + "0.12345678901234567", "22003");
    check.expectError(insert + "1 / 3e20", "22003");
    check.execute("ALTER TABLE " + table + " SET PARTITIONED BY RANGE (k)");
    check.expectNumber(
        "SELECT count(*) FROM "
            + table
            + " WHERE id = 777 AND k::text IN ('1.5', '0.6666666666666667')",
        2);
  }

  static void requireAsRecorded(MultiProcessTestCluster cluster, Answers recorded)
      throws IOException {
    try (var check = new RecordedAnswerCheck(cluster)) {
      check.each(
          Stream.of(recorded.tables().values(), recorded.views().values(), recorded.queries())
              .flatMap(Collection::stream)
              .toList(),
          check::expect);
      check.each(recorded.views().keySet(), view -> requireListedAsRead(check, view));
      for (String schema : List.of("early", "late")) {
        check.expectInOrder(requireNonNull(recorded.tables().get(schema + ".ordered")));
      }
    }
    NodeLaunchSpec node = LocalClusterFolder.existing(cluster.folder()).nodes().getFirst();
    try (var transport = new RpcTransport(ClusterSecrets.read(node.secrets()))) {
      var catalog = new RemoteCatalog(transport, node.seeds());
      assertThat(catalog.topology().clusterVersion())
          .isEqualTo(SoftwareRelease.CURRENT.newestVersion());
      assertThat(catalog.call(new CatalogQuery.ListLocations(UserIdentity.ADMIN)))
          .flatExtracting(usable -> List.copyOf(usable.location().options().values()))
          .contains("early-key-id", "early-secret-key", "late-key-id", "late-secret-key");
    }
  }

  /**
   * An old table hashes its key's unscaled value, and a new one the number. Rows must meet although
   * they lie on different workers, and must each return to their own partition. The old table ends
   * as it began.
   */
  private static void meetNewNumericKeys(RecordedAnswerCheck check, String old) {
    String mixed = old + "_mixed";
    String join = "SELECT count(*) FROM %s a JOIN %s b ON a.k = b.k AND a.id = b.id";
    check.execute(
        "CREATE TABLE %s (id INTEGER, k NUMERIC) PARTITIONED BY HASH (k) PARTITIONS 3"
            .formatted(mixed));
    check.execute(
        "INSERT INTO %s SELECT id, CASE id %% 3 WHEN 0 THEN trim_scale(k) WHEN 1 THEN k * 1.000 ELSE k END FROM %s"
            .formatted(mixed, old));
    check.execute("INSERT INTO %s VALUES (0, 0.123456789), (0, 1e60), (0, 'NaN')".formatted(mixed));
    check.expectNumber(join.formatted(old, mixed), 47);
    check.expectNumber(
        "SELECT count(*) FROM (SELECT k FROM %s UNION SELECT k FROM %s) u".formatted(old, mixed),
        51);
    String merge =
        """
        MERGE INTO %s t USING (SELECT * FROM %s WHERE id > 1) s ON t.k = s.k
        WHEN MATCHED THEN UPDATE SET id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.k)""";
    check.execute("DELETE FROM %s WHERE id %% 2 = 0".formatted(old));
    check.execute("INSERT INTO %s SELECT * FROM %s WHERE id IN (2, 4, 6)".formatted(old, mixed));
    check.execute(merge.formatted(old, mixed));
    check.execute("DELETE FROM %s WHERE id %% 5 = 2".formatted(mixed));
    check.execute(merge.formatted(mixed, old));
    check.expectNumber(join.formatted(old, mixed), 47);
    check.expectNumber(join.formatted(old, old), 47);
    check.expectNumber(join.formatted(mixed, mixed), 50);
  }

  /** Only a sending with the same settings can be shown to be the same. */
  private static void repeatUnderKey(
      RecordedAnswerCheck check, int version, String key, String sql) {
    String setKey = "SET job_key = '%s'".formatted(key);
    assertThat(check.errorOf(setKey, sql)).isEmpty();
    assertThat(check.errorOf(setKey, sql + ", (202, 3)")).contains("22023");
    assertThat(check.errorOf("SET LOCAL TIME ZONE 'Asia/Tokyo'; " + setKey + "; " + sql))
        .contains(answerToOtherWork(version));
  }

  /** Before version 6, a key has too little to show that a sending differs. */
  private static String answerToOtherWork(int version) {
    return version < 6 ? "40003" : "22023";
  }

  /** Version 4 recorded nothing of the rows that a transaction copied. */
  private static void loadUnderOldKey(MultiProcessTestCluster cluster, int version)
      throws IOException {
    for (String row : List.of("1\t1\n", "2\t2\n")) {
      String told = "done";
      try (Connection connection = cluster.connect();
          Statement statement = connection.createStatement()) {
        statement.execute("SET job_key = 'load'; BEGIN; INSERT INTO loads VALUES (1, 1)");
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY loaded FROM STDIN", new StringReader(row));
        statement.execute("COMMIT");
      } catch (SQLException e) {
        told = e.getSQLState();
      }
      assertThat(told)
          .as(row)
          .isEqualTo(
              version == 4 ? "40003" : row.startsWith("1") ? "done" : answerToOtherWork(version));
    }
  }

  /** A release may give a function another type, and must then list old views with that. */
  private static void requireListedAsRead(RecordedAnswerCheck check, String view) {
    String types =
        "SELECT attname, atttypid, atttypmod FROM pg_attribute WHERE attnum > 0 AND attrelid = '%s'::regclass";
    check.execute("CREATE VIEW %s_anew AS TABLE %1$s".formatted(view));
    check.expectAlike(types.formatted(view), types.formatted(view + "_anew"));
    check.execute("DROP VIEW %s_anew".formatted(view));
  }

  /**
   * Doubles a table's rows, and deletes some. Grouping, joining and looking up by its key rely on
   * the layout, so they fail unless each new row goes to the partition of its old twin.
   */
  private static void write(RecordedAnswerCheck check, String table, Answer recorded) {
    List<List<@Nullable String>> rows = requireNonNull(recorded.rows());
    List<String> keys = rows.stream().map(row -> row.get(1)).filter(Objects::nonNull).toList();
    long distinct = keys.stream().distinct().count();
    String copy = table + "_keys";
    check.execute("INSERT INTO %s SELECT * FROM %1$s".formatted(table));
    check.expectNumber(
        "SELECT count(*) FROM (SELECT k FROM %s WHERE k IS NOT NULL GROUP BY k) g".formatted(table),
        distinct);
    check.execute(
        "CREATE TABLE %s PARTITIONED BY HASH (k) AS SELECT DISTINCT k FROM %s"
            .formatted(copy, table));
    check.expectNumber(
        "SELECT count(*) FROM %s JOIN %s USING (k)".formatted(table, copy), 2L * keys.size());
    if (!keys.isEmpty()) {
      String key = keys.stream().sorted().toList().get(keys.size() / 2);
      check.expectNumber(
          "SELECT count(*) FROM %s WHERE k = '%s'".formatted(table, key),
          2 * keys.stream().filter(key::equals).count());
    }
    check.execute("DELETE FROM %s WHERE id %% 4 = 0".formatted(table));
    check.execute("ALTER TABLE %s COMPACT".formatted(table));
    check.expect(
        new Answer(
            recorded.user(),
            recorded.sql(),
            recorded.columns(),
            rows.stream()
                .filter(row -> Integer.parseInt(requireNonNull(row.getFirst())) % 4 != 0)
                .<List<@Nullable String>>flatMap(row -> Stream.of(row, row))
                .toList(),
            null));
  }
}
