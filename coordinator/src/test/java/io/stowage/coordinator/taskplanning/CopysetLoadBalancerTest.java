package io.stowage.coordinator.taskplanning;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.Copyset;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopysetLoadBalancerTest {
  private static final int WORKERS = 100;
  private static final int ATTEMPTS = 400;
  private static final WorkerId DEAD = new WorkerId("w042");

  private final List<WorkerSpec> workers =
      IntStream.range(0, WORKERS)
          .mapToObj("w%03d"::formatted)
          .map(
              name ->
                  new WorkerSpec(new WorkerId(name), NodeAddress.loopback(1), name, "", 1, 1 << 30))
          .toList();
  private final ClusterPlacement placement = ClusterPlacement.over(workers);

  @Test
  void whileAllAreUpEachComputesOnItsOwnHomeAndTakesTheSecondCopiesOfOneOther() {
    CopysetLoadBalancer assignment =
        new CopysetLoadBalancer(placement.homes(), _ -> true, _ -> 1, 7);

    assertThat(
            IntStream.range(0, WORKERS).mapToObj(home -> assignment.copysets().get(home).members()))
        .isEqualTo(placement.homes().stream().map(Copyset::members).toList());
    assertThat(placement.homes().stream().map(home -> home.members().get(1)))
        .doesNotHaveDuplicates();
  }

  @Test
  void aDeadWorkersShareIsSpreadOverManyOthers() {
    assertSpread(placement);
  }

  @Test
  void aDeadWorkersShareStaysSpreadAfterItLeavesThePlacement() {
    assertSpread(
        placement.adjustedTo(workers.stream().filter(it -> !it.id().equals(DEAD)).toList()));
  }

  @Test
  void theLongerAWorkersQueueTheFewerAttemptsUseIt() {
    assertThat(attemptsThatUse(4)).isEqualTo(ATTEMPTS);
    assertThat(attemptsThatUse(5.6)).isBetween(ATTEMPTS * 4L / 10, ATTEMPTS * 6L / 10);
    assertThat(attemptsThatUse(40)).isLessThan(ATTEMPTS / 20);
  }

  /** Of a worker with this queue, while all others have one task. */
  private long attemptsThatUse(double queue) {
    WorkerId slow = placement.homes().getFirst().first();
    return IntStream.range(0, ATTEMPTS)
        .mapToObj(
            attempt ->
                new CopysetLoadBalancer(
                    placement.homes(), _ -> true, it -> it.equals(slow) ? queue : 1, attempt))
        .filter(assignment -> assignment.copysets().get(0).members().getFirst().equals(slow))
        .count();
  }

  private static void assertSpread(ClusterPlacement placement) {
    Map<WorkerId, Integer> shares = new HashMap<>();
    for (long attempt = 0; attempt < ATTEMPTS; attempt++) {
      CopysetLoadBalancer assignment =
          new CopysetLoadBalancer(placement.homes(), it -> !it.equals(DEAD), _ -> 0, attempt);
      for (int home = 0; home < WORKERS; home++) {
        List<WorkerId> members = assignment.copysets().get(home).members();
        assertThat(members)
            .containsExactlyInAnyOrderElementsOf(placement.homes().get(home).members());
        shares.merge(members.getFirst(), 1, Integer::sum);
      }
    }
    assertThat(shares).doesNotContainKey(DEAD);
    assertThat(Collections.max(shares.values())).isLessThan(ATTEMPTS * 112 / 100);
  }
}
