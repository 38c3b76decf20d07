package io.stowage.bench.hostile;

import static io.stowage.bench.hostile.HostileFuzzEpisode.list;

import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;
import java.util.List;

/** Tables with very many constraints, or very many kept versions. */
final class ConstraintAndHistoryGenerator {
  private ConstraintAndHistoryGenerator() {}

  static void constraints(HostileFuzzEpisode attack) {
    int keys = attack.size(1, 16);
    int listed = attack.size(1, 300);
    int length = attack.size(10, 1_000_000);
    String insert =
        "INSERT INTO $t SELECT repeat('x', %d) || i, %s FROM generate_series(1, %d) g(i)"
            .formatted(
                length,
                list(keys, ", ", k -> "(i + %d) / 2".formatted(k)),
                Math.clamp(attack.bytes() / 4 / keys / length, 3, 30_000));
    String key = attack.oneOf(List.of("UNIQUE (c%d)", "UNIQUE (c%d, u)"));
    if (run(
        attack,
        "CREATE TABLE $t (u text, %s, %s, %s)"
            .formatted(
                list(keys, ", ", "c%d int"::formatted),
                list(keys, ", ", key::formatted),
                list(
                    attack.size(1, 200 - keys),
                    ", ",
                    c ->
                        "CHECK (length(u || c1) + %d NOT IN (%s))"
                            .formatted(c, list(listed, ", ", n -> "-" + n)))))) {
      var _ = attack.client().run(insert.replace("$t", tableOf(attack)), AllowedErrors.VIOLATION);
      run(attack, insert + " ON CONFLICT DO NOTHING");
      run(attack, "UPDATE $t SET c1 = c1 + 1, u = u || u");
      run(attack, "CREATE UNIQUE INDEX ON $t (repeat(u, %d))".formatted(attack.size(1, 20)));
      run(attack, "ALTER TABLE $t ADD CHECK (repeat(u, 100000000) <> '')");
    }
    run(attack, "DROP TABLE IF EXISTS $t PURGE");
  }

  static void history(HostileFuzzEpisode attack) {
    run(
        attack,
        "CREATE TABLE $t PARTITIONED BY HASH (c1) PARTITIONS %d AS SELECT %s FROM generate_series(1, 200) g(i)"
            .formatted(
                attack.size(1, 20), list(attack.size(1, 1600), ", ", "i AS c%d"::formatted)));
    String versions = "SELECT %s FROM system.table_history WHERE name = '" + tableOf(attack) + "'";
    String first =
        " FOR VERSION AS OF "
            + attack
                .client()
                .run(versions.formatted("max(version)"), AllowedErrors.NONE)
                .orElse("0");
    for (int change = attack.size(5, 150); change > 0; change--) {
      run(attack, change % 20 == 0 ? "DELETE FROM $t WHERE c1 % 2 = 0" : "TRUNCATE $t");
      run(attack, "ALTER TABLE $t RESTORE" + first);
      run(attack, "CREATE OR REPLACE TABLE $t_clone CLONE $t" + first);
    }
    run(attack, versions.formatted("*"));
    run(attack, list(attack.size(2, 2000), " UNION ALL ", _ -> "SELECT c1 FROM $t" + first));
    run(attack, "DROP TABLE $t");
    run(attack, "UNDROP TABLE $t");
    run(attack, "DROP TABLE IF EXISTS $t, $t_clone PURGE");
  }

  private static String tableOf(HostileFuzzEpisode attack) {
    return attack.table() + "_kept";
  }

  private static boolean run(HostileFuzzEpisode attack, String sql) {
    return attack.client().run(sql.replace("$t", tableOf(attack)), AllowedErrors.ERROR).isPresent();
  }
}
