package io.stowage.catalog.codec;

import java.util.function.Function;

/** Converts a Java value to the value that a protobuf field holds for it, and back. */
record Binding(Function<Object, Object> toProto, Function<Object, Object> fromProto) {
  static final Binding IDENTITY = new Binding(value -> value, value -> value);

  static <J, P> Binding of(
      Class<J> java, Class<P> proto, Function<J, P> toProto, Function<P, J> fromProto) {
    return new Binding(
        value -> toProto.apply(java.cast(value)), value -> fromProto.apply(proto.cast(value)));
  }
}
