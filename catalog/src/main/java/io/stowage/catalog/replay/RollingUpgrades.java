package io.stowage.catalog.replay;

import io.stowage.catalog.node.RegisteredCoordinator;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.stream.Stream;

/** Up to version 5, {@code RaiseClusterVersion} changed the version of a running cluster. */
public final class RollingUpgrades {
  private RollingUpgrades() {}

  public static void requireSupportByLiveNodes(ClusterTopology topology, int version) {
    Stream<SoftwareRelease> live =
        Stream.concat(
            topology.liveCoordinators().stream().map(RegisteredCoordinator::release),
            topology.workers().values().stream()
                .filter(worker -> worker.state() != WorkerState.DEAD)
                .map(worker -> worker.spec().release()));
    if (version > topology.clusterVersion()
        && !live.allMatch(release -> release.supports(version))) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "version %d is not supported by every node".formatted(version));
    }
  }
}
