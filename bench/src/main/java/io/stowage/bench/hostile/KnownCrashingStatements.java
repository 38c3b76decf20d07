package io.stowage.bench.hostile;

import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;

/** The statements that were first seen to kill every worker, or to overflow its stack. */
final class KnownCrashingStatements {
  private KnownCrashingStatements() {}

  static void run(HostileStatementClient client) {
    client.expect(
        "SELECT sum(length(repeat('x', 1000000 + i))) FROM generate_series(1, 5000) t(i)",
        AllowedErrors.NONE,
        "5012502500");
    var _ =
        client.run(
            """
        CREATE TABLE widening UNPARTITIONED PARTITIONS 1 SORTED BY (k) AS
        SELECT k, CASE WHEN k < 20000 THEN '' ELSE repeat('x', 100) END || k::text u FROM generate_series(1, 500000) x(k)""",
            AllowedErrors.NONE);
    client.expect("SELECT count(DISTINCT u) FROM widening", AllowedErrors.NONE, "500000");
    client.expect(
        "SELECT length(replace(repeat('a', 32000), 'a', repeat('b', 32000) || '€'))",
        AllowedErrors.LIMIT,
        "1024032000");
    client.expect(
        "SELECT length(replace('%s', 'a', '%s€'))"
            .formatted("a".repeat(32_000), "b".repeat(32_000)),
        AllowedErrors.LIMIT,
        "1024032000");
    client.expect(
        "SELECT count(*) FROM generate_series(1, 9) g(i) WHERE repeat('a', i) || chr(98 + i % 2) ~ '(a?){1000}(a*){1000}b'",
        AllowedErrors.NONE, "4");
  }
}
