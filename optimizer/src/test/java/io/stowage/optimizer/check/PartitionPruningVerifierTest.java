package io.stowage.optimizer.check;

import static io.stowage.model.expr.ScalarFunction.AND;
import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static io.stowage.model.expr.ScalarFunction.GREATER;
import static io.stowage.model.expr.ScalarFunction.GREATER_OR_EQUAL;
import static io.stowage.model.expr.ScalarFunction.IN;
import static io.stowage.model.expr.ScalarFunction.IS_NULL;
import static io.stowage.model.expr.ScalarFunction.LESS;
import static io.stowage.model.expr.ScalarFunction.LESS_OR_EQUAL;
import static io.stowage.model.expr.ScalarFunction.NOT_EQUAL;
import static io.stowage.model.expr.ScalarFunction.OR;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the verdict on random filters and intervals with trying every row of a small domain. */
class PartitionPruningVerifierTest {
  private static final List<Column> KEYS =
      List.of(new Column(0, "a", DataType.BIGINT), new Column(1, "b", DataType.BIGINT));
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT);
  private static final List<Value> DOMAIN =
      Stream.concat(
              LongStream.rangeClosed(-1, 5).<Value>mapToObj(Value.Whole::new),
              Stream.of(Value.NULL))
          .toList();
  private static final Map<ScalarFunction, IntPredicate> COMPARISONS =
      new TreeMap<>(
          Map.of(
              EQUAL,
              c -> c == 0,
              NOT_EQUAL,
              c -> c != 0,
              LESS,
              c -> c < 0,
              LESS_OR_EQUAL,
              c -> c <= 0,
              GREATER,
              c -> c > 0,
              GREATER_OR_EQUAL,
              c -> c >= 0));

  private final Random random = new Random(1);

  private record Condition(Expr expr, Predicate<List<Value>> passes) {}

  @Test
  void acceptsOnlyIntervalsThatHoldEveryPassingRow() {
    int prunedAndAccepted = 0;
    for (int round = 0; round < 20_000; round++) {
      Scheme scheme = round % 4 == 0 ? Scheme.hash(TYPES, 4) : ranges();
      List<Integer> read =
          IntStream.range(0, scheme.partitions())
              .filter(_ -> random.nextInt(3) > 0)
              .boxed()
              .toList();
      Condition filter = condition(2);
      if (covers(scheme, read, filter.expr())) {
        prunedAndAccepted += read.size() < scheme.partitions() ? 1 : 0;
        assertThat(read)
            .as("%s under %s", filter.expr(), scheme.bounds())
            .containsAll(needed(scheme, filter));
      }
    }
    assertThat(prunedAndAccepted).isGreaterThan(1000);
  }

  @Test
  void acceptsExactlyThePartitionsOfARangeOfTheFirstKey() {
    for (int round = 0; round < 2000; round++) {
      Scheme scheme = ranges();
      Condition filter = comparison(0);
      int[] span = needed(scheme, filter).stream().mapToInt(Integer::intValue).sorted().toArray();
      List<Integer> read =
          span.length == 0
              ? List.of()
              : IntStream.rangeClosed(span[0], span[span.length - 1]).boxed().toList();
      assertThat(covers(scheme, read, filter.expr()))
          .as("%s under %s", filter.expr(), scheme.bounds())
          .isTrue();
    }
  }

  @Test
  void acceptsTheHashPartitionOfAPoint() {
    Scheme scheme = Scheme.hash(TYPES, 64);
    Expr point =
        FunctionCall.predicate(
            AND,
            FunctionCall.predicate(IN, KEYS.getFirst(), Literal.bigint(3)),
            FunctionCall.predicate(IS_NULL, KEYS.getLast()));
    int partition =
        scheme.partitionOf(scheme.routing().pointOf(List.of(new Value.Whole(3), Value.NULL)));
    assertThat(covers(scheme, List.of(partition), point)).isTrue();
    assertThat(covers(scheme, List.of((partition + 1) % 64), point)).isFalse();
  }

  private static boolean covers(Scheme scheme, List<Integer> read, Expr filter) {
    List<RoutingInterval> wanted = read.stream().map(scheme::interval).toList();
    return new PartitionPruningVerifier(scheme.routing(), KEYS)
        .covers(wanted, filter, new VerifiedFacts(new FactVariableRegistry()));
  }

  private static Set<Integer> needed(Scheme scheme, Condition filter) {
    return DOMAIN.stream()
        .flatMap(a -> DOMAIN.stream().map(b -> List.of(a, b)))
        .filter(filter.passes())
        .map(row -> scheme.partitionOf(scheme.routing().pointOf(row)))
        .collect(toSet());
  }

  private Scheme ranges() {
    List<SortDirection> directions =
        Stream.generate(() -> new SortDirection(random.nextBoolean(), random.nextBoolean()))
            .limit(2)
            .toList();
    List<RoutingPoint> bounds =
        Stream.generate(
                () ->
                    new RoutingPoint(
                        Stream.generate(this::value).limit(1 + random.nextInt(2)).toList()))
            .limit(3)
            .toList();
    return Scheme.of(new Routing.Range(TYPES, directions), List.of()).cutAt(bounds);
  }

  private Value value() {
    return random.nextInt(8) == 0 ? Value.NULL : new Value.Whole(random.nextInt(5));
  }

  private Condition condition(int depth) {
    int key = random.nextInt(2);
    if (depth == 0) {
      return random.nextInt(8) > 0
          ? comparison(key)
          : new Condition(
              FunctionCall.predicate(IS_NULL, KEYS.get(key)),
              row -> row.get(key).equals(Value.NULL));
    }
    Condition a = condition(depth - 1);
    Condition b = condition(random.nextInt(depth));
    return random.nextInt(3) > 0
        ? new Condition(FunctionCall.predicate(AND, a.expr(), b.expr()), a.passes().and(b.passes()))
        : new Condition(FunctionCall.predicate(OR, a.expr(), b.expr()), a.passes().or(b.passes()));
  }

  private Condition comparison(int key) {
    Map.Entry<ScalarFunction, IntPredicate> comparison =
        List.copyOf(COMPARISONS.entrySet()).get(random.nextInt(COMPARISONS.size()));
    Literal literal = Literal.bigint(random.nextInt(5));
    int sign = random.nextBoolean() ? 1 : -1;
    List<Expr> sides = List.of(KEYS.get(key), literal);
    return new Condition(
        new FunctionCall(
            comparison.getKey(), sign > 0 ? sides : sides.reversed(), DataType.BOOLEAN),
        row ->
            !row.get(key).equals(Value.NULL)
                && comparison.getValue().test(sign * Value.compare(row.get(key), literal.value())));
  }
}
