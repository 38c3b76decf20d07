package io.stowage.cli.node;

import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps other accounts from the ports of a local cluster's coordinators, while those are down.
 * Every node has one. A process that listened there could ask a client for its password, or relay
 * its login to another coordinator and keep the session.
 *
 * <p>It binds each port with SO_REUSEPORT, which Linux then shares only within the account. It does
 * not listen, so every connection goes to the port's coordinator, and is refused while that is
 * down.
 */
public final class PortGuard {
  private static final int CONNECT_TIMEOUT_MS = 1000;
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(500);

  private final NodeLaunchSpec node;

  private final Map<NodeAddress, SocketChannel> held = new HashMap<>();

  private PortGuard(NodeLaunchSpec node) {
    this.node = node;
  }

  /** Takes the ports in the background, as soon as it can. */
  static PortGuard start(NodeLaunchSpec node) {
    var guard = new PortGuard(node);
    Thread.startVirtualThread(
        () -> {
          while (!guard.hold()) {
            LockSupport.parkNanos(BETWEEN_TRIES.toNanos());
          }
        });
    return guard;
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

  /**
   * Binds the ports that are listed now, until the process ends. Returns whether it has them all.
   */
  synchronized boolean hold() {
    if (node.guardedPorts().isEmpty()) {
      return true;
    }

    try {
      return Files.readAllLines(node.guardedPorts().get()).stream()
          .map(NodeAddress::parse)
          .filter(port -> !node.loginAddresses().contains(port))
          .map(this::hold)
          .reduce(true, Boolean::logicalAnd);
    } catch (IOException _) {
      return false;
    }
  }

  private boolean hold(NodeAddress port) {
    try {
      if (!held.containsKey(port)) {
        // With SO_REUSEADDR, anybody could bind a port on which nothing listens.
        held.put(port, shared(port, false));
      }
      return true;
    } catch (IOException _) {
      // Another process has it, and does not share it.
      return false;
    }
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
