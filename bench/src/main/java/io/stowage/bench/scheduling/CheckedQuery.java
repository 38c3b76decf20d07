package io.stowage.bench.scheduling;

import io.stowage.bench.reference.JdbcResultRows;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A query of one row whose answer can be computed without a database.
 *
 * @param answer the row's values as text. Computing them may take seconds, so it is done after the
 *     timing.
 */
record CheckedQuery(String sql, Supplier<List<String>> answer) {
  /** What is wrong with these rows, if anything. */
  Optional<String> problem(JdbcResultRows rows) {
    List<List<String>> found =
        rows.values().stream().map(row -> row.stream().map(CheckedQuery::text).toList()).toList();
    List<List<String>> expected = List.of(answer.get());
    return found.equals(expected)
        ? Optional.empty()
        : Optional.of("WRONG: expected %s, but found %s, for %s".formatted(expected, found, sql));
  }

  private static String text(@Nullable Object value) {
    return value instanceof BigDecimal number
        ? number.stripTrailingZeros().toPlainString()
        : String.valueOf(value);
  }
}
