package io.stowage.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnauthenticatedConnectionsTest {
  @Test
  void aFloodFromOneHostEvictsOnlyThatHostsConnections() {
    UnauthenticatedConnections unauthenticated =
        new UnauthenticatedConnections(
            ConnectionLimits.DEFAULT.handshakes(), ConnectionLimits.DEFAULT.handshakeTime());
    List<String> evicted = new ArrayList<>();
    unauthenticated.add(
        new Object(), InetAddress.ofLiteral("192.0.2.1"), () -> evicted.add("the administrator"));
    for (int i = 0; i < 2 * ConnectionLimits.DEFAULT.handshakes(); i++) {
      unauthenticated.add(
          new Object(), InetAddress.ofLiteral("192.0.2.2"), () -> evicted.add("a stranger"));
    }

    assertThat(evicted)
        .hasSize(ConnectionLimits.DEFAULT.handshakes() + 1)
        .containsOnly("a stranger");
  }
}
