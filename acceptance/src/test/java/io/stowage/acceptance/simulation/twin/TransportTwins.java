package io.stowage.acceptance.simulation.twin;

import io.stowage.acceptance.simulation.machine.Network;
import io.stowage.acceptance.simulation.machine.Node;
import io.stowage.acceptance.simulation.machine.World;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Service;
import io.stowage.protocol.rpc.Switchboard;
import io.stowage.protocol.rpc.TrafficClass;
import io.stowage.protocol.rpc.Transport;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Shims that send RPCs over the simulated network, where a node's host name is the node's name. */
public final class TransportTwins {
  private TransportTwins() {}

  public static Address serve(Transport real, Address listen, Service... services) {
    listen(World.current().running(), services);
    return listen;
  }

  public static CompletableFuture<byte[]> send(
      Transport real,
      Address peer,
      TrafficClass traffic,
      String subject,
      byte[] question,
      Optional<Duration> deadline) {
    return new Call(World.current(), peer.host(), subject).start(question, deadline);
  }

  public static CompletableFuture<Boolean> probe(Transport real, Address peer) {
    Node caller = World.current().running();
    return CompletableFuture.completedFuture(caller.network().connects(caller.name(), peer.host()));
  }

  public static void listen(Node node, Service... services) {
    node.network().listen(new Network.Listener(node, new Switchboard(services)));
  }
}
