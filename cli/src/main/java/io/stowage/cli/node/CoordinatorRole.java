package io.stowage.cli.node;

import io.stowage.coordinator.node.CoordinatorConfig;
import io.stowage.coordinator.node.CoordinatorNode;
import io.stowage.gateway.login.Accounts;
import io.stowage.gateway.login.ClientTls;
import io.stowage.gateway.server.Gateway;
import io.stowage.gateway.server.Limits;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Secrets;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Runs a coordinator, and the gateway in front of it. */
record CoordinatorRole(CoordinatorNode coordinator, Gateway gateway) implements Service {
  static Service start(NodeSpec node, Secrets secrets) {
    ClientTls tls = clientTls(node, secrets);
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
                node.maxQueued(),
                Duration.ofSeconds(node.copyDeadlineSeconds())));
    Accounts accounts =
        new Accounts(secrets.adminPassword(), secrets.clusterId(), coordinator::accountOf);
    return new CoordinatorRole(
        coordinator,
        Gateway.start(
            node.sql().orElseThrow(), accounts, tls, coordinator::session, Limits.DEFAULT));
  }

  private static ClientTls clientTls(NodeSpec node, Secrets secrets) {
    Address sql = node.sql().orElseThrow();
    List<String> hosts =
        Stream.concat(
                node.sqlTls().hosts().stream(),
                Stream.of(
                    sql.host(), node.advertise().host(), node.machine(), "localhost", "127.0.0.1"))
            .map(host -> host.replaceAll("[\\[\\]]", ""))
            .filter(host -> host.matches("[\\w.:*-]+"))
            .distinct()
            .toList();
    return new ClientTls(
        secrets.keyring(),
        new ClientTls.Options(hosts, node.sqlTls().certificate(), node.sqlTls().optional()),
        sql.isLoopback());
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
