package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReturningWorkersTest {
  private final CatalogTestDriver s = new CatalogTestDriver(new ReplayCheckingCatalog(), 0);

  @ParameterizedTest
  @CsvSource({"6, 2", "6, 4", "12, 6", "36, 12"})
  void aRackGetsItsPlacesBackInWhateverOrderItLeavesAndReturns(int workers, int rackSize) {
    start(workers, rackSize);
    ClusterPlacement original = placement();
    List<Integer> rack = new ArrayList<>(IntStream.range(0, rackSize).boxed().toList());
    Random random = new Random(1);
    for (int round = 0; round < 5; round++) {
      for (int worker : rack) {
        s.kill(w(worker));
        if (random.nextBoolean()) {
          rebalance();
        }
      }
      rebalance();
      Collections.shuffle(rack, random);
      rack.forEach(worker -> join(worker, rackSize));

      assertThat(placement()).isEqualTo(original);
    }
  }

  @Test
  void aWorkerThatNeverReturnsDoesNotKeepOthersFromTheirPlaces() {
    start(12, 4);
    s.kill(w(11));
    rebalance();
    ClusterPlacement withoutOne = placement();

    IntStream.range(0, 4).forEach(worker -> s.kill(w(worker)));
    rebalance();
    IntStream.range(0, 4).forEach(worker -> join(worker, 4));

    assertThat(placement()).isEqualTo(withoutOne);
  }

  @Test
  void aWorkerThatWasAddedMeanwhileGainsNoOtherPlaces() {
    start(11, 4);
    s.kill(w(0));
    rebalance();
    join(11, 4);
    List<Integer> places = placesOf(11);

    join(0, 4);

    assertThat(placesOf(11)).isNotEmpty().isSubsetOf(places);
    assertThat(placesOf(0)).isNotEmpty();
  }

  @Test
  void aReplacementTakesExactlyTheDeadWorkersPlaces() {
    start(20, 1);
    List<Integer> places = placesOf(7);
    s.kill(w(7));
    rebalance();
    join(20, 1);

    assertThat(placesOf(20)).hasSize(18).isEqualTo(places);
  }

  private void start(int workers, int rackSize) {
    IntStream.range(0, workers).forEach(worker -> join(worker, rackSize));
    s.write("t", w(0), w(1));
  }

  private void join(int worker, int rackSize) {
    var address = NodeAddress.loopback(7000 + worker);
    s.join(
        new WorkerSpec(w(worker), address, "m" + worker, "r" + worker / rackSize, 2, 1 << 30),
        List.of());
  }

  private void rebalance() {
    s.catalog.call(new MembershipCatalogCommand.Rebalance(0));
  }

  private ClusterPlacement placement() {
    return s.catalog.topology().placement();
  }

  private List<Integer> placesOf(int worker) {
    List<Copyset> homes = placement().homes();
    return IntStream.range(0, homes.size())
        .filter(home -> homes.get(home).members().contains(w(worker)))
        .boxed()
        .toList();
  }
}
