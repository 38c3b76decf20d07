package io.stowage.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LobbyTest {
  @Test
  void aFloodFromOneHostEvictsOnlyThatHostsConnections() {
    Lobby lobby = new Lobby(Limits.DEFAULT);
    List<String> evicted = new ArrayList<>();
    lobby.enter(from("192.0.2.1"), () -> evicted.add("the administrator"));
    for (int i = 0; i < 2 * Limits.DEFAULT.handshakes(); i++) {
      lobby.enter(from("192.0.2.2"), () -> evicted.add("a stranger"));
    }

    assertThat(evicted).hasSize(Limits.DEFAULT.handshakes() + 1).containsOnly("a stranger");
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
