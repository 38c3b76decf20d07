package io.stowage.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.cli.node.MachineResources;
import io.stowage.cli.node.MemorySize;
import io.stowage.cli.node.NodeRole;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

final class LocalClusterConfigTest {
  private final IntSupplier ports = new AtomicInteger(10_000)::incrementAndGet;

  @Test
  void growingKeepsEveryNodeAsItWas() {
    LocalClusterConfig small = LocalClusterConfig.EMPTY.withOptions(workers(4, 2), ports);
    LocalClusterConfig grown = small.withOptions(workers(5, 2), ports);
    assertThat(grown.nodes()).containsAll(small.nodes());
    assertThat(grown.nodes(NodeRole.WORKER).stream().map(LocalClusterConfig.NodeEntry::machine))
        .containsExactly("machine-0", "machine-0", "machine-1", "machine-1", "machine-2");
    assertThatThrownBy(() -> grown.withOptions(workers(4, 2), ports))
        .hasMessageContaining("removes none");
  }

  @Test
  void theDefaultsFitASmallMachineAndACrowdedOne() {
    for (var trial :
        Map.of(
                3,
                new MachineResources(2, MemorySize.parse("4g")),
                600,
                new MachineResources(32, MemorySize.parse("125g")))
            .entrySet()) {
      LocalClusterConfig config =
          LocalClusterConfig.EMPTY.withOptions(workers(trial.getKey(), 1), ports);
      MachineResources machine = trial.getValue();
      assertThat(config.cores(NodeRole.WORKER, machine)).isEqualTo(1);
      assertThat(
              config.nodes().stream()
                  .mapToLong(entry -> config.memory(entry.role(), machine).bytes())
                  .sum())
          .isLessThan(machine.memory().bytes());
    }
  }

  private static ClusterUpOptions workers(int count, int perMachine) {
    return new ClusterUpOptions(
        Optional.of(count),
        Optional.empty(),
        Optional.empty(),
        Optional.of(perMachine),
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        0);
  }
}
