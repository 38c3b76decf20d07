package io.stowage.catalog.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.TypeToken;
import com.google.protobuf.ByteString;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.NodeAddress;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes values of a type by reflection, which between them use every sealed case, every enum
 * constant and every component. No two numbers or strings are equal, so a mix-up shows.
 */
public final class SampleRecordGenerator {
  private static final Layout LAYOUT = CatalogTestDriver.unpartitioned().layout();

  /** The model's values check their components, and the protocol's own tests cover them. */
  private static final Map<Class<?>, Object> FIXED =
      Map.of(
          Layout.class,
          LAYOUT,
          Value.class,
          new Value.Whole(8),
          Field.class,
          CatalogTestDriver.FIELDS.getFirst(),
          DataType.class,
          DataType.BIGINT,
          FieldStatistics.class,
          CatalogTestDriver.statistics(1, 2).getFirst(),
          Table.class,
          new Table(
              "t", CatalogTestDriver.FIELDS, LAYOUT, 1, 2, List.of(), TableStatistics.empty(1)),
          DataFile.class,
          new DataFile(new FileId(1, 2, 3), RoutingInterval.ALL, 0, 4, 5, 6, List.of()),
          NodeAddress.class,
          new NodeAddress("::1", 7000),
          UUID.class,
          new UUID(1, 2));

  private int next;

  public static <T> List<T> of(Class<T> type) {
    return new SampleRecordGenerator().of(TypeToken.of(type)).stream().map(type::cast).toList();
  }

  public static <T> void assertRoundTrips(ProtoCodec<T, ?> codec) {
    for (T sample : of(codec.type())) {
      assertThat(codec.decode(codec.encode(sample))).isEqualTo(sample);
    }
  }

  List<?> of(TypeToken<?> type) {
    Class<?> raw = type.wrap().getRawType();
    int n = ++next;
    if (FIXED.containsKey(raw)) {
      return List.of(FIXED.get(raw));
    } else if (raw == Boolean.class) {
      return List.of(n % 2 == 0, n % 2 != 0);
    } else if (raw == Integer.class) {
      return List.of(n);
    } else if (raw == Long.class) {
      return List.of((1L << 40) + n);
    } else if (raw == Double.class) {
      return List.of(n + 0.5);
    } else if (raw == String.class) {
      return List.of("€" + n);
    } else if (raw == ByteString.class) {
      return List.of(ByteString.copyFromUtf8("b" + n));
    } else if (raw == OptionalLong.class) {
      return List.of(OptionalLong.of(n), OptionalLong.of(0), OptionalLong.empty());
    } else if (raw == Optional.class) {
      return Stream.concat(
              argument(type, 0).stream().map(Optional::of), Stream.of(Optional.empty()))
          .toList();
    } else if (raw == List.class) {
      return List.of(argument(type, 0), List.of());
    } else if (raw == Set.class) {
      return List.of(Set.copyOf(argument(type, 0)), Set.of());
    } else if (Map.class.isAssignableFrom(raw)) {
      return maps(type);
    } else if (raw.isEnum()) {
      return List.of(raw.getEnumConstants());
    }
    return ProtoMessageBinder.records(raw).flatMap(this::records).toList();
  }

  private List<?> argument(TypeToken<?> type, int position) {
    return of(type.resolveType(type.getRawType().getTypeParameters()[position]));
  }

  private List<?> maps(TypeToken<?> type) {
    Map<Object, Object> map =
        type.getRawType() == SortedMap.class ? new TreeMap<>() : new LinkedHashMap<>();
    argument(type, 1).forEach(value -> map.put(argument(type, 0).getFirst(), value));
    return List.of(map, new TreeMap<>());
  }

  private Stream<?> records(Class<?> type) {
    List<Class<?>> parameters = new ArrayList<>();
    List<List<?>> choices = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      parameters.add(component.getType());
      choices.add(of(TypeToken.of(component.getGenericType())));
    }
    return IntStream.range(0, choices.stream().mapToInt(List::size).max().orElse(1))
        .mapToObj(
            i ->
                construct(
                    type, parameters, choices.stream().map(it -> it.get(i % it.size())).toArray()));
  }

  private static Object construct(Class<?> type, List<Class<?>> parameters, Object[] arguments) {
    try {
      Constructor<?> constructor = type.getDeclaredConstructor(parameters.toArray(Class[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type + " rejects made-up components; add a fixed sample", e);
    }
  }
}
