package io.stowage.catalog.server;

import io.stowage.catalog.disk.CatalogMemberFolder;
import io.stowage.catalog.raft.CatalogRaftGroup;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * The configuration of one catalog member.
 *
 * @param advertise where the others reach it; one of the seeds, and the same at every start
 * @param seeds all the members: 1, 3 or 5
 * @param founding whether the cluster is new or just restored. Say so to every member at that
 *     start, and never again: it is all that tells a new cluster from one that has lost every disk.
 */
public record CatalogConfig(
    String name,
    String machine,
    NodeAddress listen,
    NodeAddress advertise,
    List<NodeAddress> seeds,
    Path data,
    ClusterSecrets secrets,
    boolean founding) {
  public CatalogConfig {
    seeds = seeds.stream().distinct().sorted().toList();
    if (!Set.of(1, 3, 5).contains(seeds.size()) || !seeds.contains(advertise)) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the seeds %s must be 1, 3 or 5 catalog members, with this one (%s) among them"
              .formatted(seeds, advertise));
    }
  }

  CatalogRaftGroup group() {
    return new CatalogRaftGroup(secrets.clusterId(), seeds, seeds.indexOf(advertise));
  }

  CatalogMemberFolder openFolder() throws IOException {
    return CatalogMemberFolder.open(
        data, new CatalogMemberFolder.MemberIdentity(secrets.clusterId(), seeds, advertise));
  }
}
