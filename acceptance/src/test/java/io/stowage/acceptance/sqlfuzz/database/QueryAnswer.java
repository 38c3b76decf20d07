package io.stowage.acceptance.sqlfuzz.database;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A database's response to a query: rows or an error. */
public sealed interface QueryAnswer {
  /** Each row is its values' text, in a form that does not depend on the database. */
  record Rows(List<String> rows) implements QueryAnswer {
    public boolean agreesWith(QueryAnswer other, boolean ordered) {
      return other instanceof Rows others
          && (ordered ? equals(others) : sorted().equals(others.sorted()));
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

  /** Numbers must be exactly equal, but may differ in trailing zeros and in the sign of zero. */
  static String cell(@Nullable String text, boolean isNumber) {
    if (text == null) {
      return "NULL";
    }
    return isNumber ? new BigDecimal(text).stripTrailingZeros().toPlainString() : "'" + text + "'";
  }
}
