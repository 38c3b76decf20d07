package io.stowage.protocol.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** An RPC method, which takes one request and returns one response. */
public record Method<Q, A>(String name, Form<Q> question, Form<A> answer) {
  /** Defines a method whose request and response are protobuf messages. */
  public static <Q extends MessageLite, A extends MessageLite> Method<Q, A> of(
      String name, Parser<Q> question, Parser<A> answer) {
    return new Method<>(name, Form.of(question), Form.of(answer));
  }

  /** The name that identifies this method among all the services on one port. */
  String subjectAt(String service) {
    return service + ": " + name;
  }
}
