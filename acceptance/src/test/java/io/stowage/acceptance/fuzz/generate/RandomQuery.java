package io.stowage.acceptance.fuzz.generate;

import static io.stowage.acceptance.fuzz.generate.Relation.list;

import io.stowage.model.layout.Spread;
import io.stowage.model.table.Table;
import io.stowage.model.type.Direction;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;

/** Builds one random query from its leaves upwards. */
final class RandomQuery {
  private static final long MOST_ROWS = 6000;

  private final Dice dice;
  private final Scalars scalars;
  private final List<Table> tables;
  private final ToLongFunction<String> counter;
  private final SequencedMap<String, Relation> shared = new LinkedHashMap<>();

  RandomQuery(Dice dice, List<Table> tables, ToLongFunction<String> counter) {
    this.dice = dice;
    this.scalars = new Scalars(dice);
    this.tables = tables;
    this.counter = counter;
  }

  /** A query of up to so many operators, its leaves included. */
  Relation draw(int operators) {
    if (operators <= 1) {
      return leaf();
    }
    if (operators >= 5 && dice.percent(8)) {
      int own = dice.between(2, operators - 3);
      Relation plan = draw(own);
      shared.put("w" + shared.size(), plan);
      return draw(operators - own);
    }
    if (operators == 2 || dice.percent(50)) {
      Relation input = draw(operators - 1);
      return unlessTooLarge(new OneInput(dice, scalars).any(input), input);
    }
    int own = dice.percent(50) ? operators - 2 : dice.between(1, operators - 2);
    List<Relation> inputs = dice.shuffled(List.of(draw(own), draw(operators - 1 - own)));
    return unlessTooLarge(
        new TwoInputs(dice, scalars).any(inputs.getFirst(), inputs.getLast()), inputs.getFirst());
  }

  /** A query with the WITH clause that it may need. */
  String text(String query) {
    return shared.isEmpty()
        ? query
        : "WITH %s %s"
            .formatted(
                list(
                    shared.entrySet().stream()
                        .map(e -> "%s AS (%s)".formatted(e.getKey(), e.getValue().sql()))
                        .toList()),
                query);
  }

  private Relation unlessTooLarge(Relation relation, Relation otherwise) {
    if (relation.rows() <= MOST_ROWS) {
      return relation;
    }
    long rows =
        counter.applyAsLong(
            text("SELECT 1 FROM %s LIMIT %d".formatted(relation.from(), MOST_ROWS + 1)));
    return rows > MOST_ROWS
        ? otherwise
        : new Relation(relation.sql(), relation.columns(), relation.bait(), rows);
  }

  private Relation leaf() {
    if (!shared.isEmpty() && dice.percent(65)) {
      Map.Entry<String, Relation> plan = dice.among(List.copyOf(shared.entrySet()));
      return read(
          plan.getKey(), plan.getValue().columns(), plan.getValue().bait(), plan.getValue().rows());
    }
    return switch (dice.between(0, 29)) {
      case 0 -> dice.percent(85) ? series() : longSeries();
      case 1 -> values();
      default -> scan(dice.among(tables));
    };
  }

  private Relation scan(Table table) {
    List<Attribute> columns =
        table.fields().stream()
            .map(field -> new Attribute(field.name(), Family.of(field.type())))
            .toList();
    List<Attribute> routed =
        table.layout().spread() instanceof Spread.Partitioned spread
            ? spread.keys().stream().map(columns::get).toList()
            : List.of();
    List<Ordered> sorted =
        table.layout().order().stream()
            .map(step -> new Ordered(columns.get(step.field()), step.direction()))
            .toList();
    Bait bait =
        new Bait(
            table.uniqueKeys().isEmpty() || dice.percent(80)
                ? routed
                : table.uniqueKeys().getFirst().stream().map(columns::get).toList(),
            sorted);
    return read(table.name(), columns, bait, table.statistics().rows());
  }

  private Relation read(String source, List<Attribute> columns, Bait bait, long rows) {
    SequencedMap<Attribute, Attribute> names = scalars.fresh(columns);
    return new Relation(
        "SELECT %s FROM %s"
            .formatted(
                list(
                    columns.stream()
                        .map(column -> source + "." + column + " AS " + names.get(column))
                        .toList()),
                source),
        List.copyOf(names.values()),
        bait.renamed(names),
        rows);
  }

  private Relation series() {
    Attribute number = scalars.fresh(Family.WHOLE);
    int last = dice.oneOf(-3, 0, 9, 40, 300);
    boolean down = dice.percent(25);
    return new Relation(
        "SELECT %1$s FROM generate_series(%2$s) AS g(%1$s)"
            .formatted(number, down ? last + ", -2, -2" : "-2, " + last),
        List.of(number),
        new Bait(List.of(), List.of(new Ordered(number, Direction.ASC))),
        last + 3L);
  }

  /**
   * Generates a series that is long enough for several tasks, each of which produces a sorted part
   * of it.
   */
  private Relation longSeries() {
    Attribute number = scalars.fresh(Family.WHOLE);
    return new Relation(
        "SELECT %1$s FROM generate_series(-2, 70000) AS g(%1$s) WHERE %1$s < 9 OR %1$s %% 997 = 0"
            .formatted(number),
        List.of(number),
        new Bait(List.of(), List.of(new Ordered(number, Direction.ASC))),
        100);
  }

  private Relation values() {
    List<Attribute> columns =
        List.of(scalars.fresh(Family.WHOLE), scalars.fresh(dice.among(List.of(Family.values()))));
    List<String> rows = new ArrayList<>();
    for (int row = dice.between(1, 4); row > 0; row--) {
      List<String> values =
          columns.stream()
              .map(Attribute::family)
              .map(family -> dice.percent(15) ? family.nullLiteral() : scalars.constant(family))
              .toList();
      rows.add("(" + list(values) + ")");
    }
    return new Relation(
        "SELECT %1$s FROM (VALUES %2$s) AS v(%1$s)".formatted(list(columns), list(rows)),
        columns,
        Bait.NONE,
        rows.size());
  }
}
