package io.stowage.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.TableScan;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PartitionPruningTest {
  @Test
  void keepsOnlyTheRangesThatBoundsAllow() {
    assertThat(partitions("fuel", "day >= DATE '2024-04-15' AND day < DATE '2024-07-01'"))
        .containsExactly(1);
    assertThat(partitions("fuel", "day >= DATE '2024-04-15' AND day <= DATE '2024-07-01'"))
        .containsExactly(1, 2);
    assertThat(partitions("fuel", "day < DATE '2024-02-01' OR day = DATE '2024-12-24'"))
        .containsExactly(0, 3);
    assertThat(partitions("fuel", "day < DATE '2024-02-01' OR litres > 1"))
        .containsExactly(0, 1, 2, 3);
    assertThat(partitions("fuel", "day <> DATE '2024-02-01'")).containsExactly(0, 1, 2, 3);
  }

  @Test
  void keepsOnlyTheHashPartitionsOfListedKeys() {
    int partition =
        PlannerTestTables.CLUSTER
            .slicesFor(List.of(DataType.BIGINT, DataType.BIGINT))
            .partitionOf(
                RoutingPoint.ofHash(KeyHash.of(List.of(new Value.Whole(3), new Value.Whole(4)))));
    assertThat(partitions("lanes", "destination = 4 AND origin = 3")).containsExactly(partition);
    assertThat(partitions("lanes", "origin IN (3, 5) AND destination = 4"))
        .hasSize(2)
        .contains(partition);
    assertThat(partitions("lanes", "origin = 3")).hasSize(100);
    assertThat(partitions("shipments", "id < 3")).hasSize(100);
  }

  private static List<Integer> partitions(String table, String condition) {
    Scheme cuts =
        ((TablePartitioning.Partitioned)
                PlannerTestTables.TABLES.get(table).layout().partitioning())
            .cuts();
    return PlannerTestTables.optimizer(OptimizerSettings.DEFAULT)
        .plan(PlannerTestTables.bind("SELECT * FROM %s WHERE %s".formatted(table, condition)))
        .plan()
        .nodes()
        .flatMap(
            node ->
                node.operator() instanceof TableScan scan ? scan.wanted().stream() : Stream.empty())
        .flatMap(wanted -> cuts.partitionsOf(wanted).boxed())
        .toList();
  }
}
