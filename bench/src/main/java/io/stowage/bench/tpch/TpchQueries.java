package io.stowage.bench.tpch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.MathContext;

/** The generator library's queries, each as one portable SELECT with exactly one right answer. */
final class TpchQueries {
  private TpchQueries() {}

  static String text(int number, double scale) {
    String sql = portable(read(number));
    return switch (number) {
      case 3 -> breakTies(sql, "l_orderkey");
      case 10 -> breakTies(sql, "c_custkey");
      case 11 ->
          breakTies(sql.replace("0.0001", stockFraction(scale)), "ps_partkey")
              .replaceAll("\\bvalue\\b", "stock_value");
      case 18 -> breakTies(sql, "o_orderkey").replaceFirst("sum\\(l_quantity\\)", "$0 AS quantity");
      default -> sql;
    };
  }

  private static String read(int number) {
    try {
      return Resources.toString(
          Resources.getResource(TpchTable.class, "queries/q" + number + ".sql"), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException("could not read TPC-H query " + number, e);
    }
  }

  private static String portable(String trinoSql) {
    return trinoSql
        .replaceAll("--.*", "")
        .replaceAll("decimal '(.*?)'", "$1")
        .replaceAll("date\\((.*?)\\)", "DATE $1")
        .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)")
        .replace(";", "")
        .strip();
  }

  private static String breakTies(String sql, String key) {
    return sql.replaceFirst("(\\s+LIMIT \\d+)?$", ", " + key + "$0");
  }

  /** The specification shrinks query 11's threshold as the scale factor grows. */
  private static String stockFraction(double scale) {
    return new BigDecimal("0.0001")
        .divide(BigDecimal.valueOf(scale), new MathContext(3))
        .toPlainString();
  }
}
