package io.stowage.cli.node;

import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps other accounts from the ports of a local cluster's other coordinators, while those are
 * down. A process that listened there could relay a client's login to this coordinator, and keep
 * the session.
 *
 * <p>It binds each port with SO_REUSEPORT, which Linux then shares only within the account. It does
 * not listen, so every connection goes to the port's coordinator, and is refused while that is
 * down.
 */
public final class PortGuard {
  private static final int CONNECT_TIMEOUT_MS = 1000;

  private final List<NodeAddress> ports;
  private final Map<NodeAddress, SocketChannel> held = new HashMap<>();

  PortGuard(List<NodeAddress> ports) {
    this.ports = ports;
  }

  /** Whether a coordinator can listen on a port that may be guarded. */
  public static boolean isVacant(NodeAddress port) {
    try (Socket _ = shared(port, true).socket();
        Socket caller = new Socket()) {
      caller.connect(port.resolve(), CONNECT_TIMEOUT_MS);
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }

  /** Binds the ports that it can, until the process ends. Returns whether it has them all. */
  synchronized boolean hold() {
    for (NodeAddress port : ports) {
      try {
        if (!held.containsKey(port)) {
          // With SO_REUSEADDR, anybody could bind a port on which nothing listens.
          held.put(port, shared(port, false));
        }
      } catch (IOException _) {
        // Its coordinator was started when it was the only one, and does not share the port.
      }
    }
    return held.size() == ports.size();
  }

  private static SocketChannel shared(NodeAddress port, boolean reuseAddress) throws IOException {
    SocketChannel socket = SocketChannel.open();
    try {
      return socket
          .setOption(StandardSocketOptions.SO_REUSEPORT, true)
          .setOption(StandardSocketOptions.SO_REUSEADDR, reuseAddress)
          .bind(port.resolve());
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }
}
