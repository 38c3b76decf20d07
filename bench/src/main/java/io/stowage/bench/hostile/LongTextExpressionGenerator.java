package io.stowage.bench.hostile;

import static io.stowage.bench.hostile.HostileFuzzEpisode.list;

import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;
import java.util.List;

/** Short statements whose expressions make long text. */
final class LongTextExpressionGenerator {
  private static final int ALWAYS_ALLOWED = 4_000_000;

  /** Each makes {@code $n} characters for the row {@code i}. */
  private static final List<String> OF_KNOWN_LENGTH =
      List.of(
          "repeat('x', $n + i - i)",
          "lpad(CAST(i AS TEXT), $n, 'ab')",
          "upper(rpad(CAST(i AS TEXT), $n))",
          "chr(65 + i % 26) || repeat('x', $n - 1)",
          "replace(CAST(i % 10 AS TEXT), CAST(i % 10 AS TEXT), repeat('y', $n))",
          "regexp_replace(CAST(i AS TEXT), '.+', repeat('z', $n))",
          "CASE WHEN i % 2 = 0 THEN repeat('x', $n) ELSE repeat('y', $n) END",
          "reverse(translate(lpad(CAST(i AS TEXT), $n, 'a'), 'a', 'b'))");

  private LongTextExpressionGenerator() {}

  static void run(HostileFuzzEpisode attack) {
    int length = attack.size(1000, attack.random().nextBoolean() ? ALWAYS_ALLOWED : 2_000_000_000);
    long rows = Math.clamp(2L * attack.bytes() / length, 10, 100_000);
    String text = attack.oneOf(OF_KNOWN_LENGTH).replace("$n", Integer.toString(length));
    attack
        .client()
        .expect(
            "SELECT sum(length(%s)) FROM generate_series(1, %d) g(i)".formatted(text, rows),
            length > ALWAYS_ALLOWED ? AllowedErrors.LIMIT : AllowedErrors.NONE,
            Long.toString(rows * length));
    var _ = attack.client().run(oversized(attack), AllowedErrors.ERROR);
  }

  private static String oversized(HostileFuzzEpisode attack) {
    int n = attack.size(1000, ALWAYS_ALLOWED);
    int count = attack.size(10, 1000);
    String from =
        " FROM generate_series(1, %d) g(i)"
            .formatted(Math.clamp(attack.bytes() / count / n, 3, 5000));
    return attack.oneOf(
        List.of(
            "SELECT length(regexp_replace(repeat('a', %d), '', repeat('\\&€', 9000), 'g'))"
                .formatted(n),
            "SELECT length(%s'aa'%s)".formatted("replace(".repeat(40), ", 'a', 'aaaa')".repeat(40)),
            "SELECT sum(length(%s))"
                    .formatted(list(count, " || ", c -> "repeat('x', %d + i)".formatted(n + c)))
                + from,
            "SELECT " + list(count, ", ", c -> "repeat('x', %d + i)".formatted(n + c)) + from,
            "SELECT " + list(count, ", ", c -> "repeat('x', %d)".formatted(n + c)) + from,
            "SELECT "
                + list(
                    count,
                    ", ",
                    c -> "max(repeat('x', %d + i)) FILTER (WHERE i %% %d = 0)".formatted(n, c))
                + from,
            "SELECT "
                + list(
                    count,
                    ", ",
                    c -> "lag(repeat('x', %d + i), %d) OVER (ORDER BY i)".formatted(n, c))
                + from,
            "SELECT sum(length(m)) FROM (SELECT min(lpad(CAST(i AS TEXT), 8) || repeat('x', %d)) OVER (ORDER BY i ROWS 900 PRECEDING) AS m FROM generate_series(1, %d) g(i)) a"
                .formatted(n, attack.bytes() / n),
            "SELECT CAST(repeat('9', %d + i) AS %s)"
                    .formatted(n, attack.oneOf(List.of("INTEGER", "NUMERIC(38, 0)", "DATE")))
                + from,
            "SELECT count(*)"
                + from
                + " WHERE CAST(i AS TEXT) LIKE repeat('%%_', %d)".formatted(n / 2),
            "SELECT count(*)" + from + " WHERE CAST(i AS TEXT) ~ '((a{999}){999}){999}'",
            "SELECT count(*)"
                + from
                + " WHERE CAST(i AS TEXT) ~ (repeat('(', %d) || repeat(')', %1$d))"
                    .formatted(count * 9),
            "SELECT max(length(to_char(DATE '2024-01-01' + i, repeat('Month', %d))))"
                    .formatted(n / 5)
                + from));
  }
}
