package io.stowage.bench.scheduling;

import io.stowage.bench.workload.WorkloadTable;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A long job of several equal stages. Each row of its table points to another, and the job follows
 * that pointer four times, by four joins that each move all rows.
 */
record JoinChainJob(long rows) {
  static final String OUTPUT = "chain_sums";

  private static final long ROWS_AT_SCALE_ONE = 40_000_000;
  private static final long MULTIPLIER = 1_000_003;
  private static final int POINTERS_FOLLOWED = 5;

  static JoinChainJob atScale(double scale) {
    return new JoinChainJob(Math.max(1, Math.round(ROWS_AT_SCALE_ONE * scale)));
  }

  WorkloadTable table() {
    return new WorkloadTable.Computed(
        "chain",
        "PARTITIONED BY HASH (id) SORTED BY (id)",
        "SELECT i AS id, i * %d %% %d AS next_id FROM generate_series(CAST(0 AS BIGINT), %d) AS series(i)"
            .formatted(MULTIPLIER, rows, rows - 1));
  }

  /** Another {@code modulus} makes another job of the same cost. */
  CheckedQuery query(long modulus) {
    return new CheckedQuery(
        """
        SELECT count(*) AS pairs, sum(a.id) AS firsts, sum(e.next_id) AS lasts, sum((a.id + e.next_id) %% %d) AS mixed
        FROM chain a
        LEFT JOIN chain b ON b.id = a.next_id
        LEFT JOIN chain c ON c.id = b.next_id
        LEFT JOIN chain d ON d.id = c.next_id
        LEFT JOIN chain e ON e.id = d.next_id"""
            .formatted(modulus),
        () -> answer(modulus));
  }

  private List<String> answer(long modulus) {
    return LongStream.of(
            rows,
            ids().sum(),
            ids().map(this::last).sum(),
            ids().map(id -> (id + last(id)) % modulus).sum())
        .mapToObj(Long::toString)
        .toList();
  }

  LongStream ids() {
    return LongStream.range(0, rows).parallel();
  }

  /** The {@code next_id} of a row. */
  long next(long id) {
    return id * MULTIPLIER % rows;
  }

  private long last(long id) {
    long reached = id;
    for (int step = 0; step < POINTERS_FOLLOWED; step++) {
      reached = next(reached);
    }
    return reached;
  }
}
