package io.stowage.catalog.codec;

import com.google.common.base.CaseFormat;
import com.google.common.base.Throwables;
import com.google.common.reflect.TypeToken;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Binds Java types to messages, by the rules that {@link ProtoCodec} lists. */
final class ProtoMessageBindings {
  private ProtoMessageBindings() {}

  static ProtoValueBinding of(TypeToken<?> type, Message prototype) {
    Class<?> raw = type.getRawType();
    return BuiltInProtoBindings.between(raw, prototype.getClass())
        .orElseGet(
            () -> {
              if (ProtoFieldBinding.isContainer(raw)) {
                return wrapper(type, prototype);
              }
              return raw.isSealed() ? choice(raw, prototype) : record(raw, prototype);
            });
  }

  /** The field that is named after a record component or a class. */
  static FieldDescriptor field(Descriptor message, String javaName) {
    FieldDescriptor field = message.findFieldByName(fieldName(javaName));
    if (field == null) {
      throw mismatch(message, "needs a field " + fieldName(javaName));
    }
    return field;
  }

  private static ProtoValueBinding wrapper(TypeToken<?> type, Message prototype) {
    Descriptor message = prototype.getDescriptorForType();
    requireFieldCount(message, 1, type.getRawType());
    ProtoFieldBinding only = ProtoFieldBinding.of(type, prototype, message.getFields().getFirst());
    return new ProtoValueBinding(
        value -> messageOf(only, value, prototype), from -> only.reader().apply((Message) from));
  }

  private static ProtoValueBinding record(Class<?> type, Message prototype) {
    Descriptor message = prototype.getDescriptorForType();
    if (!type.isRecord()) {
      throw mismatch(message, "cannot hold a " + type.getName());
    }
    List<RecordComponent> components = List.of(type.getRecordComponents());
    List<ProtoFieldBinding> fields =
        components.stream()
            .map(
                each ->
                    ProtoFieldBinding.of(
                        TypeToken.of(each.getGenericType()),
                        prototype,
                        field(message, each.getName())))
            .toList();
    requireFieldCount(message, fields.size(), type);
    List<Method> accessors = components.stream().map(RecordComponent::getAccessor).toList();
    accessors.forEach(accessor -> accessor.setAccessible(true));
    Class<?>[] parameters = components.stream().map(RecordComponent::getType).toArray(Class[]::new);
    Constructor<?> constructor = reflectively(() -> type.getDeclaredConstructor(parameters));
    constructor.setAccessible(true);
    return new ProtoValueBinding(
        value -> {
          Message.Builder to = prototype.newBuilderForType();
          for (int i = 0; i < fields.size(); i++) {
            Method accessor = accessors.get(i);
            fields.get(i).writer().accept(reflectively(() -> accessor.invoke(value)), to);
          }
          return to.build();
        },
        from -> {
          Object[] arguments = new Object[fields.size()];
          Arrays.setAll(arguments, i -> fields.get(i).reader().apply((Message) from));
          return reflectively(() -> constructor.newInstance(arguments));
        });
  }

  private static ProtoValueBinding choice(Class<?> type, Message prototype) {
    Descriptor message = prototype.getDescriptorForType();
    Map<Class<?>, ProtoFieldBinding> byRecord = new HashMap<>();
    Map<FieldDescriptor, ProtoFieldBinding> byField = new HashMap<>();
    for (Class<?> each : cases(type, message).toList()) {
      FieldDescriptor field = field(message, each.getSimpleName());
      if (field.getRealContainingOneof() == null) {
        throw mismatch(message, "needs %s inside its oneof".formatted(field.getName()));
      }
      ProtoFieldBinding binding = ProtoFieldBinding.of(TypeToken.of(each), prototype, field);
      byField.put(field, binding);
      records(each).forEach(record -> byRecord.put(record, binding));
    }
    requireFieldCount(message, byField.size(), type);
    OneofDescriptor kind = message.getOneofs().getFirst();
    return new ProtoValueBinding(
        value ->
            messageOf(Objects.requireNonNull(byRecord.get(value.getClass())), value, prototype),
        from -> {
          ProtoFieldBinding chosen = byField.get(((Message) from).getOneofFieldDescriptor(kind));
          if (chosen == null) {
            throw new StowageException(
                SqlState.PROTOCOL_VIOLATION,
                "this release does not know this kind of " + message.getName());
          }
          return chosen.reader().apply((Message) from);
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
        ? Stream.of(type.getPermittedSubclasses()).flatMap(ProtoMessageBindings::records)
        : Stream.of(type);
  }

  /** A message in which only one field is set. */
  static Message messageOf(ProtoFieldBinding field, Object value, Message prototype) {
    Message.Builder to = prototype.newBuilderForType();
    field.writer().accept(value, to);
    return to.build();
  }

  /**
   * Requires every field to be bound or marked as deprecated, since the value of an unbound field
   * would be lost.
   */
  private static void requireFieldCount(Descriptor message, int bound, Class<?> type) {
    if (message.getFields().stream().filter(it -> !it.getOptions().getDeprecated()).count()
        != bound) {
      throw mismatch(message, "has a field for which %s has no place".formatted(type.getName()));
    }
  }

  private static String fieldName(String javaName) {
    return CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, javaName);
  }

  private static <T> T reflectively(Callable<T> call) {
    try {
      return call.call();
    } catch (Exception e) {
      Throwables.throwIfUnchecked(Objects.requireNonNullElse(e.getCause(), e));
      throw new IllegalStateException(e);
    }
  }

  private static IllegalStateException mismatch(Descriptor message, String problem) {
    return new IllegalStateException(
        "the message %s in %s %s"
            .formatted(message.getFullName(), message.getFile().getName(), problem));
  }
}
