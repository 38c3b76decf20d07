package io.stowage.catalog.codec;

import com.google.common.reflect.TypeToken;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.stowage.protocol.wire.ProtoEnumMapping;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes a Java value into one field of a message, and reads it from there. */
record ProtoFieldBinding(
    BiConsumer<Object, Message.Builder> writer, Function<Message, Object> reader) {
  /**
   * Creates the binding, and fails unless this field of {@code owner} can hold every value of the
   * type.
   */
  static ProtoFieldBinding of(TypeToken<?> type, Message owner, FieldDescriptor field) {
    Class<?> raw = type.getRawType();
    require(field.isRepeated() == isCollection(raw), type, field);
    if (raw == Optional.class) {
      require(field.hasPresence(), type, field);
      return optional(element(argument(type, 0), owner, field), field);
    }
    if (raw == OptionalLong.class) {
      return of(new TypeToken<Optional<Long>>() {}, owner, field).asOptionalLong();
    }
    if (Map.class.isAssignableFrom(raw)) {
      require(field.isMapField(), type, field);
      return map(type, prototype(owner, field), field);
    }
    if (field.isRepeated()) {
      return collection(raw, element(argument(type, 0), owner, field), field);
    }
    ProtoValueBinding value = element(type, owner, field);
    return new ProtoFieldBinding(
        (java, to) -> setUnlessEmpty(to, field, value.toProto().apply(java)),
        from -> value.fromProto().apply(from.getField(field)));
  }

  /**
   * Leaves an empty message unset, so that a record without it has the bytes that earlier releases
   * stored.
   */
  private static void setUnlessEmpty(Message.Builder to, FieldDescriptor field, Object value) {
    boolean empty = value instanceof Message message && message.getSerializedSize() == 0;
    if (!empty || field.getContainingOneof() != null) {
      to.setField(field, value);
    }
  }

  /** Whether the type is an optional or a collection. */
  static boolean isContainer(Class<?> type) {
    return type == Optional.class || isCollection(type);
  }

  private static boolean isCollection(Class<?> type) {
    return type == List.class || type == Set.class || type == Map.class || type == SortedMap.class;
  }

  private static ProtoFieldBinding optional(ProtoValueBinding element, FieldDescriptor field) {
    return new ProtoFieldBinding(
        (java, to) ->
            ((Optional<?>) java).map(element.toProto()).ifPresent(it -> to.setField(field, it)),
        from ->
            from.hasField(field)
                ? Optional.of(element.fromProto().apply(from.getField(field)))
                : Optional.empty());
  }

  private ProtoFieldBinding asOptionalLong() {
    return new ProtoFieldBinding(
        (java, to) -> writer.accept(((OptionalLong) java).stream().boxed().findAny(), to),
        from -> ((Optional<?>) reader.apply(from)).stream().mapToLong(Long.class::cast).findAny());
  }

  private static ProtoFieldBinding collection(
      Class<?> type, ProtoValueBinding element, FieldDescriptor field) {
    return new ProtoFieldBinding(
        (java, to) ->
            ((Collection<?>) java)
                .forEach(each -> to.addRepeatedField(field, element.toProto().apply(each))),
        from -> {
          List<Object> all = elements(from, field).map(element.fromProto()).toList();
          return type == Set.class ? Collections.unmodifiableSet(new LinkedHashSet<>(all)) : all;
        });
  }

  private static ProtoFieldBinding map(TypeToken<?> type, Message entry, FieldDescriptor field) {
    List<FieldDescriptor> keyAndValue = field.getMessageType().getFields();
    FieldDescriptor keyField = keyAndValue.getFirst();
    FieldDescriptor valueField = keyAndValue.getLast();
    ProtoValueBinding keys = element(argument(type, 0), entry, keyField);
    ProtoValueBinding values = element(argument(type, 1), entry, valueField);
    boolean sorted = type.getRawType() == SortedMap.class;
    return new ProtoFieldBinding(
        (java, to) ->
            ((Map<?, ?>) java)
                .forEach(
                    (key, value) ->
                        to.addRepeatedField(
                            field,
                            entry
                                .newBuilderForType()
                                .setField(keyField, keys.toProto().apply(key))
                                .setField(valueField, values.toProto().apply(value))
                                .build())),
        from -> {
          Map<Object, Object> map = sorted ? new TreeMap<>() : new LinkedHashMap<>();
          for (Message each : elements(from, field).map(Message.class::cast).toList()) {
            map.put(
                keys.fromProto().apply(each.getField(keyField)),
                values.fromProto().apply(each.getField(valueField)));
          }
          return map;
        });
  }

  /**
   * Returns the binding for the value of a singular field, or for each element of a repeated field.
   */
  private static ProtoValueBinding element(
      TypeToken<?> type, Message owner, FieldDescriptor field) {
    Class<?> java = type.wrap().getRawType();
    return switch (field.getJavaType()) {
      case MESSAGE -> ProtoMessageBindings.of(type, prototype(owner, field));
      case ENUM -> {
        require(java.isEnum(), type, field);
        yield enumeration(java, field);
      }
      default ->
          BuiltInProtoBindings.between(java, scalarClass(field))
              .orElseThrow(() -> mismatch(type, field));
    };
  }

  @SuppressWarnings("unchecked") // The caller has checked that the type is an enum.
  private static <E extends Enum<E>> ProtoValueBinding enumeration(
      Class<?> type, FieldDescriptor field) {
    ProtoEnumMapping<E> numbers = new ProtoEnumMapping<>((Class<E>) type, field.getEnumType());
    return ProtoValueBinding.of(
        (Class<E>) type,
        EnumValueDescriptor.class,
        constant -> field.getEnumType().findValueByNumber(numbers.encode(constant)),
        value -> numbers.decode(value.getNumber()));
  }

  private static Class<?> scalarClass(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case BOOLEAN -> Boolean.class;
      case INT -> Integer.class;
      case LONG -> Long.class;
      case DOUBLE -> Double.class;
      case STRING -> String.class;
      default -> ByteString.class;
    };
  }

  private static Stream<?> elements(Message message, FieldDescriptor field) {
    return ((List<?>) message.getField(field)).stream();
  }

  private static Message prototype(Message owner, FieldDescriptor field) {
    return owner.newBuilderForType().newBuilderForField(field).getDefaultInstanceForType();
  }

  private static TypeToken<?> argument(TypeToken<?> type, int position) {
    return type.resolveType(type.getRawType().getTypeParameters()[position]);
  }

  private static void require(boolean fits, TypeToken<?> type, FieldDescriptor field) {
    if (!fits) {
      throw mismatch(type, field);
    }
  }

  private static IllegalStateException mismatch(TypeToken<?> type, FieldDescriptor field) {
    return new IllegalStateException(
        "the field %s in %s cannot hold a %s"
            .formatted(field.getFullName(), field.getFile().getName(), type));
  }
}
