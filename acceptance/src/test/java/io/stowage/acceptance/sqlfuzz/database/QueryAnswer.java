package io.stowage.acceptance.sqlfuzz.database;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A database's response to a query: rows or an error. */
public sealed interface QueryAnswer {
  /** Each row is its values' text, in a form that does not depend on the database. */
  record Rows(List<String> rows) implements QueryAnswer {
    public boolean agreesWith(QueryAnswer other, boolean ordered) {
      return other instanceof Rows others
          && (ordered ? equals(others) : sorted().equals(others.sorted()));
    }

    /** Whether they agree if 1.5 and 1.50 count as the same. */
    public boolean hasValuesOf(QueryAnswer other, boolean ordered) {
      return other instanceof Rows others && trimmed().agreesWith(others.trimmed(), ordered);
    }

    private Rows trimmed() {
      return new Rows(
          rows.stream()
              .map(
                  row ->
                      Stream.of(row.split("\\|", -1))
                          .map(QueryAnswer::withoutTrailingZeros)
                          .collect(Collectors.joining("|")))
              .toList());
    }

    public Rows sorted() {
      return new Rows(rows.stream().sorted().toList());
    }

    @Override
    public String toString() {
      int shown = Math.min(rows.size(), 40);
      return "%d rows %s".formatted(rows.size(), rows.subList(0, shown));
    }
  }

  /** An error, with its SQLSTATE. */
  record Failure(String code, String message) implements QueryAnswer {
    static Failure of(SQLException error) {
      return new Failure(String.valueOf(error.getSQLState()), String.valueOf(error.getMessage()));
    }

    @Override
    public String toString() {
      return code + " " + message.lines().findFirst().orElse("");
    }
  }

  /**
   * An exact number keeps its text. A floating-point one may differ in form and in the sign of
   * zero.
   */
  static String cell(@Nullable String text, boolean isNumber, boolean isFloatingPoint) {
    if (text == null) {
      return "NULL";
    }
    return isFloatingPoint ? withoutTrailingZeros(text) : isNumber ? text : "'" + text + "'";
  }

  private static String withoutTrailingZeros(String cell) {
    return cell.matches("-?\\d[\\d.eE+-]*")
        ? new BigDecimal(cell).stripTrailingZeros().toPlainString()
        : cell;
  }
}
