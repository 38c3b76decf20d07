package io.stowage.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.cli.node.Hardware;
import io.stowage.cli.node.Role;
import io.stowage.cli.node.Size;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

final class BlueprintTest {
  private final IntSupplier ports = new AtomicInteger(10_000)::incrementAndGet;

  @Test
  void growingKeepsEveryNodeAsItWas() {
    Blueprint small = Blueprint.EMPTY.granting(workers(4, 2), ports);
    Blueprint grown = small.granting(workers(5, 2), ports);
    assertThat(grown.seats()).containsAll(small.seats());
    assertThat(grown.seats(Role.WORKER).stream().map(Blueprint.Seat::machine))
        .containsExactly("machine-0", "machine-0", "machine-1", "machine-1", "machine-2");
    assertThatThrownBy(() -> grown.granting(workers(4, 2), ports))
        .hasMessageContaining("removes none");
  }

  @Test
  void theDefaultsFitASmallMachineAndACrowdedOne() {
    for (var trial :
        Map.of(3, new Hardware(2, Size.parse("4g")), 600, new Hardware(32, Size.parse("125g")))
            .entrySet()) {
      Blueprint blueprint = Blueprint.EMPTY.granting(workers(trial.getKey(), 1), ports);
      Hardware machine = trial.getValue();
      assertThat(blueprint.cores(Role.WORKER, machine)).isEqualTo(1);
      assertThat(
              blueprint.seats().stream()
                  .mapToLong(seat -> blueprint.memory(seat.role(), machine).bytes())
                  .sum())
          .isLessThan(machine.memory().bytes());
    }
  }

  private static Wishes workers(int count, int perMachine) {
    return new Wishes(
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
        0);
  }
}
