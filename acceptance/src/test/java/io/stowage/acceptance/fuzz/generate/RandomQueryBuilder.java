package io.stowage.acceptance.fuzz.generate;

import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.list;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.JoinedTables;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.SortDirection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;

/** Builds one random query from its leaves upwards. */
final class RandomQueryBuilder {
  private static final long MOST_ROWS = 6000;

  private final SeededRandom random;
  private final ScalarExpressionGenerator scalars;
  private final List<Table> tables;
  private final ToLongFunction<String> counter;
  private final SequencedMap<String, GeneratedRelation> shared = new LinkedHashMap<>();

  RandomQueryBuilder(SeededRandom random, List<Table> tables, ToLongFunction<String> counter) {
    this.random = random;
    this.scalars = new ScalarExpressionGenerator(random);
    this.tables = tables;
    this.counter = counter;
  }

  /** A query of up to so many operators, its leaves included. */
  GeneratedRelation draw(int operators) {
    if (operators <= 1) {
      return leaf();
    }
    if (operators >= 5 && random.percent(8)) {
      int own = random.between(2, operators - 3);
      GeneratedRelation plan = draw(own);
      shared.put("w" + shared.size(), plan);
      return draw(operators - own);
    }
    if (operators == 2 || random.percent(50)) {
      GeneratedRelation input = draw(operators - 1);
      return unlessTooLarge(new UnaryOperatorGenerator(random, scalars).any(input), input);
    }
    int own = random.percent(50) ? operators - 2 : random.between(1, operators - 2);
    List<GeneratedRelation> inputs = random.shuffled(List.of(draw(own), draw(operators - 1 - own)));
    GeneratedRelation both =
        unlessTooLarge(
            new BinaryOperatorGenerator(random, scalars).any(inputs.getFirst(), inputs.getLast()),
            inputs.getFirst());
    return random.percent(15) ? new UnaryOperatorGenerator(random, scalars).foldable(both) : both;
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

  private GeneratedRelation unlessTooLarge(
      GeneratedRelation relation, GeneratedRelation otherwise) {
    if (relation.rows() <= MOST_ROWS) {
      return relation;
    }
    long rows =
        counter.applyAsLong(
            text("SELECT 1 FROM %s LIMIT %d".formatted(relation.from(), MOST_ROWS + 1)));
    return rows > MOST_ROWS
        ? otherwise
        : new GeneratedRelation(relation.sql(), relation.columns(), relation.keyHints(), rows);
  }

  private GeneratedRelation leaf() {
    if (!shared.isEmpty() && random.percent(65)) {
      Map.Entry<String, GeneratedRelation> plan = random.among(List.copyOf(shared.entrySet()));
      return read(
          plan.getKey(),
          plan.getValue().columns(),
          plan.getValue().keyHints(),
          plan.getValue().rows());
    }
    return switch (random.between(0, 29)) {
      case 0 -> random.percent(85) ? series() : longSeries();
      case 1 -> values();
      default -> scan(random.among(tables));
    };
  }

  private GeneratedRelation scan(Table table) {
    List<GeneratedColumn> columns =
        table.fields().stream()
            .map(field -> new GeneratedColumn(field.name(), TypeFamily.of(field.type())))
            .toList();
    List<NamedStoredJoin> joins =
        NamedStoredJoin.allOf(table)
            .filter(it -> RandomStoredJoins.resolve(it, TableLookup.of(tables)).isPresent())
            .toList();
    if (!joins.isEmpty() && random.percent(70)) {
      return unlessTooLarge(joinLike(random.among(joins)), values());
    }
    List<SecondLayout> layouts = table.secondLayouts().stream().filter(it -> !it.isJoin()).toList();
    if (!layouts.isEmpty() && random.percent(80)) {
      return scanForSecondLayout(table.withSecondLayouts(layouts), columns);
    }
    LayoutKeyHints keyHints =
        new LayoutKeyHints(
            table.uniqueKeys().isEmpty() || random.percent(80)
                ? partitionKeys(table.layout(), columns)
                : table.uniqueKeys().getFirst().stream().map(columns::get).toList(),
            sortKeys(table.layout(), columns));
    return read(table.name(), columns, keyHints, table.statistics().rows());
  }

  /**
   * Reads only the columns of a second layout, and hints at its keys. Sometimes the hinted order is
   * that of the table or of another layout, which no single scan can deliver with those keys.
   */
  private GeneratedRelation scanForSecondLayout(Table table, List<GeneratedColumn> columns) {
    SecondLayout layout = random.among(table.secondLayouts());
    Layout ordered =
        random.among(
            List.of(
                layout.layoutInTable(),
                layout.layoutInTable(),
                table.layout(),
                random.among(table.secondLayouts()).layoutInTable()));
    List<GeneratedColumn> stored = layout.fields().stream().map(columns::get).toList();
    return read(
        table.name(),
        stored,
        new LayoutKeyHints(
            partitionKeys(layout.layoutInTable(), columns), sortKeys(ordered, columns)),
        table.statistics().rows());
  }

  /**
   * The join that a stored join holds, stale or not. Sometimes it is only nearly that: an outer
   * join, one that matches NULLs, one with other keys, or one that needs a further column.
   */
  private GeneratedRelation joinLike(NamedStoredJoin stored) {
    JoinedTables joined = RandomStoredJoins.resolve(stored, TableLookup.of(tables)).orElseThrow();
    List<Integer> fields =
        new ArrayList<>(joined.positionsOf(stored.definition().fields()).orElseThrow());
    if (random.percent(25)) {
      fields.add(random.between(0, joined.fields().size() - 1));
    }
    List<GeneratedColumn> columns =
        fields.stream()
            .map(field -> scalars.fresh(TypeFamily.of(joined.fields().get(field).type())))
            .toList();
    SequencedMap<GeneratedColumn, String> select = new LinkedHashMap<>();
    for (int i = 0; i < fields.size(); i++) {
      select.put(columns.get(i), RandomStoredJoins.column(joined, fields.get(i)));
    }
    String exact = RandomStoredJoins.from(joined);
    String from =
        switch (random.between(0, 14)) {
          case 0 -> exact.replace(" JOIN ", " LEFT JOIN ");
          case 1 -> exact.replaceFirst(" = ", " IS NOT DISTINCT FROM ");
          case 2 ->
              RandomStoredJoins.from(
                  RandomStoredJoins.draw(random, joined.table(), joined.partner()));
          case 3, 4, 5, 6 -> RandomStoredJoins.from(joined.reversed());
          default -> exact;
        };
    Layout layout = stored.layout().layout();
    return new GeneratedRelation(
        "SELECT %s FROM %s".formatted(GeneratedRelation.definitions(select), from),
        columns,
        new LayoutKeyHints(partitionKeys(layout, columns), sortKeys(layout, columns)),
        Long.MAX_VALUE);
  }

  private static List<GeneratedColumn> partitionKeys(Layout layout, List<GeneratedColumn> columns) {
    return layout.partitioning() instanceof TablePartitioning.Partitioned partitioned
        ? partitioned.keys().stream().map(columns::get).toList()
        : List.of();
  }

  private static List<GeneratedSortKey> sortKeys(Layout layout, List<GeneratedColumn> columns) {
    return layout.order().stream()
        .map(key -> new GeneratedSortKey(columns.get(key.field()), key.direction()))
        .toList();
  }

  private GeneratedRelation read(
      String source, List<GeneratedColumn> columns, LayoutKeyHints keyHints, long rows) {
    SequencedMap<GeneratedColumn, GeneratedColumn> names = scalars.fresh(columns);
    return new GeneratedRelation(
        "SELECT %s FROM %s"
            .formatted(
                list(
                    columns.stream()
                        .map(column -> source + "." + column + " AS " + names.get(column))
                        .toList()),
                source),
        List.copyOf(names.values()),
        keyHints.renamed(names),
        rows);
  }

  private GeneratedRelation series() {
    GeneratedColumn number = scalars.fresh(TypeFamily.WHOLE);
    int last = random.oneOf(-3, 0, 9, 40, 300);
    boolean down = random.percent(25);
    return new GeneratedRelation(
        "SELECT %1$s FROM generate_series(%2$s) AS g(%1$s)"
            .formatted(number, down ? last + ", -2, -2" : "-2, " + last),
        List.of(number),
        new LayoutKeyHints(List.of(), List.of(new GeneratedSortKey(number, SortDirection.ASC))),
        last + 3L);
  }

  /**
   * Generates a series that is long enough for several tasks, each of which produces a sorted part
   * of it.
   */
  private GeneratedRelation longSeries() {
    GeneratedColumn number = scalars.fresh(TypeFamily.WHOLE);
    return new GeneratedRelation(
        "SELECT %1$s FROM generate_series(-2, 70000) AS g(%1$s) WHERE %1$s < 9 OR %1$s %% 997 = 0"
            .formatted(number),
        List.of(number),
        new LayoutKeyHints(List.of(), List.of(new GeneratedSortKey(number, SortDirection.ASC))),
        100);
  }

  private GeneratedRelation values() {
    List<GeneratedColumn> columns =
        List.of(
            scalars.fresh(TypeFamily.WHOLE),
            scalars.fresh(random.among(List.of(TypeFamily.values()))));
    List<String> rows = new ArrayList<>();
    for (int row = random.between(1, 4); row > 0; row--) {
      List<String> values =
          columns.stream()
              .map(GeneratedColumn::family)
              .map(family -> random.percent(15) ? family.nullLiteral() : scalars.constant(family))
              .toList();
      rows.add("(" + list(values) + ")");
    }
    return new GeneratedRelation(
        "SELECT %1$s FROM (VALUES %2$s) AS v(%1$s)".formatted(list(columns), list(rows)),
        columns,
        LayoutKeyHints.NONE,
        rows.size());
  }
}
