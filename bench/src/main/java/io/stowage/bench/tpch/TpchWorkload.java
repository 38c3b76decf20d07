package io.stowage.bench.tpch;

import io.stowage.bench.workload.ShuffledRounds;
import io.stowage.bench.workload.Workload;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import io.trino.tpch.TpchTable;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * TPC-H at a scale factor, with each query's result published as a table. The queries have the
 * specification's validation parameters; the seed decides only their order in each round.
 */
public record TpchWorkload(double scale) implements Workload {
  private static final int QUERIES = 22;

  /** The orders are dated from 1992-01-01 to 1998-08-02. */
  private static final int ORDER_DAYS = 2406;

  @Override
  public List<WorkloadTable> tables() {
    return TpchTable.getTables().stream()
        .<WorkloadTable>map(table -> TpchTables.of(table, scale))
        .toList();
  }

  @Override
  public List<WorkloadJob> jobs(String prefix, int count, long seed) {
    List<WorkloadJob> round = IntStream.rangeClosed(1, QUERIES).mapToObj(this::job).toList();
    return ShuffledRounds.of(round, prefix, count, seed);
  }

  private WorkloadJob job(int number) {
    String name = "q" + number;
    String query = TpchQueries.text(number, scale);
    return new WorkloadJob(name, name, "tpch", "", query, query.contains("ORDER BY"), List.of());
  }

  /** As in the specification's refresh function, new orders have dates from all years. */
  @Override
  public Map<String, String> rowAges() {
    return Map.of("orders", "o_orderkey % " + ORDER_DAYS, "lineitem", "l_orderkey % " + ORDER_DAYS);
  }
}
