package io.stowage.bench.hostile;

import static io.stowage.bench.hostile.HostileFuzzEpisode.list;

import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;
import java.util.List;

/** Short statements whose wide tables and large views make planning slow, or its plans large. */
final class ExpensivePlanGenerator {
  private ExpensivePlanGenerator() {}

  static void run(HostileFuzzEpisode attack) {
    int columns = attack.size(20, 1500);
    int some = attack.size(5, Math.min(600, columns - 1));
    String table = attack.table() + "_wide";
    String filter =
        attack.oneOf(
            List.of(
                "c1 IN (" + list(attack.size(100, 60_000), ",", Integer::toString) + ")",
                "CAST(c1 AS TEXT) = '" + "x".repeat(attack.size(1000, 900_000)) + "'"));
    String statement =
        attack.oneOf(
            List.of(
                "EXPLAIN SELECT count(*) FROM $t" + list(24, "", n -> " NATURAL JOIN $t a" + n),
                "EXPLAIN SELECT "
                    + list(
                        some,
                        ", ",
                        n -> "rank() OVER (PARTITION BY c%d ORDER BY c%d)".formatted(n, n + 1))
                    + " FROM $t",
                "EXPLAIN MERGE INTO $t w USING (SELECT 1 k) s ON w.c1 = s.k"
                    + list(
                        some,
                        "",
                        n -> " WHEN MATCHED AND w.c2 = %d THEN UPDATE SET c%1$d = 0".formatted(n)),
                "SELECT count(*) FROM ("
                    + list(attack.size(2, 1500), " UNION ALL ", _ -> "SELECT c1 FROM $t_view")
                    + ") x",
                "PREPARE slow AS SELECT 1 LIMIT CASE WHEN repeat('a', 3000000) ~ '^((a{997})*|(a{991})*|(a?){400}(a*){400})b' THEN 1 END"));
    for (String sql :
        List.of(
            "CREATE TABLE $t (" + list(columns, ", ", n -> "c" + n + " int") + ")",
            "CREATE VIEW $t_view AS SELECT c1 FROM $t WHERE " + filter,
            statement)) {
      var _ = attack.client().run(sql.replace("$t", table), AllowedErrors.ERROR);
    }
    var _ = attack.client().run("DROP TABLE IF EXISTS " + table + " CASCADE", AllowedErrors.NONE);
  }
}
