package io.stowage.bench.hostile;

import static io.stowage.bench.hostile.HostileFuzzEpisode.list;

import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;
import java.time.Duration;
import java.util.List;

/** Recursions and SQL functions that grow far beyond their text. */
final class ExpandingStatementGenerator {
  private static final List<String> RECURSIONS =
      List.of(
          "SELECT 1 UNION ALL SELECT v + 1 FROM r",
          "SELECT 1 UNION ALL SELECT v FROM r, generate_series(1, 10)",
          "SELECT 1::bigint UNION SELECT v * 10 + i FROM r, generate_series(0, 9) g(i)",
          "SELECT 'x' UNION SELECT v || v FROM r",
          "SELECT ARRAY[1] UNION ALL SELECT v || v FROM r, generate_series(1, 2)",
          "SELECT '1'::jsonb UNION SELECT jsonb_build_array(v, v) FROM r",
          "SELECT '1'::jsonb UNION SELECT "
              + "jsonb_build_array(".repeat(50)
              + "v"
              + ")".repeat(50)
              + " FROM r");

  /** Each uses the function before it, {@code $f}, once or twice. */
  private static final List<String> BODIES =
      List.of(
          "$f(x) + 1",
          "$f(x) + $f(x + 1)",
          "$f($f(x))",
          "$f(x + x)",
          "(SELECT max($f(i) + $f(x)) FROM generate_series(1, 2) g(i))");

  private ExpandingStatementGenerator() {}

  static void recursions(HostileFuzzEpisode attack) {
    for (int statement = 0; statement < 2; statement++) {
      attack
          .client()
          .abandon(
              "WITH RECURSIVE r (v) AS (%s) SELECT count(v) FROM r"
                  .formatted(attack.oneOf(RECURSIONS)),
              AllowedErrors.ERROR,
              Duration.ofMillis(attack.size(500, 8000)));
    }
  }

  static void functions(HostileFuzzEpisode attack) {
    HostileStatementClient client = attack.client();
    String name = attack.table() + "_f";
    String create = "CREATE OR REPLACE FUNCTION " + name + "%d (x bigint) RETURNS bigint RETURN %s";
    String body = attack.oneOf(BODIES);
    int most = attack.size(5, 200);
    var _ = client.run(create.formatted(0, "x + x"), AllowedErrors.NONE);
    int last = 0;
    while (last < most
        && client
            .run(create.formatted(last + 1, body.replace("$f", name + last)), AllowedErrors.ERROR)
            .isPresent()) {
      last++;
    }
    String call = name + last + "(i + %d)";
    var _ =
        client.run(
            "SELECT %s FROM generate_series(1, 1000) g(i)"
                .formatted(list(attack.size(1, 1000), ", ", call::formatted)),
            AllowedErrors.ERROR);
    for (; last >= 0; last--) {
      var _ = client.run("DROP FUNCTION " + name + last + " CASCADE", AllowedErrors.NONE);
    }
  }
}
