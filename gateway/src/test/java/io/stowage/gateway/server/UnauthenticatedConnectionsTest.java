package io.stowage.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnauthenticatedConnectionsTest {
  @Test
  void aFloodFromOneHostEvictsOnlyThatHostsConnections() {
    UnauthenticatedConnections unauthenticated =
        new UnauthenticatedConnections(ConnectionLimits.DEFAULT);
    List<String> evicted = new ArrayList<>();
    unauthenticated.add(from("192.0.2.1"), () -> evicted.add("the administrator"));
    for (int i = 0; i < 2 * ConnectionLimits.DEFAULT.handshakes(); i++) {
      unauthenticated.add(from("192.0.2.2"), () -> evicted.add("a stranger"));
    }

    assertThat(evicted)
        .hasSize(ConnectionLimits.DEFAULT.handshakes() + 1)
        .containsOnly("a stranger");
  }

  private static Socket from(String host) {
    InetAddress address = InetAddress.ofLiteral(host);
    return new Socket() {
      @Override
      public InetAddress getInetAddress() {
        return address;
      }
    };
  }
}
