package io.stowage.bench.reference;

import static java.util.stream.Collectors.joining;

import io.stowage.bench.workload.WorkloadTable;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a CSV file of any size with a table of the reference. DuckDB pairs the rows up, spilling
 * if it must; only those that it cannot pair come into memory, for {@link InMemoryRowComparison} to
 * judge.
 */
public final class CsvToTableComparison {
  private static final int MOST_UNPAIRED_ROWS = 10_000;

  private final DuckDbDatabase reference;
  private final String table;
  private final List<Column> columns = new ArrayList<>();

  private CsvToTableComparison(DuckDbDatabase reference, String table) throws SQLException {
    this.reference = reference;
    this.table = table;
    for (List<@Nullable Object> row : reference.query("DESCRIBE " + table).values()) {
      columns.add(new Column("c" + columns.size(), String.valueOf(row.get(1))));
    }
  }

  /**
   * Empty if the file, written as by {@code COPY ... TO STDOUT (FORMAT csv)}, holds the table's
   * rows.
   *
   * @param ordered whether they must also come in the order in which the table was filled
   */
  public static Optional<AnswerDifference> compare(
      DuckDbDatabase reference, String table, Path csv, boolean ordered) throws SQLException {
    CsvToTableComparison comparison = new CsvToTableComparison(reference, table);
    try {
      return comparison.checksumsAgree(csv, ordered)
          ? Optional.empty()
          : comparison.compare(csv, ordered);
    } catch (SQLException e) {
      return Optional.of(
          new AnswerDifference("could not be read as the reference's columns: " + e.getMessage()));
    }
  }

  /**
   * A fast check that can only confirm equality, and only if no column has a tolerance. It cannot
   * say which row is wrong.
   */
  private boolean checksumsAgree(Path csv, boolean ordered) throws SQLException {
    if (approximate().findAny().isPresent()) {
      return false;
    }
    String names = join(columns.stream(), Column::name, ", ", "");
    // Hashed twice, because DuckDB only XORs a row's last value in, and errors there could cancel.
    String checksum =
        "SELECT count(*), CAST(sum(hash(hash(place, %s))) AS VARCHAR) FROM (SELECT %s AS place, * FROM %s)";
    String place = ordered ? "row_number() OVER ()" : "0";
    return reference
        .query(checksum.formatted(names, place, table + " AS t(" + names + ")"))
        .equals(reference.query(checksum.formatted(names, place, parsedRows(csv))));
  }

  private String parsedRows(Path csv) {
    List<WorkloadTable.Column> texts =
        columns.stream().map(column -> new WorkloadTable.Column(column.name(), "VARCHAR")).toList();
    return "(SELECT %s FROM %s)"
        .formatted(
            join(columns.stream(), Column::parsed, ", ", ""),
            DuckDbDatabase.readCsv(List.of(csv), texts));
  }

  private Optional<AnswerDifference> compare(Path csv, boolean ordered) throws SQLException {
    List<List<@Nullable Object>> missing = new ArrayList<>();
    List<List<@Nullable Object>> unexpected = new ArrayList<>();
    List<List<@Nullable Object>> unpaired = reference.query(unpairedRows(csv, ordered)).values();
    int half = columns.size() + 1;
    for (List<@Nullable Object> pair : unpaired) {
      // Each half starts with the row's place, which is part of the row only where order counts.
      int start = ordered ? 0 : 1;
      if (pair.get(0) != null) {
        missing.add(pair.subList(start, half));
      }
      if (pair.get(half) != null) {
        unexpected.add(pair.subList(half + start, 2 * half));
      }
    }
    Optional<AnswerDifference> difference =
        unpaired.size() < MOST_UNPAIRED_ROWS
            ? InMemoryRowComparison.asMultisets(
                new JdbcResultRows(missing), new JdbcResultRows(unexpected))
            : AnswerDifference.of(missing, unexpected)
                .map(found -> found.in("among the first differences"));
    return ordered ? difference.map(found -> found.in("with each row's place first")) : difference;
  }

  /** Rows that agree on the exact columns are paired in the order of their approximate ones. */
  private String unpairedRows(Path csv, boolean ordered) {
    String place =
        ordered
            ? "row_number() OVER ()"
            : "row_number() OVER (PARTITION BY %s ORDER BY %s)"
                .formatted(
                    join(exact(), Column::name, ", ", "NULL"),
                    join(approximate(), column -> column.typed(""), ", ", "CAST(0 AS INTEGER)"));
    return """
        WITH "expected rows" AS (SELECT %1$s AS place, * FROM %2$s AS t(%3$s)),
             "actual rows" AS (SELECT %1$s AS place, * FROM %4$s)
        SELECT e.*, a.place, %5$s
        FROM "expected rows" e FULL JOIN "actual rows" a ON e.place = a.place AND %6$s
        WHERE e.place IS NULL OR a.place IS NULL OR NOT (%7$s)
        LIMIT %8$s"""
        .formatted(
            place,
            table,
            join(columns.stream(), Column::name, ", ", ""),
            parsedRows(csv),
            join(columns.stream(), column -> column.typed("a."), ", ", ""),
            join(
                exact(),
                column -> "e.%1$s IS NOT DISTINCT FROM a.%1$s".formatted(column.name()),
                " AND ",
                "true"),
            join(
                approximate(),
                column ->
                    FloatingPointTolerance.closeInSql("e." + column.name(), "a." + column.name()),
                " AND ",
                "true"),
            MOST_UNPAIRED_ROWS);
  }

  private Stream<Column> exact() {
    return columns.stream().filter(column -> !column.isApproximate());
  }

  private Stream<Column> approximate() {
    return columns.stream().filter(Column::isApproximate);
  }

  private static String join(
      Stream<Column> columns, Function<Column, String> sql, String separator, String ifNone) {
    String joined = columns.map(sql).collect(joining(separator));
    return joined.isEmpty() ? ifNone : joined;
  }

  private record Column(String name, String type) {
    private static final Pattern EXACT_NUMBER =
        Pattern.compile("\\w*INT\\w*|DECIMAL\\(\\d+,(\\d+)\\)");

    boolean isApproximate() {
      return type.equals("DOUBLE") || type.equals("FLOAT");
    }

    String typed(String qualifier) {
      return "CAST(" + qualifier + name + " AS " + type + ")";
    }

    /**
     * The column from its text. An approximate one stays text, which shows its last place. An exact
     * number must fit as it is: a cast would round a wrong 1.004 to a right 1.00.
     */
    String parsed() {
      if (isApproximate()) {
        return name;
      }
      Matcher number = EXACT_NUMBER.matcher(type);
      if (!number.matches()) {
        return typed("") + " AS " + name;
      }
      return """
          CAST(CASE WHEN length(rtrim(split_part(%1$s, '.', 2), '0')) > %2$s THEN error(%1$s || ' does not fit %3$s')
                    ELSE %1$s END AS %3$s) AS %1$s"""
          .formatted(name, number.group(1) == null ? "0" : number.group(1), type);
    }
  }
}
