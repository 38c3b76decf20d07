package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.CopysetScatterPolicy;
import io.stowage.catalog.reply.GroupFamily;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupSitesTest {
  private static final long SMALL_SET = 500 << 20;

  private final ClusterTopology topology = topologyOf(1000);
  private final GroupSites sites = new GroupSites();

  private static ClusterTopology topologyOf(int machines) {
    SortedMap<WorkerId, RegisteredWorker> workers = new TreeMap<>();
    for (int i = 0; i < machines; i++) {
      var spec =
          new WorkerSpec(new WorkerId("w" + i), NodeAddress.loopback(1), "m" + i, "", 1, 1 << 30);
      workers.put(spec.id(), new RegisteredWorker(spec, 1, "", WorkerState.UP, false, 0));
    }
    ClusterPlacement placement =
        CopysetScatterPolicy.of(workers.values().stream().map(RegisteredWorker::spec).toList())
            .first();
    return new ClusterTopology(1, workers, List.of(), placement, 1);
  }

  private static GroupFamily emptyFamily(int set) {
    return new GroupFamily(GroupFamily.idOf("ann", "set%d.t".formatted(set)), List.of(), 0);
  }

  private long machinesOf(Stream<ColocationGroup> groups) {
    return groups
        .flatMap(group -> topology.placement().homesOf(group).stream())
        .flatMap(copyset -> copyset.members().stream())
        .distinct()
        .count();
  }

  @Test
  void thirtySetsThatAreLoadedAtOnceShareFewMachines() {
    long byChance =
        machinesOf(
            IntStream.range(0, 30).mapToObj(set -> emptyFamily(set).groupFor(topology, SMALL_SET)));
    long apart =
        machinesOf(
            IntStream.range(0, 30)
                .mapToObj(
                    set ->
                        sites
                            .addTo(emptyFamily(set), true, topology, Stream::empty)
                            .groupFor(topology, SMALL_SET)));

    assertThat(byChance).isLessThan(30 * 24 * 3 / 4);
    assertThat(apart).isGreaterThan(30 * 24 * 9 / 10);
  }

  @Test
  void aGroupKeepsItsCopysetsAsItWidensAlsoUnderANewLeader() {
    ColocationGroup other = emptyFamily(1).groupFor(topology, SMALL_SET);
    ColocationGroup first =
        sites.addTo(emptyFamily(0), true, topology, () -> Stream.of(other)).groupFor(topology, 0);
    assertThat(
            sites
                .addTo(emptyFamily(0), true, topology, Stream::empty)
                .groupFor(topology, SMALL_SET)
                .refines(first))
        .isTrue();

    GroupFamily family =
        new GroupSites()
            .addTo(emptyFamily(0).with(first, 0), true, topology, () -> Stream.of(other));
    ColocationGroup wider = family.groupFor(topology, SMALL_SET);
    assertThat(wider.points()).hasSize(8);
    assertThat(wider.refines(first)).isTrue();
    assertThat(machinesOf(Stream.of(wider, other))).isEqualTo(48);
  }
}
