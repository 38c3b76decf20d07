package io.stowage.acceptance.fuzz.generate;

import static io.stowage.acceptance.fuzz.generate.Relation.concat;
import static io.stowage.acceptance.fuzz.generate.Relation.definitions;
import static io.stowage.acceptance.fuzz.generate.Relation.list;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/** Combines two relations by a random join, subquery or set operation. */
record TwoInputs(Dice dice, Scalars scalars) {
  /** Beyond this many pairs of rows, every condition gets an equality. */
  private static final long MOST_PAIRS = 50_000;

  private static final int MOST_COLUMNS = 7;

  /** Columns of the two inputs that are compared with each other, position by position. */
  private record Pairs(List<Attribute> left, List<Attribute> right) {}

  Relation any(Relation left, Relation right) {
    Pairs pairs = pair(left.keys(dice), right);
    if (pairs.left().isEmpty()) {
      pairs = pair(dice.some(left.columnsOf(Family.WHOLE), 1), right);
    }
    int choice = dice.between(0, 9);
    if (choice < 2 || pairs.left().isEmpty()) {
      return setOperation(left, right, pairs);
    }
    return choice < 4 ? subquery(left, right, pairs) : join(left, right, pairs);
  }

  private Pairs pair(List<Attribute> keys, Relation right) {
    List<Attribute> offered = right.keys(dice);
    Pairs pairs = new Pairs(new ArrayList<>(), new ArrayList<>());
    for (int i = 0; i < keys.size(); i++) {
      Attribute key = keys.get(i);
      Optional<Attribute> partner =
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

  private String condition(Relation left, Relation right, Pairs pairs) {
    boolean small = left.rows() * right.rows() <= MOST_PAIRS;
    List<String> conjuncts = new ArrayList<>();
    for (int i = 0; i < pairs.left().size(); i++) {
      String operator =
          (small || i > 0) && dice.percent(8) ? scalars.inequality() : scalars.equality();
      conjuncts.add("(%s %s %s)".formatted(pairs.left().get(i), operator, pairs.right().get(i)));
    }
    if (dice.percent(25)) {
      List<Attribute> both = concat(left.columns(), right.columns());
      conjuncts.add(
          scalars.condition(new Relation("", both, dice.among(List.of(left, right)).bait(), 0)));
    }
    return String.join(small && dice.percent(4) ? " OR " : " AND ", conjuncts);
  }

  private Relation join(Relation left, Relation right, Pairs pairs) {
    String kind = dice.oneOf("INNER", "INNER", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL");
    String join =
        left.rows() * right.rows() <= MOST_PAIRS / 50 && dice.percent(8)
            ? "CROSS JOIN " + right.from()
            : "%s JOIN %s ON %s".formatted(kind, right.from(), condition(left, right, pairs));
    Bait bait =
        dice.among(
            List.of(
                left.bait(),
                right.bait(),
                left.bait().routedBy(pairs.left()),
                right.bait().routedBy(pairs.right())));
    List<Attribute> all = concat(left.columns(), right.columns());
    List<Attribute> columns =
        concat(
            bait.routed().stream().filter(all::contains).toList(),
            dice.some(all, dice.between(2, MOST_COLUMNS)));
    Relation joined =
        new Relation(
            "SELECT %s FROM %s %s".formatted(list(columns), left.from(), join),
            columns,
            bait,
            (left.rows() + 1) * (right.rows() + 1));
    Attribute first = pairs.left().getFirst();
    Attribute second = pairs.right().getFirst();
    if (columns.containsAll(List.of(first, second))
        && first.family() == second.family()
        && dice.percent(25)) {
      Attribute either = scalars.fresh(first.family());
      return joined.extended(
          new LinkedHashMap<>(Map.of(either, "coalesce(%s, %s)".formatted(first, second))),
          bait.renamed(Map.of(first, either, second, either)));
    }
    return joined;
  }

  private Relation subquery(Relation left, Relation right, Pairs pairs) {
    String matches = "FROM %s WHERE %s".formatted(right.from(), condition(left, right, pairs));
    String membership =
        "(%s %s (SELECT %s FROM %s))"
            .formatted(
                pairs.left().getFirst(),
                dice.oneOf("IN", "IN", "NOT IN"),
                pairs.right().getFirst(),
                right.from());
    String existence = "(%s (SELECT 1 %s))".formatted(dice.oneOf("EXISTS", "NOT EXISTS"), matches);
    String test = dice.oneOf(membership, existence);
    Scalars.Typed call = scalars.aggregate(dice.among(right.columns()), false, "");
    String scalar =
        "(SELECT %s %s)".formatted(call.sql(), dice.percent(75) ? matches : "FROM " + right.from());
    Attribute value = scalars.fresh(call.family());
    return switch (dice.between(0, 9)) {
      case 0 -> left.where(test + " OR " + scalars.condition(left));
      case 1 ->
          left.extended(
              new LinkedHashMap<>(Map.of(scalars.fresh(Family.BOOLEAN), test)), left.bait());
      case 2, 3 -> left.extended(new LinkedHashMap<>(Map.of(value, scalar)), left.bait());
      case 4 ->
          left.where(
              "%s %s %s"
                  .formatted(
                      scalars
                          .partner(value, left.columns())
                          .map(Attribute::name)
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
  private Relation setOperation(Relation left, Relation right, Pairs pairs) {
    String operator =
        dice.oneOf(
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
            ? dice.between(1, 3)
            : dice.between(pairs.left().isEmpty() ? 1 : 0, 1);
    SequencedMap<Attribute, Attribute> names =
        scalars.fresh(concat(pairs.left(), dice.some(left.columns(), more)));
    SequencedMap<Attribute, String> first = new LinkedHashMap<>();
    List<String> second = new ArrayList<>();
    names.forEach(
        (column, name) -> {
          int position = pairs.left().indexOf(column);
          List<Attribute> partners =
              position >= 0 && pairs.right().get(position).family() == column.family()
                  ? List.of(pairs.right().get(position))
                  : right.columnsOf(column.family());
          boolean constants = position < 0 && dice.percent(15);
          first.put(name, constants ? scalars.constant(column.family()) : column.name());
          second.add(
              constants || partners.isEmpty()
                  ? scalars.constant(column.family())
                  : dice.among(partners).name());
        });
    return new Relation(
        "SELECT %s FROM %s %s SELECT %s FROM %s"
            .formatted(definitions(first), left.from(), operator, list(second), right.from()),
        List.copyOf(names.values()),
        left.bait().renamed(names),
        left.rows() + right.rows());
  }
}
