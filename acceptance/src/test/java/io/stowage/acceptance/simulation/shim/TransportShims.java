package io.stowage.acceptance.simulation.shim;

import io.stowage.acceptance.simulation.machine.SimulatedNetwork;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcDispatcher;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.rpc.RpcTransport.KnockAnswer;
import io.stowage.protocol.rpc.TrafficClass;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Shims that send RPCs over the simulated network, where a node's host name is the node's name. */
public final class TransportShims {
  private TransportShims() {}

  public static NodeAddress serve(RpcTransport real, NodeAddress listen, RpcService... services) {
    listen(SimulationEventLoop.current().running(), services);
    return listen;
  }

  public static CompletableFuture<byte[]> send(
      RpcTransport real,
      NodeAddress peer,
      TrafficClass traffic,
      String subject,
      byte[] question,
      Optional<Duration> deadline) {
    return new SimulatedRpcCall(SimulationEventLoop.current(), peer.host(), subject)
        .start(question, deadline);
  }

  public static CompletableFuture<Boolean> probe(RpcTransport real, NodeAddress peer) {
    SimulatedProcess caller = SimulationEventLoop.current().running();
    return CompletableFuture.completedFuture(caller.network().connects(caller.name(), peer.host()));
  }

  public static CompletableFuture<KnockAnswer> knock(RpcTransport real, NodeAddress peer) {
    SimulatedProcess caller = SimulationEventLoop.current().running();
    if (caller.network().refuses(caller.name(), peer.host())) {
      return CompletableFuture.completedFuture(KnockAnswer.REFUSED);
    }
    return probe(real, peer)
        .thenApply(accepted -> accepted ? KnockAnswer.ACCEPTED : KnockAnswer.NONE);
  }

  public static CompletableFuture<Void> caughtUp(RpcTransport real) {
    return CompletableFuture.completedFuture(null);
  }

  public static void listen(SimulatedProcess process, RpcService... services) {
    process.network().listen(new SimulatedNetwork.Listener(process, new RpcDispatcher(services)));
  }
}
