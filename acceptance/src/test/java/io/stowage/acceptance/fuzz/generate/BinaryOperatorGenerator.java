package io.stowage.acceptance.fuzz.generate;

import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.concat;
import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.definitions;
import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.list;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/** Combines two relations by a random join, subquery or set operation. */
record BinaryOperatorGenerator(SeededRandom random, ScalarExpressionGenerator scalars) {
  /** Beyond this many pairs of rows, every condition gets an equality. */
  private static final long MOST_PAIRS = 50_000;

  private static final int MOST_COLUMNS = 7;

  /** Columns of the two inputs that are compared with each other, position by position. */
  private record KeyColumnPairs(List<GeneratedColumn> left, List<GeneratedColumn> right) {}

  GeneratedRelation any(GeneratedRelation left, GeneratedRelation right) {
    KeyColumnPairs pairs = pair(left.keys(random), right);
    if (pairs.left().isEmpty()) {
      pairs = pair(random.some(left.columnsOf(TypeFamily.WHOLE), 1), right);
    }
    int choice = random.between(0, 9);
    if (choice < 2 || pairs.left().isEmpty()) {
      return setOperation(left, right, pairs);
    }
    return choice < 4 ? subquery(left, right, pairs) : join(left, right, pairs);
  }

  private KeyColumnPairs pair(List<GeneratedColumn> keys, GeneratedRelation right) {
    List<GeneratedColumn> offered = right.keys(random);
    KeyColumnPairs pairs = new KeyColumnPairs(new ArrayList<>(), new ArrayList<>());
    for (int i = 0; i < keys.size(); i++) {
      GeneratedColumn key = keys.get(i);
      Optional<GeneratedColumn> partner =
          i < offered.size() && offered.get(i).family().comparesWith(key.family())
              ? Optional.of(offered.get(i))
              : scalars.partner(key, right.columns());
      if (partner.isPresent()) {
        pairs.left().add(key);
        pairs.right().add(partner.get());
      }
    }
    return pairs;
  }

  private String condition(GeneratedRelation left, GeneratedRelation right, KeyColumnPairs pairs) {
    boolean small = left.rows() * right.rows() <= MOST_PAIRS;
    List<String> conjuncts = new ArrayList<>();
    for (int i = 0; i < pairs.left().size(); i++) {
      String operator =
          (small || i > 0) && random.percent(8) ? scalars.inequality() : scalars.equality();
      conjuncts.add("(%s %s %s)".formatted(pairs.left().get(i), operator, pairs.right().get(i)));
    }
    if (random.percent(25)) {
      List<GeneratedColumn> both = concat(left.columns(), right.columns());
      conjuncts.add(
          scalars.condition(
              new GeneratedRelation("", both, random.among(List.of(left, right)).keyHints(), 0)));
    }
    return String.join(small && random.percent(4) ? " OR " : " AND ", conjuncts);
  }

  private GeneratedRelation join(
      GeneratedRelation left, GeneratedRelation right, KeyColumnPairs pairs) {
    String kind =
        random.oneOf("INNER", "INNER", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "FULL");
    String join =
        left.rows() * right.rows() <= MOST_PAIRS / 50 && random.percent(8)
            ? "CROSS JOIN " + right.from()
            : "%s JOIN %s ON %s".formatted(kind, right.from(), condition(left, right, pairs));
    LayoutKeyHints keyHints =
        random.among(
            List.of(
                left.keyHints(),
                right.keyHints(),
                left.keyHints().routedBy(pairs.left()),
                right.keyHints().routedBy(pairs.right())));
    List<GeneratedColumn> all = concat(left.columns(), right.columns());
    List<GeneratedColumn> columns =
        concat(
            keyHints.routed().stream().filter(all::contains).toList(),
            random.some(all, random.between(2, MOST_COLUMNS)));
    GeneratedRelation joined =
        new GeneratedRelation(
            "SELECT %s FROM %s %s".formatted(list(columns), left.from(), join),
            columns,
            keyHints,
            (left.rows() + 1) * (right.rows() + 1));
    return random.percent(kind.equals("FULL") ? 75 : 15)
        ? withMergedKeys(joined, all, left.from() + " " + join, pairs)
        : joined;
  }

  /**
   * Adds the value of either side for each pair of keys, as USING does. Sometimes it is only nearly
   * that: one side is another column, or a constant takes the place of a NULL.
   */
  private GeneratedRelation withMergedKeys(
      GeneratedRelation joined, List<GeneratedColumn> all, String from, KeyColumnPairs pairs) {
    SequencedMap<GeneratedColumn, String> merged = new LinkedHashMap<>();
    Map<GeneratedColumn, GeneratedColumn> names = new HashMap<>();
    for (int i = 0; i < pairs.left().size(); i++) {
      GeneratedColumn first = pairs.left().get(i);
      GeneratedColumn second = pairs.right().get(i);
      if (first.family() == second.family()) {
        List<String> values =
            new ArrayList<>(random.shuffled(List.of(first.name(), second.name())));
        if (random.percent(8)) {
          values.set(
              1,
              random
                  .among(all.stream().filter(one -> one.family() == first.family()).toList())
                  .name());
        } else if (random.percent(8)) {
          values.add(scalars.constant(first.family()));
        }
        GeneratedColumn either = scalars.fresh(first.family());
        merged.put(either, "coalesce(%s)".formatted(list(values)));
        names.put(first, either);
        names.put(second, either);
      }
    }
    return merged.isEmpty()
        ? joined
        : new GeneratedRelation(
            "SELECT %s, %s FROM %s".formatted(list(joined.columns()), definitions(merged), from),
            concat(joined.columns(), merged.keySet()),
            joined.keyHints().renamed(names),
            joined.rows());
  }

  private GeneratedRelation subquery(
      GeneratedRelation left, GeneratedRelation right, KeyColumnPairs pairs) {
    String matches = "FROM %s WHERE %s".formatted(right.from(), condition(left, right, pairs));
    String membership =
        "(%s %s (SELECT %s FROM %s))"
            .formatted(
                pairs.left().getFirst(),
                random.oneOf("IN", "IN", "NOT IN"),
                pairs.right().getFirst(),
                right.from());
    String existence =
        "(%s (SELECT 1 %s))".formatted(random.oneOf("EXISTS", "NOT EXISTS"), matches);
    String test = random.oneOf(membership, existence);
    ScalarExpressionGenerator.TypedExpression call =
        scalars.aggregate(random.among(right.columns()), false, "");
    String scalar =
        "(SELECT %s %s)"
            .formatted(call.sql(), random.percent(75) ? matches : "FROM " + right.from());
    GeneratedColumn value = scalars.fresh(call.family());
    return switch (random.between(0, 9)) {
      case 0 -> left.where(test + " OR " + scalars.condition(left));
      case 1 ->
          left.extended(
              new LinkedHashMap<>(Map.of(scalars.fresh(TypeFamily.BOOLEAN), test)),
              left.keyHints());
      case 2, 3 -> left.extended(new LinkedHashMap<>(Map.of(value, scalar)), left.keyHints());
      case 4 ->
          left.where(
              "%s %s %s"
                  .formatted(
                      scalars
                          .partner(value, left.columns())
                          .map(GeneratedColumn::name)
                          .orElse(scalars.constant(call.family())),
                      scalars.inequality(),
                      scalar));
      default -> left.where(test);
    };
  }

  /**
   * A column with no counterpart in the other input is paired with a constant, which differs
   * between the branches.
   */
  private GeneratedRelation setOperation(
      GeneratedRelation left, GeneratedRelation right, KeyColumnPairs pairs) {
    String operator =
        random.oneOf(
            "UNION ALL",
            "UNION ALL",
            "UNION ALL",
            "UNION ALL",
            "UNION",
            "INTERSECT",
            "INTERSECT ALL",
            "EXCEPT",
            "EXCEPT ALL");
    int more =
        operator.startsWith("UNION")
            ? random.between(1, 3)
            : random.between(pairs.left().isEmpty() ? 1 : 0, 1);
    SequencedMap<GeneratedColumn, GeneratedColumn> names =
        scalars.fresh(concat(pairs.left(), random.some(left.columns(), more)));
    SequencedMap<GeneratedColumn, String> first = new LinkedHashMap<>();
    List<String> second = new ArrayList<>();
    names.forEach(
        (column, name) -> {
          int position = pairs.left().indexOf(column);
          List<GeneratedColumn> partners =
              position >= 0 && pairs.right().get(position).family() == column.family()
                  ? List.of(pairs.right().get(position))
                  : right.columnsOf(column.family());
          boolean constants = position < 0 && random.percent(15);
          first.put(name, constants ? scalars.constant(column.family()) : column.name());
          second.add(
              constants || partners.isEmpty()
                  ? scalars.constant(column.family())
                  : random.among(partners).name());
        });
    return new GeneratedRelation(
        "SELECT %s FROM %s %s SELECT %s FROM %s"
            .formatted(definitions(first), left.from(), operator, list(second), right.from()),
        List.copyOf(names.values()),
        left.keyHints().renamed(names),
        left.rows() + right.rows());
  }
}
