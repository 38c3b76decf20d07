package io.stowage.bench.tpcds;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import io.stowage.bench.workload.ShuffledRounds;
import io.stowage.bench.workload.Workload;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A workload derived from TPC-DS, with each query's result published as a table. The seed decides
 * only the queries' order in each round.
 *
 * <p>The queries are reported in two groups. The optimizer may be tuned on the odd ones and on
 * those that have been studied already. The others are held out, and show whether a gain is
 * general.
 */
public record TpcdsWorkload(double scale) implements Workload {
  private static final Supplier<Map<String, String>> QUERIES = Suppliers.memoize(TpcdsQueries::all);
  private static final Set<Integer> STUDIED_EVEN_QUERIES = Set.of(4, 12, 40, 66, 72, 90);

  @Override
  public List<WorkloadTable> tables() {
    return List.copyOf(TpcdsTables.all(scale));
  }

  @Override
  public List<WorkloadJob> jobs(String prefix, int count, long seed) {
    List<WorkloadJob> round =
        QUERIES.get().entrySet().stream()
            .map(query -> job(query.getKey(), query.getValue()))
            .toList();
    return ShuffledRounds.of(round, prefix, count, seed);
  }

  private static WorkloadJob job(String name, String query) {
    int number = Integer.parseInt(CharMatcher.inRange('0', '9').retainFrom(name));
    boolean heldOut = number % 2 == 0 && !STUDIED_EVEN_QUERIES.contains(number);
    return new WorkloadJob(
        name, name, heldOut ? "held out" : "for tuning", "", query, false, List.of());
  }
}
