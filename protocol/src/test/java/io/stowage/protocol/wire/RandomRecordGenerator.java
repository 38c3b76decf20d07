package io.stowage.protocol.wire;

import io.stowage.model.expr.Expr;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.table.TablePart;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes a random value of any of the model's types by reflection, so that a new operator or field
 * fails the round trip until it has been given a place in the messages.
 */
final class RandomRecordGenerator {
  private static final int DEEPEST = 9;

  private final Random random;
  private final Set<Class<?>> made = new HashSet<>();

  RandomRecordGenerator(long seed) {
    random = new Random(seed);
  }

  /** The records of which one has been made. */
  Set<Class<?>> made() {
    return made;
  }

  <T> T of(Class<T> type) {
    return type.cast(of(type, 0));
  }

  private Object of(Type type, int depth) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (arguments[0].equals(LogicalWrite.ReaderKeys.class)) {
        // They only guide the optimizer, and are not sent.
        return List.of();
      }
      int size = depth > DEEPEST ? 0 : random.nextInt(4);
      List<Object> items =
          Stream.generate(() -> of(arguments[arguments.length - 1], depth + 1))
              .limit(size)
              .toList();
      if (generic.getRawType().equals(Map.class)) {
        return items.stream()
            .collect(Collectors.toMap(_ -> of(arguments[0], 0), item -> item, (a, _) -> a));
      }
      return generic.getRawType().equals(Optional.class) ? items.stream().findFirst() : items;
    }
    Class<?> plain = (Class<?>) type;
    return constrained(plain).orElseGet(() -> structured(plain, depth));
  }

  /** Primitives, and the types whose constructors refuse most arguments. */
  private Optional<Object> constrained(Class<?> type) {
    return Optional.ofNullable(
        switch (type.getSimpleName()) {
          case "int", "Integer" -> (Object) (random.nextInt(2000) - 1000);
          case "long", "Long" -> random.nextLong();
          case "boolean" -> random.nextBoolean();
          case "char" -> (char) random.nextInt(128);
          case "double" -> pick(List.of(-0.0, Double.NaN, random.nextGaussian()));
          case "String" -> pick(List.of("", "a", "größe", "w" + random.nextInt(5)));
          case "Instant" -> Instant.ofEpochMilli(random.nextLong());
          case "BigDecimal" -> BigDecimal.valueOf(random.nextLong(), random.nextInt(20));
          case "OptionalInt" -> random.ints(random.nextInt(2), 0, 3).findFirst();
          case "OptionalLong" -> random.longs(random.nextInt(2)).findFirst();
          case "ImmutableBytes" -> ImmutableBytes.copyOf(new byte[] {(byte) random.nextInt()});
          case "DataType" -> pick(List.of(DataType.TEXT, DataType.BYTES, DataType.decimal(20, 3)));
          // The coordinator resolves parts before it sends a scan.
          case "TablePart" -> TablePart.WHOLE;
          case "Scheme" -> scheme();
          case "Binary" -> Value.Binary.of((byte) random.nextInt());
          case "Subpartitioning" -> subpartitioning();
          case "Partitioned" -> type == TablePartitioning.Partitioned.class ? spread() : null;
          default -> null;
        });
  }

  private Scheme scheme() {
    Routing.Range range = new Routing.Range(List.of(DataType.TEXT), List.of(SortDirection.DESC));
    return pick(
        List.of(
            Scheme.hash(List.of(DataType.BIGINT), 1 + random.nextInt(3)),
            Scheme.open(range, 4),
            Scheme.of(range, List.of()).grownAt(List.of(RoutingPoint.of(new Value.Text("m")))),
            Scheme.of(range, List.of(RoutingPoint.of(new Value.Text("m"))))));
  }

  private Subpartitioning subpartitioning() {
    Expr expression =
        ((Expr) of(Expr.class, DEEPEST - 2))
            .substitute(column -> Subpartitioning.placeholder(1, column.type()));
    return new Subpartitioning(List.of(random.nextInt(9)), expression, of(String.class), false);
  }

  private TablePartitioning spread() {
    Scheme scheme = scheme();
    return new TablePartitioning.Partitioned(
        scheme, List.of(random.nextInt(9)), Scheme.of(scheme.routing(), List.of()));
  }

  private Object structured(Class<?> type, int depth) {
    if (type.isEnum()) {
      return pick(List.of(type.getEnumConstants()));
    }
    if (type.isSealed()) {
      return of(pick(sentCasesOf(type)), depth);
    }
    made.add(type);
    List<RecordComponent> components = List.of(type.getRecordComponents());
    try {
      return type.getConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(
              components.stream().map(each -> of(each.getGenericType(), depth + 1)).toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot make a " + type, e);
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** The coordinator supplies a recursion's rows itself, so no stage has that operator. */
  static List<Class<?>> sentCasesOf(Class<?> sealed) {
    return Stream.<Class<?>>of(sealed.getPermittedSubclasses())
        .filter(type -> type != RecursiveRows.class)
        .toList();
  }
}
