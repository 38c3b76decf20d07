package io.stowage.catalog.codec;

import com.google.common.base.CaseFormat;
import com.google.common.base.Throwables;
import com.google.common.reflect.TypeToken;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.version.VersionedMessageCodec;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Binds Java types to messages, by the rules that {@link ProtoCodec} lists. */
final class ProtoMessageBinder {
  private ProtoMessageBinder() {}

  static ProtoMessageBinding bind(TypeToken<?> type, Message prototype) {
    Class<?> raw = type.getRawType();
    if (ProtoFieldBinding.isContainer(raw)) {
      return wrapper(type, prototype);
    }
    return raw.isSealed() ? choice(raw, prototype) : record(raw, prototype);
  }

  /** The field that is named after a record component or a class. */
  static FieldDescriptor field(Descriptor message, String javaName) {
    FieldDescriptor field = message.findFieldByName(fieldName(javaName));
    if (field == null) {
      throw mismatch(message, "needs a field " + fieldName(javaName));
    }
    return field;
  }

  private static ProtoMessageBinding wrapper(TypeToken<?> type, Message prototype) {
    Descriptor message = prototype.getDescriptorForType();
    requireFieldCount(message, 1, type.getRawType());
    ProtoFieldBinding only = new ProtoFieldBinding(type, prototype, message.getFields().getFirst());
    return ProtoMessageBinding.ofOnly(message.getName(), only);
  }

  private static ProtoMessageBinding record(Class<?> type, Message prototype) {
    Descriptor message = prototype.getDescriptorForType();
    if (!type.isRecord()) {
      throw mismatch(message, "cannot hold a " + type.getName());
    }
    List<RecordComponent> components = List.of(type.getRecordComponents());
    List<ProtoFieldBinding> fields =
        components.stream()
            .map(
                each ->
                    new ProtoFieldBinding(
                        TypeToken.of(each.getGenericType()),
                        prototype,
                        field(message, each.getName())))
            .toList();
    requireFieldCount(message, fields.size(), type);
    Method[] accessors =
        components.stream().map(RecordComponent::getAccessor).toArray(Method[]::new);
    AccessibleObject.setAccessible(accessors, true);
    Class<?>[] parameters = components.stream().map(RecordComponent::getType).toArray(Class[]::new);
    Constructor<?> constructor =
        Stream.of(type.getDeclaredConstructors())
            .filter(each -> Arrays.equals(each.getParameterTypes(), parameters))
            .findAny()
            .orElseThrow();
    constructor.setAccessible(true);
    return ProtoMessageBinding.ofParts(
        message.getName(),
        fields,
        (value, part) -> {
          try {
            return accessors[part].invoke(value);
          } catch (ReflectiveOperationException e) {
            throw unchecked(e);
          }
        },
        parts -> {
          try {
            return constructor.newInstance(parts);
          } catch (ReflectiveOperationException e) {
            throw unchecked(e);
          }
        });
  }

  private static ProtoMessageBinding choice(Class<?> type, Message prototype) {
    Descriptor message = prototype.getDescriptorForType();
    Map<Class<?>, ProtoFieldBinding> byRecord = new HashMap<>();
    Map<Integer, ProtoFieldBinding> byField = new HashMap<>();
    for (Class<?> each : cases(type, message).toList()) {
      FieldDescriptor field = field(message, each.getSimpleName());
      if (field.getRealContainingOneof() == null) {
        throw mismatch(message, "needs %s inside its oneof".formatted(field.getName()));
      }
      ProtoFieldBinding binding = new ProtoFieldBinding(TypeToken.of(each), prototype, field);
      byField.put(field.getNumber(), binding);
      records(each).forEach(record -> byRecord.put(record, binding));
    }
    requireFieldCount(message, byField.size(), type);
    return new ProtoMessageBinding(
        message.getName(),
        (value, out) -> Objects.requireNonNull(byRecord.get(value.getClass())).write(value, out),
        in -> {
          int tag = in.readTag();
          ProtoFieldBinding chosen = byField.get(WireFormat.getTagFieldNumber(tag));
          if (chosen == null) {
            throw new StowageException(
                SqlState.PROTOCOL_VIOLATION,
                "this release does not know this kind of " + message.getName());
          }
          Object value = chosen.read(tag, in, null);
          if (!in.isAtEnd()) {
            throw VersionedMessageCodec.unknownFields(message.getName());
          }
          return value;
        });
  }

  /**
   * Returns the subtypes that have a field in the oneof. A sealed subtype without a field of its
   * own is replaced by its subtypes.
   */
  private static Stream<Class<?>> cases(Class<?> type, Descriptor message) {
    return Stream.of(type.getPermittedSubclasses())
        .flatMap(
            each ->
                each.isSealed() && message.findFieldByName(fieldName(each.getSimpleName())) == null
                    ? cases(each, message)
                    : Stream.of(each));
  }

  /** All the records that are of this type. */
  static Stream<Class<?>> records(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(ProtoMessageBinder::records)
        : Stream.of(type);
  }

  /** Requires every field to be bound, since the value of an unbound field would be lost. */
  private static void requireFieldCount(Descriptor message, int bound, Class<?> type) {
    if (message.getFields().size() != bound) {
      throw mismatch(message, "has a field for which %s has no place".formatted(type.getName()));
    }
  }

  private static String fieldName(String javaName) {
    return CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, javaName);
  }

  private static IllegalStateException unchecked(ReflectiveOperationException failure) {
    Throwables.throwIfUnchecked(Objects.requireNonNullElse(failure.getCause(), failure));
    return new IllegalStateException(failure);
  }

  private static IllegalStateException mismatch(Descriptor message, String problem) {
    return new IllegalStateException(
        "the message %s in %s %s"
            .formatted(message.getFullName(), message.getFile().getName(), problem));
  }
}
