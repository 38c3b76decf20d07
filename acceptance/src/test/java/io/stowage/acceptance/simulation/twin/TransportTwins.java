package io.stowage.acceptance.simulation.twin;

import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.stowage.acceptance.simulation.machine.Network;
import io.stowage.acceptance.simulation.machine.Node;
import io.stowage.acceptance.simulation.machine.World;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.RpcErrors;
import io.stowage.protocol.rpc.Transport;
import java.util.HashMap;
import java.util.Map;

/** gRPC over the simulated network, on which a node's host name is its own name. */
public final class TransportTwins {
  private TransportTwins() {}

  public static Address serve(Transport real, Address listen, BindableService... services) {
    listen(World.current().running(), services);
    return listen;
  }

  public static Channel channel(Transport real, Address peer) {
    return new Channel() {
      @Override
      public <Q, A> ClientCall<Q, A> newCall(MethodDescriptor<Q, A> method, CallOptions options) {
        return new OutgoingCall<>(World.current(), peer.host(), method, options);
      }

      @Override
      public String authority() {
        return peer.toString();
      }
    };
  }

  public static void listen(Node node, BindableService... services) {
    Map<String, ServerMethodDefinition<?, ?>> methods = new HashMap<>();
    for (BindableService service : services) {
      ServerInterceptors.intercept(service, new RpcErrors())
          .getMethods()
          .forEach(method -> methods.put(method.getMethodDescriptor().getFullMethodName(), method));
    }
    node.network().listen(new Network.Listener(node, methods));
  }
}
