package io.stowage.cli.node;

import io.stowage.coordinator.node.CoordinatorConfig;
import io.stowage.coordinator.node.CoordinatorNode;
import io.stowage.gateway.login.Accounts;
import io.stowage.gateway.server.Gateway;
import io.stowage.gateway.server.Limits;
import io.stowage.protocol.rpc.Secrets;

/** A coordinator, with the gateway in front of it. */
record CoordinatorRole(CoordinatorNode coordinator, Gateway gateway) implements Service {
  static Service start(NodeSpec node, Secrets secrets) {
    CoordinatorNode coordinator =
        CoordinatorNode.start(
            new CoordinatorConfig(
                node.name(),
                node.listen(),
                node.advertise(),
                node.seeds(),
                node.machine(),
                node.data(),
                secrets,
                node.maxQueued()));
    Accounts accounts =
        new Accounts(secrets.adminPassword(), secrets.clusterId(), coordinator::accountOf);
    return new CoordinatorRole(
        coordinator,
        Gateway.start(node.sql().orElseThrow(), accounts, coordinator::session, Limits.DEFAULT));
  }

  @Override
  public boolean isUp() {
    return coordinator.isUp();
  }

  @Override
  public void close() {
    gateway.close();
    coordinator.close();
  }
}
