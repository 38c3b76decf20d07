package io.stowage.optimizer.check;

import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every fact that is derived for a random tree of joins must be true of its real rows. */
class JoinFactRulesTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 5000);

  private final Random random = new Random(1);
  private int columnCount;

  private record Relation(
      List<Column> columns, List<Map<Column, Value>> rows, VerifiedFacts facts) {}

  @Test
  void factsHoldForRealRows() {
    int keys = 0;
    for (int round = 0; round < ROUNDS; round++) {
      Relation relation = tree(1 + round % 3, new FactVariableRegistry());
      for (Column a : relation.columns()) {
        for (Column b : relation.columns()) {
          keys += checkPair(relation, a, b, round) ? 1 : 0;
        }
      }
    }
    assertThat(keys).as("keys derived for more than one row").isGreaterThan(ROUNDS);
  }

  private static boolean checkPair(Relation relation, Column a, Column b, int round) {
    VerifiedFacts facts = relation.facts();
    List<Column> pair = List.of(a, b);
    boolean holds =
        (!facts.isNotNull(a)
                || relation.rows().stream().noneMatch(row -> Value.NULL.equals(row.get(a))))
            && (!facts.areEqual(a, b)
                || relation.rows().stream().allMatch(row -> Objects.equals(row.get(a), row.get(b))))
            && (!facts.determine(List.of(), pair) || distinct(relation.rows(), pair) <= 1)
            && (!facts.determine(List.of(a), pair)
                || distinct(relation.rows(), List.of(a)) == distinct(relation.rows(), pair))
            && (!facts.isKey(pair) || distinct(relation.rows(), pair) == relation.rows().size());
    assertThat(holds).as("round %d: %s and %s in %s", round, a, b, relation.rows()).isTrue();
    return facts.isKey(pair) && relation.rows().size() > 1;
  }

  private Relation tree(int joins, FactVariableRegistry variables) {
    if (joins == 0) {
      return table(variables);
    }
    int leftJoins = random.nextInt(joins);
    Relation left = tree(leftJoins, variables);
    Relation right = tree(joins - 1 - leftJoins, variables);
    JoinKind kind = any(List.of(JoinKind.values()));
    List<Column> both = Stream.concat(left.columns().stream(), right.columns().stream()).toList();
    List<Join.Key> keys =
        Stream.generate(
                () ->
                    new Join.Key(any(left.columns()), any(right.columns()), random.nextInt(3) == 0))
            .limit(random.nextInt(3))
            .toList();
    Expr residual =
        random.nextInt(4) > 0
            ? Literal.TRUE
            : FunctionCall.predicate(EQUAL, any(both), Literal.bigint(1));
    Join join = new Join(kind, keys, residual, kind.isFilter() ? left.columns() : both);
    return new Relation(
        join.output(),
        joined(join, left, right),
        JoinFactRules.of(join, List.of(left.facts(), right.facts())));
  }

  private static List<Map<Column, Value>> joined(Join join, Relation left, Relation right) {
    List<Map<Column, Value>> rows = new ArrayList<>();
    for (JoinSide side : JoinSide.values()) {
      Relation other = side.other().of(List.of(left, right));
      for (Map<Column, Value> row : side.of(List.of(left, right)).rows()) {
        List<Map<Column, Value>> matches =
            other.rows().stream()
                .map(partner -> plus(row, partner))
                .filter(pair -> matches(join, pair))
                .toList();
        if (side == JoinSide.LEFT && join.kind() != JoinKind.ANTI) {
          rows.addAll(
              matches.subList(
                  0, join.kind() == JoinKind.SEMI ? Math.min(1, matches.size()) : matches.size()));
        }
        if (matches.isEmpty() && join.kind().keepsUnmatched(side)) {
          rows.add(
              plus(
                  row,
                  other.columns().stream().collect(Collectors.toMap(c -> c, _ -> Value.NULL))));
        }
      }
    }
    return rows;
  }

  private static boolean matches(Join join, Map<Column, Value> pair) {
    return join.residual().columns().allMatch(column -> new Value.Whole(1).equals(pair.get(column)))
        && join.keys().stream()
            .allMatch(
                key ->
                    Objects.equals(pair.get(key.left()), pair.get(key.right()))
                        && (key.nullSafe() || !Value.NULL.equals(pair.get(key.left()))));
  }

  /** Two columns, with whatever facts happen to be true of their few rows. */
  private Relation table(FactVariableRegistry variables) {
    List<Column> columns =
        Stream.generate(() -> new Column(columnCount++, "c", DataType.BIGINT)).limit(2).toList();
    List<Value> values = List.of(Value.NULL, new Value.Whole(1), new Value.Whole(2));
    List<Map<Column, Value>> rows =
        Stream.generate(
                () -> Map.of(columns.getFirst(), any(values), columns.getLast(), any(values)))
            .limit(random.nextInt(4))
            .toList();
    VerifiedFacts facts = new VerifiedFacts(variables);
    facts.define(columns);
    for (Column column : columns) {
      if (distinct(rows, List.of(column)) == rows.size()) {
        facts.addKey(List.of(column));
      }
      if (rows.stream().noneMatch(row -> Value.NULL.equals(row.get(column)))) {
        facts.addNotNull(column);
      }
      values.stream()
          .filter(value -> rows.stream().allMatch(row -> value.equals(row.get(column))))
          .forEach(value -> facts.addEquality(column, new Literal(value, column.type())));
    }
    return new Relation(columns, rows, facts);
  }

  private static long distinct(List<Map<Column, Value>> rows, List<Column> columns) {
    return rows.stream().map(row -> columns.stream().map(row::get).toList()).distinct().count();
  }

  private static Map<Column, Value> plus(Map<Column, Value> a, Map<Column, Value> b) {
    Map<Column, Value> both = new HashMap<>(a);
    both.putAll(b);
    return both;
  }

  private <T> T any(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
