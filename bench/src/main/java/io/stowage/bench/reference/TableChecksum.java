package io.stowage.bench.reference;

import io.stowage.bench.workload.WorkloadTable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A checksum of a table's rows, small enough to be computed beforehand for thousands of jobs. The
 * same SQL computes it on DuckDB and on the cluster. The order of rows does not count.
 *
 * @param columns with DuckDB's names for their types, in which a quotient is a DOUBLE
 * @param hashes the sum, over rows, of a hash of all their exact values
 * @param sums for each approximate column: its values weighted by their rows' hashes, and then
 *     their magnitudes
 */
public record TableChecksum(
    List<WorkloadTable.Column> columns, long rows, BigInteger hashes, List<Double> sums) {
  private static final long PRIME = Integer.MAX_VALUE;
  private static final int MOST_WEIGHT = 8;
  private static final int MD5_DIGITS = 4;
  private static final double RELATIVE_ERROR = 1e-9;

  /** A quotient keeps ten places. */
  private static final double ERROR_PER_ROW = 1e-10;

  private static final Pattern DECIMAL = Pattern.compile("DECIMAL\\(\\d+, ?(\\d+)\\)");

  /** Runs a query. */
  public interface Source {
    JdbcResultRows query(String sql) throws SQLException;
  }

  public static TableChecksum of(String table, List<WorkloadTable.Column> columns, Source source)
      throws SQLException {
    List<Number> row =
        source.query(query(table, columns)).values().getFirst().stream()
            .map(value -> value == null ? 0 : (Number) value)
            .toList();
    return new TableChecksum(
        columns,
        row.getFirst().longValue(),
        new BigDecimal(row.get(1).toString()).toBigIntegerExact(),
        row.stream().skip(2).map(Number::doubleValue).toList());
  }

  public boolean matches(TableChecksum actual) {
    if (sums.size() != actual.sums.size()) {
      return false;
    }
    for (int i = 0; i < sums.size(); i += 2) {
      double slack = MOST_WEIGHT * (RELATIVE_ERROR * sums.get(i + 1) + ERROR_PER_ROW * rows);
      if (!(Math.abs(sums.get(i) - actual.sums.get(i)) <= slack)) {
        return false;
      }
    }
    return rows == actual.rows && hashes.equals(actual.hashes);
  }

  private static String query(String table, List<WorkloadTable.Column> columns) {
    Random factors = new Random(0);
    StringJoiner hash = new StringJoiner(" + ", "(", ") % " + PRIME).add("1");
    StringBuilder sums = new StringBuilder();
    for (WorkloadTable.Column column : columns) {
      if (column.type().equals("DOUBLE")) {
        sums.append(
            ", sum(CAST(%1$s AS DOUBLE) * (1 + abs(row_hash) %% %2$d)), sum(abs(CAST(%1$s AS DOUBLE)))"
                .formatted(column.name(), MOST_WEIGHT));
      } else {
        hash.add(
            "coalesce(CAST(%s AS BIGINT) %% %d, %d) * %d"
                .formatted(whole(column), PRIME, PRIME - 1, factors.nextInt(1, 1 << 24)));
      }
    }
    // Squaring ties the columns of a row together, which a sum of sums would not.
    return "SELECT count(*), sum(row_hash * row_hash %% %d)%s FROM (SELECT *, %s AS row_hash FROM %s) AS hashed"
        .formatted(PRIME, sums, hash, table);
  }

  /** SQL for an integer that represents the column's value in the hash. */
  private static String whole(WorkloadTable.Column column) {
    String name = column.name();
    Matcher decimal = DECIMAL.matcher(column.type());
    if (decimal.matches()) {
      return "CAST(%s AS DECIMAL(28, %s)) * %s"
          .formatted(
              name, decimal.group(1), BigInteger.TEN.pow(Integer.parseInt(decimal.group(1))));
    }
    return switch (column.type()) {
      case "BOOLEAN" -> "CASE WHEN %1$s THEN 1 WHEN NOT %1$s THEN 0 END".formatted(name);
      case "DATE" -> name + " - DATE '1970-01-01'";
      case "TIMESTAMP" -> "EXTRACT(EPOCH FROM %s)".formatted(name);
      case "VARCHAR" ->
          IntStream.range(0, MD5_DIGITS)
              .mapToObj(
                  i -> "ascii(substr(md5(%s), %d, 1)) * %d".formatted(name, i + 1, 1 << (7 * i)))
              .collect(Collectors.joining(" + "));
      default -> name;
    };
  }
}
