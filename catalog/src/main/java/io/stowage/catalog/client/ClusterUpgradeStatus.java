package io.stowage.catalog.client;

import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The cluster's version and the releases that its nodes run, as they were when it was read. */
public record ClusterUpgradeStatus(int clusterVersion, List<NodeRelease> nodes) {
  /**
   * One node.
   *
   * @param release the release that the node was last seen to run. It is unknown for a catalog
   *     member that is down.
   */
  public record NodeRelease(String name, boolean up, Optional<SoftwareRelease> release) {}

  public static ClusterUpgradeStatus read(Catalog catalog) {
    ClusterTopology topology = catalog.topology();
    List<NodeRelease> nodes = new ArrayList<>();
    for (CatalogMember member : catalog.members()) {
      boolean up = member.state() == CatalogMember.State.UP;
      nodes.add(new NodeRelease(member.name(), up, member.release()));
    }
    for (var coordinator : topology.coordinators()) {
      nodes.add(
          new NodeRelease(
              coordinator.id().name(), coordinator.alive(), Optional.of(coordinator.release())));
    }
    for (var worker : topology.workers().values()) {
      boolean up = worker.state() != WorkerState.DEAD;
      nodes.add(new NodeRelease(worker.id().name(), up, Optional.of(worker.spec().release())));
    }
    return new ClusterUpgradeStatus(topology.clusterVersion(), nodes);
  }

  /** The newest version that any node could work at. */
  public int target() {
    return nodes.stream()
        .flatMap(node -> node.release().stream())
        .mapToInt(SoftwareRelease::newestVersion)
        .reduce(clusterVersion, Math::max);
  }

  /** The nodes that are not known to support the target. */
  public List<NodeRelease> behind() {
    int target = target();
    return nodes.stream()
        .filter(node -> node.release().filter(release -> release.supports(target)).isEmpty())
        .toList();
  }

  /**
   * Raises the cluster's version to the target, permanently. The catalog checks its live workers
   * and coordinators again as it does so. It cannot check its own members: one that has been rolled
   * back since stops at this command.
   *
   * @param ignoreDown whether to go on without nodes that are down; they are refused from then on,
   *     until they are upgraded
   */
  public int finalizeAt(Catalog catalog, boolean ignoreDown) {
    List<String> blocking =
        behind().stream().filter(node -> node.up() || !ignoreDown).map(NodeRelease::name).toList();
    if (target() > clusterVersion && !blocking.isEmpty()) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "version %d is not supported by %s; upgrade them first, or add --ignore-down if they are down and will stay so"
              .formatted(target(), String.join(", ", blocking)));
    }
    return catalog.call(new MembershipCatalogCommand.RaiseClusterVersion(target()));
  }
}
