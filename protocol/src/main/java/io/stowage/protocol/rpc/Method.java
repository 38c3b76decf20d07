package io.stowage.protocol.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** A kind of call: one question, and one answer. */
public record Method<Q, A>(String name, Form<Q> question, Form<A> answer) {
  /** For a question and an answer that are protobuf messages. */
  public static <Q extends MessageLite, A extends MessageLite> Method<Q, A> of(
      String name, Parser<Q> question, Parser<A> answer) {
    return new Method<>(name, Form.of(question), Form.of(answer));
  }

  /** What a call of this method is known by, among all that one port serves. */
  String subjectAt(String service) {
    return service + ": " + name;
  }
}
