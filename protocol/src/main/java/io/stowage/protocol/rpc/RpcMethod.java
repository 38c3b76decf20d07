package io.stowage.protocol.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** An RPC method, which takes one request and returns one response. */
public record RpcMethod<Q, A>(
    String name, RpcMessageCodec<Q> request, RpcMessageCodec<A> response) {
  /** Defines a method whose request and response are protobuf messages. */
  public static <Q extends MessageLite, A extends MessageLite> RpcMethod<Q, A> of(
      String name, Parser<Q> request, Parser<A> answer) {
    return new RpcMethod<>(name, RpcMessageCodec.of(request), RpcMessageCodec.of(answer));
  }

  /** The same method, for a server that encodes the responses itself. */
  public RpcMethod<Q, byte[]> withEncodedResponse() {
    return new RpcMethod<>(name, request, RpcMessageCodec.BYTES);
  }

  /** The name that identifies this method among all the services on one port. */
  String subjectAt(String service) {
    return service + ": " + name;
  }
}
