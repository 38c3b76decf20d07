package io.stowage.protocol.wire;

import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives the constants of a Java enum the numbers that a protobuf enum has for the same names. Only
 * the numbers are stored or sent, so constants can be reordered, or renamed in both places.
 */
public final class ProtoEnumMapping<E extends Enum<E>> {
  private final EnumDescriptor schema;
  private final Map<E, Integer> numbers;
  private final Map<Integer, E> constants = new HashMap<>();

  public ProtoEnumMapping(Class<E> type, EnumDescriptor schema) {
    this.schema = schema;
    numbers = new EnumMap<>(type);
    for (E constant : type.getEnumConstants()) {
      EnumValueDescriptor value = schema.findValueByName(constant.name());
      if (value != null) {
        numbers.put(constant, value.getNumber());
        constants.put(value.getNumber(), constant);
      }
    }
  }

  public int encode(E constant) {
    Integer number = numbers.get(constant);
    if (number == null) {
      throw new IllegalStateException(
          "add %s to the enum %s in %s"
              .formatted(constant.name(), schema.getFullName(), schema.getFile().getName()));
    }
    return number;
  }

  public E decode(int number) {
    E constant = constants.get(number);
    if (constant == null) {
      throw new StowageException(
          SqlState.PROTOCOL_VIOLATION,
          "this release knows no %s with the number %d".formatted(schema.getName(), number));
    }
    return constant;
  }
}
