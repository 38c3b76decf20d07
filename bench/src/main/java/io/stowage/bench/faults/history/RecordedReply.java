package io.stowage.bench.faults.history;

import java.sql.SQLException;
import java.util.List;
import java.util.Objects;

/** What a client got back. A broken connection and a timeout have the SQLSTATE 08006. */
public record RecordedReply(String sqlState, String message) {
  public static final RecordedReply OK = new RecordedReply("00000", "");

  /** What the public interface says that a reply to a write means. */
  public enum Outcome {
    CONFIRMED,
    /** Nothing was published, and nothing will be under this key. */
    FAILED,
    /** Nothing was published, and the job may be sent again under its key. */
    REFUSED,
    UNKNOWN
  }

  /** A success, with the row count of each statement. */
  public static RecordedReply of(List<Long> rowCounts) {
    return new RecordedReply(OK.sqlState, "row counts " + rowCounts);
  }

  public static RecordedReply of(SQLException error) {
    return new RecordedReply(
        Objects.requireNonNullElse(error.getSQLState(), "08006"),
        Objects.requireNonNullElse(error.getMessage(), ""));
  }

  public Outcome outcome() {
    if (ok()) {
      return Outcome.CONFIRMED;
    }
    if (sqlState.matches("08...|57P0.|40003")) {
      return Outcome.UNKNOWN;
    }
    return sqlState.equals("53000") ? Outcome.REFUSED : Outcome.FAILED;
  }

  public boolean ok() {
    return sqlState.equals(OK.sqlState);
  }

  public boolean noSuchTable() {
    return sqlState.equals("42P01");
  }

  @Override
  public String toString() {
    return sqlState + " " + message;
  }
}
