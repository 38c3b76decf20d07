package io.stowage.bench.tpcds;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The TPC-DS queries as Apache Spark's tests have them, which the build unpacks. Each becomes one
 * portable SELECT with exactly one right answer: it loses its last ORDER BY and LIMIT, whose ties
 * would leave the answer open, and its columns are numbered, since a table cannot have two of one
 * name.
 */
final class TpcdsQueries {
  private static final int QUERIES = 99;
  private static final Set<Integer> IN_TWO_PARTS = Set.of(14, 23, 24, 39);
  private static final Pattern QUOTED_NAME = Pattern.compile("`([^`]*)`");
  private static final Pattern TOKEN =
      Pattern.compile("(?i)'[^']*'|[();]|\\bORDER\\s+BY\\b|\\bLIMIT\\b");

  /** Query 90 divides by a count that is 0 at small scales. Spark gives NULL for that. */
  private static final String DIVISOR = "cast(pmc AS";

  private static final String NULL_IF_ZERO = "cast(nullif(pmc, 0) AS";

  private TpcdsQueries() {}

  /** The 103 texts by their names, as q3 and q14a. */
  static Map<String, String> all() {
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
    try (DuckDbDatabase empty = new DuckDbDatabase(scratch, 1)) {
      for (WorkloadTable.Streamed table : TpcdsTables.all(1)) {
        empty.execute("CREATE TABLE %s (%s)".formatted(table.name(), table.columnDefinitions()));
      }
      Map<String, String> texts = new LinkedHashMap<>();
      for (String name : names()) {
        String sql = withoutLastOrder(portable(read(name))).replace(DIVISOR, NULL_IF_ZERO);
        texts.put(name, withNumberedColumns(sql, empty.columns("(" + sql + ")").size()));
      }
      return texts;
    } catch (SQLException e) {
      throw new IllegalStateException("could not find the columns of the TPC-DS queries", e);
    }
  }

  private static List<String> names() {
    return IntStream.rangeClosed(1, QUERIES)
        .boxed()
        .flatMap(
            number ->
                (IN_TWO_PARTS.contains(number) ? Stream.of("a", "b") : Stream.of(""))
                    .map(part -> "q" + number + part))
        .toList();
  }

  private static String read(String name) {
    try {
      return Resources.toString(
          Resources.getResource(TpcdsQueries.class, "spark/tpcds/" + name + ".sql"), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException("could not read the TPC-DS query " + name, e);
    }
  }

  /** Spark's dialect as SQL that PostgreSQL, DuckDB and Spark all take. */
  private static String portable(String sparkSql) {
    return QUOTED_NAME
        .matcher(sparkSql)
        .replaceAll(name -> "c_" + name.group(1).replaceAll("\\W", "_"))
        .replaceAll("--.*", "")
        .replaceAll("(?i)INTERVAL (\\d+) days?", "INTERVAL '$1' DAY")
        .replace(") returns,", ") AS returns,")
        .replace(") at,", ") AS am,")
        .replaceAll("\\bc_last_review_date\\b", "c_last_review_date_sk");
  }

  private static String withoutLastOrder(String sql) {
    int depth = 0;
    for (Matcher token = TOKEN.matcher(sql); token.find(); ) {
      char first = token.group().charAt(0);
      if (first == '(' || first == ')') {
        depth += first == '(' ? 1 : -1;
      } else if (first != '\'' && depth == 0) {
        return sql.substring(0, token.start()).strip();
      }
    }
    return sql.strip();
  }

  private static String withNumberedColumns(String sql, int width) {
    return IntStream.rangeClosed(1, width)
        .mapToObj(column -> "c" + column)
        .collect(Collectors.joining(", ", "SELECT * FROM (" + sql + ") AS answer (", ")"));
  }
}
