package io.stowage.coordinator.systemtables;

import io.stowage.coordinator.advice.LayoutAdvice;
import io.stowage.coordinator.advice.LayoutAdvisor;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code system.advice}, which is worked out anew for each query and takes some seconds. */
final class AdviceSystemTable {
  record Row(int rank, LayoutAdvice advice) {}

  static final SystemTable<Row> TABLE =
      new SystemTable<>(
          "system.advice",
          List.of(
              SystemTable.bigint("rank", Row::rank),
              SystemTable.text("table_name", row -> row.advice().table()),
              SystemTable.text("statement", row -> row.advice().statement()),
              figure("net_bytes", LayoutAdvice::netBytes),
              figure("saved_bytes", LayoutAdvice::savedBytes),
              figure("added_bytes", LayoutAdvice::addedBytes),
              figure("cost_bytes", LayoutAdvice::costBytes),
              figure("stored_bytes", LayoutAdvice::storedBytes),
              figure("jobs_helped", LayoutAdvice::jobsHelped),
              figure("jobs_hurt", LayoutAdvice::jobsHurt)),
          AdviceSystemTable::rows);

  private AdviceSystemTable() {}

  private static Stream<Row> rows(SystemTableSources sources, SystemTablePushdown pushdown) {
    List<LayoutAdvice> ranked =
        LayoutAdvisor.advise(sources.catalog(), pushdown.visibility(), sources.cluster());
    return IntStream.range(0, ranked.size()).mapToObj(i -> new Row(i + 1, ranked.get(i)));
  }

  private static SystemTable.Attribute<Row> figure(
      String name, ToLongFunction<LayoutAdvice> figure) {
    return SystemTable.bigint(name, row -> figure.applyAsLong(row.advice()));
  }
}
