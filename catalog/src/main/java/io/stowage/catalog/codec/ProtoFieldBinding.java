package io.stowage.catalog.codec;

import com.google.common.reflect.TypeToken;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.stowage.protocol.version.VersionedMessageCodec;
import io.stowage.protocol.wire.ProtoEnumMapping;
import java.io.IOException;
import java.util.ArrayList;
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
import org.jspecify.annotations.Nullable;

/** Writes a Java value into one field of a message, and reads it from there. */
final class ProtoFieldBinding {

  private enum Shape {
    PLAIN,
    OPTIONAL,
    OPTIONAL_LONG,
    LIST,
    SET,
    MAP,
    SORTED_MAP
  }

  private static final Map<Class<?>, Shape> SHAPES =
      Map.of(
          Optional.class,
          Shape.OPTIONAL,
          OptionalLong.class,
          Shape.OPTIONAL_LONG,
          List.class,
          Shape.LIST,
          Set.class,
          Shape.SET,
          Map.class,
          Shape.MAP,
          SortedMap.class,
          Shape.SORTED_MAP);

  private final FieldDescriptor field;
  private final Shape shape;
  private final ProtoValueBinding element;
  private final int tag;

  /** The tag of all elements together, or 0 if each has its own. */
  private final int packedTag;

  /**
   * A zero or an empty message is left out, so that a record without it has the bytes that earlier
   * releases stored.
   */
  private final boolean omitsEmpty;

  /** Fails unless this field of {@code owner} can hold every value of the type. */
  ProtoFieldBinding(TypeToken<?> type, Message owner, FieldDescriptor field) {
    this.field = field;
    boolean isInMap = field.getContainingType().getOptions().getMapEntry();
    shape = isInMap ? Shape.PLAIN : SHAPES.getOrDefault(type.getRawType(), Shape.PLAIN);
    require(field.isRepeated() == repeats(), type, field);
    require(shape == Shape.PLAIN || field.isRepeated() || field.hasPresence(), type, field);
    element =
        switch (shape) {
          case PLAIN -> element(type, owner, field);
          case OPTIONAL_LONG -> element(TypeToken.of(Long.class), owner, field);
          case OPTIONAL, LIST, SET -> element(argument(type, 0), owner, field);
          case MAP, SORTED_MAP -> mapEntry(type, owner, field);
        };
    tag = ProtoWriter.tag(number(), element.wireType());
    packedTag =
        field.isPacked() ? ProtoWriter.tag(number(), WireFormat.WIRETYPE_LENGTH_DELIMITED) : 0;
    omitsEmpty = shape == Shape.PLAIN && field.getContainingOneof() == null && !isInMap;
  }

  int number() {
    return field.getNumber();
  }

  void write(Object value, ProtoWriter out) {
    switch (shape) {
      case PLAIN -> writeOne(value, out);
      case OPTIONAL -> {
        if (((Optional<?>) value).isPresent()) {
          writeOne(((Optional<?>) value).get(), out);
        }
      }
      case OPTIONAL_LONG -> ((OptionalLong) value).ifPresent(number -> writeOne(number, out));
      case LIST, SET -> writeAll((Collection<?>) value, out);
      case MAP, SORTED_MAP -> writeAll(((Map<?, ?>) value).entrySet(), out);
    }
  }

  private void writeOne(Object value, ProtoWriter out) {
    long start = out.position();
    out.varint(tag);
    if (!element.writer().write(value, out) && omitsEmpty) {
      out.rewindTo(start);
    }
  }

  private void writeAll(Collection<?> values, ProtoWriter out) {
    if (packedTag == 0) {
      for (Object value : values) {
        writeOne(value, out);
      }
    } else if (!values.isEmpty()) {
      out.varint(packedTag);
      long start = out.startDelimited();
      values.forEach(value -> element.writer().write(value, out));
      var _ = out.endDelimited(start);
    }
  }

  /** Reads one occurrence of the field, and returns all that has been read of it so far. */
  @SuppressWarnings("unchecked") // Only this method makes what it is given.
  Object read(int seenTag, CodedInputStream in, @Nullable Object soFar) throws IOException {
    if ((seenTag != tag && seenTag != packedTag) || (soFar != null && !repeats())) {
      throw VersionedMessageCodec.unknownFields(field.getContainingType().getName());
    }
    if (!repeats()) {
      return element.reader().read(in);
    }
    List<Object> elements = soFar == null ? new ArrayList<>() : (List<Object>) soFar;
    if (seenTag == tag) {
      elements.add(element.reader().read(in));
    } else {
      int outer = in.pushLimit(in.readRawVarint32());
      while (!in.isAtEnd()) {
        elements.add(element.reader().read(in));
      }
      in.popLimit(outer);
    }
    return elements;
  }

  private boolean repeats() {
    return shape.compareTo(Shape.LIST) >= 0;
  }

  /** The Java value, from what {@link #read} last returned if the field occurred. */
  Object finish(@Nullable Object read) {
    return switch (shape) {
      case PLAIN -> read == null ? element.absent().get() : read;
      case OPTIONAL -> Optional.ofNullable(read);
      case OPTIONAL_LONG -> read == null ? OptionalLong.empty() : OptionalLong.of((Long) read);
      case LIST -> List.copyOf(elementsOf(read));
      case SET -> Collections.unmodifiableSet(new LinkedHashSet<>(elementsOf(read)));
      case MAP, SORTED_MAP -> {
        Map<Object, Object> map = shape == Shape.MAP ? new LinkedHashMap<>() : new TreeMap<>();
        for (Object entry : elementsOf(read)) {
          map.put(((Object[]) entry)[0], ((Object[]) entry)[1]);
        }
        yield map;
      }
    };
  }

  private static List<?> elementsOf(@Nullable Object read) {
    return read == null ? List.of() : (List<?>) read;
  }

  /** Whether the type is an optional or a collection. */
  static boolean isContainer(Class<?> type) {
    return type == Optional.class || isCollection(type);
  }

  private static boolean isCollection(Class<?> type) {
    return type == List.class || type == Set.class || type == Map.class || type == SortedMap.class;
  }

  private static ProtoValueBinding mapEntry(
      TypeToken<?> type, Message owner, FieldDescriptor field) {
    require(field.isMapField(), type, field);
    List<ProtoFieldBinding> keyAndValue =
        field.getMessageType().getFields().stream()
            .map(
                part ->
                    new ProtoFieldBinding(
                        argument(type, part.getIndex()), prototype(owner, field), part))
            .toList();
    return ProtoMessageBinding.ofParts(
            field.getMessageType().getName(),
            keyAndValue,
            (entry, part) ->
                part == 0
                    ? ((Map.Entry<?, ?>) entry).getKey()
                    : ((Map.Entry<?, ?>) entry).getValue(),
            parts -> parts)
        .nested();
  }

  /**
   * Returns the binding for the value of a singular field, or for each element of a repeated field.
   */
  private static ProtoValueBinding element(
      TypeToken<?> type, Message owner, FieldDescriptor field) {
    Class<?> java = type.wrap().getRawType();
    return switch (field.getJavaType()) {
      case MESSAGE ->
          BuiltInProtoBindings.ofMessage(java, prototype(owner, field))
              .orElseGet(() -> ProtoMessageBinder.bind(type, prototype(owner, field)).nested());
      case ENUM -> {
        require(java.isEnum(), type, field);
        yield enumeration(java, field);
      }
      default ->
          BuiltInProtoBindings.ofScalar(java, field.getType())
              .orElseThrow(() -> mismatch(type, field));
    };
  }

  @SuppressWarnings("unchecked") // The caller has checked that the type is an enum.
  private static <E extends Enum<E>> ProtoValueBinding enumeration(
      Class<?> type, FieldDescriptor field) {
    ProtoEnumMapping<E> numbers = new ProtoEnumMapping<>((Class<E>) type, field.getEnumType());
    return ProtoValueBinding.varint(
        constant -> numbers.encode((E) constant), number -> numbers.decode((int) number));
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
