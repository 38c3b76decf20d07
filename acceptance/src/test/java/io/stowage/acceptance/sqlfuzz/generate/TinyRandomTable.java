package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;

import io.stowage.acceptance.fuzz.generate.RandomLayoutClauses;
import io.stowage.acceptance.fuzz.generate.SeededRandom;
import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.model.table.Field;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.RoundedTimeType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A table of a few rows, with NULLs and duplicates, and a random layout for Stowage. */
public final class TinyRandomTable {
  private static final int MOST_ROWS = 7;

  /** Tables share these names, so that USING and NATURAL find columns to merge. */
  private static final List<StoredColumn> KEYS =
      List.of(
          new StoredColumn("k", GeneratedSqlType.INTEGER, DataType.INTEGER),
          new StoredColumn("a", GeneratedSqlType.INTEGER, DataType.INTEGER));

  private static final List<StoredColumn> INTEGERS =
      List.of(
          new StoredColumn("b", GeneratedSqlType.INTEGER, DataType.INTEGER),
          new StoredColumn("b", GeneratedSqlType.INTEGER, DataType.SMALLINT),
          new StoredColumn("x", GeneratedSqlType.INTEGER, DataType.INTEGER),
          new StoredColumn("x", GeneratedSqlType.BIGINT, DataType.BIGINT));

  private static final StoredColumn PLAIN_NUMERIC =
      new StoredColumn("c", GeneratedSqlType.NUMERIC, NumericType.PLAIN, "numeric");

  private static final List<StoredColumn> OTHERS =
      List.of(
          new StoredColumn("s", GeneratedSqlType.TEXT, DataType.TEXT),
          new StoredColumn("y", GeneratedSqlType.TEXT, DataType.TEXT),
          new StoredColumn("y", GeneratedSqlType.INTEGER, DataType.INTEGER),
          new StoredColumn("c", GeneratedSqlType.NUMERIC, DataType.decimal(9, 2)),
          new StoredColumn("c", GeneratedSqlType.DOUBLE, DataType.DOUBLE),
          new StoredColumn("d", GeneratedSqlType.DATE, DataType.DATE),
          new StoredColumn("d", GeneratedSqlType.BOOLEAN, DataType.BOOLEAN),
          PLAIN_NUMERIC,
          new StoredColumn("e", GeneratedSqlType.TIMESTAMPTZ, DataType.TIMESTAMPTZ),
          new StoredColumn("f", GeneratedSqlType.REAL, DataType.REAL),
          new StoredColumn("u", GeneratedSqlType.UUID, DataType.UUID),
          new StoredColumn("z", GeneratedSqlType.CHAR, CharacterType.character(3)),
          new StoredColumn("v", GeneratedSqlType.VARCHAR, CharacterType.varchar(3)),
          new StoredColumn("h", GeneratedSqlType.TIME, DataType.TIME),
          new StoredColumn(
              "w", GeneratedSqlType.SECONDS, new RoundedTimeType(DataType.Kind.TIMESTAMP, 0)),
          new StoredColumn("i", GeneratedSqlType.INTERVAL, DataType.INTERVAL),
          new StoredColumn("j", GeneratedSqlType.JSONB, DataType.JSONB));

  private final String name;
  private final List<StoredColumn> columns = new ArrayList<>(KEYS);
  private final List<String> rows = new ArrayList<>();
  private final boolean keyed;
  private final boolean keyNotNull;
  private final String layout;
  private final int firstBatch;

  private record StoredColumn(
      String name, GeneratedSqlType type, DataType storedType, String declared) {
    StoredColumn(String name, GeneratedSqlType type, DataType storedType) {
      this(
          name,
          type,
          storedType,
          storedType.equals(DataType.DOUBLE) ? "float8" : storedType.toString());
    }
  }

  public TinyRandomTable(String name, RecordedChoices choices) {
    this.name = name;
    columns.add(choices.among(INTEGERS));
    columns.add(choices.percent(15) ? PLAIN_NUMERIC : choices.among(OTHERS));
    keyed = choices.percent(45);
    keyNotNull = choices.percent(50);
    int count = choices.percent(6) ? choices.between(0, 1) : choices.between(3, MOST_ROWS);
    for (int row = 0; row < count; row++) {
      rows.add(
          row > 0 && !keyed && choices.percent(15) ? choices.among(rows) : drawRow(choices, row));
    }
    layout = drawLayout(choices);
    firstBatch = choices.percent(35) ? choices.between(0, count) : count;
  }

  /**
   * {@link RandomLayoutClauses} knows only some types. A column of any other is the key of a simple
   * layout, or of none.
   */
  private String drawLayout(RecordedChoices choices) {
    List<Field> fields =
        new ArrayList<>(
            columns.stream().map(column -> new Field(column.name(), column.storedType())).toList());
    StoredColumn last = columns.getLast();
    if (last.type().compareTo(GeneratedSqlType.BOOLEAN) > 0) {
      if (choices.percent(40)) {
        return "PARTITIONED BY %s (%2$s) SORTED BY (%2$s)"
            .formatted(choices.oneOf("HASH", "RANGE"), last.name());
      }
      fields.removeLast();
      fields.add(fields.getLast());
    }
    return RandomLayoutClauses.forTable(new SeededRandom(choices.between(0, 1 << 30)), fields);
  }

  public boolean hasPlainNumeric() {
    return columns.contains(PLAIN_NUMERIC);
  }

  public String name() {
    return name;
  }

  /** Statements that make the table in any database. */
  public List<String> plainDefinition() {
    return definition("");
  }

  /**
   * A table that a grouped query makes is known to have a key. Two INSERTs give two sorted runs.
   */
  public List<String> stowageDefinition() {
    if (!keyed || rows.isEmpty() || firstBatch < rows.size()) {
      return definition(layout);
    }
    List<String> casts =
        columns.stream()
            .map(column -> "CAST(%1$s AS %2$s) AS %1$s".formatted(column.name(), column.declared()))
            .toList();
    return List.of(
        "CREATE TABLE %s %s AS SELECT DISTINCT ON (k) %s FROM (VALUES %s) v(%s)"
            .formatted(
                name,
                layout,
                list(casts),
                list(rows),
                list(columns.stream().map(StoredColumn::name).toList())));
  }

  /** An INSERT of the rows that it began with, unless it had none. */
  public Optional<String> refill() {
    return rows.isEmpty()
        ? Optional.empty()
        : Optional.of("INSERT INTO %s VALUES %s".formatted(name, list(rows)));
  }

  GeneratorScope.VisibleTable inScope() {
    return new GeneratorScope.VisibleTable(
        columns.stream()
            .map(column -> new GeneratedOutputColumn(column.name(), column.type()))
            .toList(),
        true,
        keyed);
  }

  private List<String> definition(String clauses) {
    List<String> declarations =
        columns.stream()
            .map(
                column ->
                    column.name()
                        + " "
                        + column.declared()
                        + (keyNotNull && column.equals(KEYS.getFirst()) ? " NOT NULL" : ""))
            .toList();
    List<String> statements = new ArrayList<>();
    statements.add("CREATE TABLE %s (%s) %s".formatted(name, list(declarations), clauses).strip());
    for (List<String> batch :
        List.of(rows.subList(0, firstBatch), rows.subList(firstBatch, rows.size()))) {
      if (!batch.isEmpty()) {
        statements.add("INSERT INTO %s VALUES %s".formatted(name, list(batch)));
      }
    }
    return statements;
  }

  private String drawRow(RecordedChoices choices, int number) {
    String key = keyed ? String.valueOf(number) : GeneratedSqlType.INTEGER.literal(choices);
    boolean nullKey = !keyNotNull && (!keyed || number == 4) && choices.percent(keyed ? 50 : 15);
    List<String> values = new ArrayList<>(List.of(nullKey ? "NULL" : key));
    IntStream.range(1, columns.size())
        .forEach(
            c -> values.add(choices.percent(20) ? "NULL" : columns.get(c).type().literal(choices)));
    return "(%s)".formatted(list(values));
  }
}
