package io.stowage.bench.hostile;

import static io.stowage.bench.hostile.HostileFuzzEpisode.list;

import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;
import java.util.List;

/** Statements that store few rows or none, and much in the catalog. */
final class LargeMetadataGenerator {
  private LargeMetadataGenerator() {}

  static void run(HostileFuzzEpisode attack) {
    String table = attack.table() + "_metadata";
    // Either well within the limit on one object or beyond it, so that the night still has room.
    String text =
        "x".repeat(attack.random().nextBoolean() ? attack.size(100, 1_000_000) : 9_000_000);
    List<String> statements =
        attack.oneOf(
            List.of(
                List.of("CREATE TABLE $t (c" + text + " int)"),
                List.of("CREATE TABLE $t (u text DEFAULT '" + text + "')"),
                List.of("CREATE TABLE $t (k int)", "COMMENT ON TABLE $t IS '" + text + "'"),
                List.of(
                    "CREATE TABLE $t ("
                        + list(1600, ", ", n -> "c" + n + "y".repeat(1000) + " int")
                        + ")"),
                List.of(
                    "CREATE TABLE $t (k int) PARTITIONED BY HASH (k) PARTITIONS "
                        + attack.size(100_000, 1_048_573),
                    "INSERT INTO $t VALUES (1)")));
    for (String sql : statements) {
      var _ = attack.client().run(sql.replace("$t", table), AllowedErrors.ERROR);
    }
    var _ = attack.client().run("SELECT count(*) FROM system.tables", AllowedErrors.NONE);
    var _ = attack.client().run("DROP TABLE IF EXISTS " + table, AllowedErrors.NONE);
  }
}
