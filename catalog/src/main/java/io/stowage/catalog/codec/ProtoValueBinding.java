package io.stowage.catalog.codec;

import java.util.function.Function;

/** Converts a Java value to the value that a protobuf field holds for it, and back. */
record ProtoValueBinding(Function<Object, Object> toProto, Function<Object, Object> fromProto) {
  static final ProtoValueBinding IDENTITY = new ProtoValueBinding(value -> value, value -> value);

  static <J, P> ProtoValueBinding of(
      Class<J> java, Class<P> proto, Function<J, P> toProto, Function<P, J> fromProto) {
    return new ProtoValueBinding(
        value -> toProto.apply(java.cast(value)), value -> fromProto.apply(proto.cast(value)));
  }
}
