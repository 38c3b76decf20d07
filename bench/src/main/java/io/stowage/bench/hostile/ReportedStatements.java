package io.stowage.bench.hostile;

import io.stowage.bench.hostile.HostileClient.Leeway;

/** The statements that were first seen to kill every worker, or to overflow its stack. */
final class ReportedStatements {
  private ReportedStatements() {}

  static void run(HostileClient client) {
    client.expect(
        "SELECT sum(length(repeat('x', 1000000 + i))) FROM generate_series(1, 5000) t(i)",
        Leeway.NONE,
        "5012502500");
    var _ =
        client.run(
            """
        CREATE TABLE widening UNPARTITIONED PARTITIONS 1 SORTED BY (k) AS
        SELECT k, CASE WHEN k < 20000 THEN '' ELSE repeat('x', 100) END || k::text u FROM generate_series(1, 500000) x(k)""",
            Leeway.NONE);
    client.expect("SELECT count(DISTINCT u) FROM widening", Leeway.NONE, "500000");
    client.expect(
        "SELECT length(replace(repeat('a', 32000), 'a', repeat('b', 32000) || '€'))",
        Leeway.LIMIT,
        "1024032000");
    client.expect(
        "SELECT length(replace('%s', 'a', '%s€'))"
            .formatted("a".repeat(32_000), "b".repeat(32_000)),
        Leeway.LIMIT,
        "1024032000");
    client.expect(
        "SELECT count(*) FROM generate_series(1, 9) g(i) WHERE repeat('a', i) || chr(98 + i % 2) ~ '(a?){1000}(a*){1000}b'",
        Leeway.NONE, "4");
  }
}
