package io.stowage.coordinator.patch;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.stowage.model.expr.Column;
import io.stowage.model.layout.Scheme;
import io.stowage.model.type.DataType;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * A digest of the records that plans are made of. It takes every component of a record, so one that
 * is added later cannot be forgotten, and it refuses a class that it does not know. Columns are
 * numbered as they are met, and their names are left out.
 */
final class PlanFingerprint {
  private static final ClassValue<List<Method>> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
          return Stream.of(type.getRecordComponents()).map(RecordComponent::getAccessor).toList();
        }
      };

  private final Hasher hasher = Hashing.sha256().newHasher();
  private final Map<Column, Integer> columns = new HashMap<>();

  void add(Object value) {
    switch (value) {
      case Column column -> {
        addText("column " + columns.computeIfAbsent(column, _ -> columns.size()));
        add(column.type());
      }
      case List<?> list -> {
        addText("list " + list.size());
        list.forEach(this::add);
      }
      case Optional<?> optional -> add(optional.stream().toList());
      case DataType.Simple type -> add(type.kind());
      case Scheme scheme ->
          add(
              List.of(
                  scheme.routing(),
                  scheme.partitions(),
                  scheme.group(),
                  scheme.followsWidth(),
                  scheme.isEvenHash() ? List.of() : scheme.bounds()));
      case Enum<?> constant -> addText("constant " + constant.name());
      case String _, Number _, Boolean _, OptionalInt _, OptionalLong _ ->
          addText("value " + value);
      case Record parts -> addComponents(parts);
      default -> throw new FullRunNeeded("its plan cannot be compared with another");
    }
  }

  String digest() {
    return BaseEncoding.base64().encode(hasher.hash().asBytes());
  }

  private void addComponents(Record parts) {
    addText(parts.getClass().getName());
    try {
      for (Method accessor : ACCESSORS.get(parts.getClass())) {
        add(accessor.invoke(parts));
      }
    } catch (ReflectiveOperationException _) {
      throw new FullRunNeeded("its plan cannot be compared with another");
    }
  }

  private void addText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    hasher.putInt(bytes.length).putBytes(bytes);
  }
}
