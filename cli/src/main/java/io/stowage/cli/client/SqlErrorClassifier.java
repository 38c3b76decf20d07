package io.stowage.cli.client;

import java.sql.SQLException;
import java.util.Optional;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * Decides whether a client should retry after an SQL error, and describes the error to the user.
 */
public final class SqlErrorClassifier {
  private static final Pattern UNKNOWN_OUTCOMES = Pattern.compile("08...|57P0.|40003");
  private static final String OVERLOADED = "53000";

  private SqlErrorClassifier() {}

  /** Whether to send the job again, under the same key. */
  public static boolean isWorthRetrying(SQLException error) {
    return leavesOutcomeUnknown(error) || OVERLOADED.equals(error.getSQLState());
  }

  /** Whether a write that got this error may have been published, or may be yet. */
  public static boolean leavesOutcomeUnknown(SQLException error) {
    return UNKNOWN_OUTCOMES.matcher(String.valueOf(error.getSQLState())).matches();
  }

  /**
   * Returns the server's message if there is one, or else the driver's, followed by the SQLSTATE.
   */
  public static String describe(SQLException error) {
    return messageOf(error) + " [" + error.getSQLState() + "]";
  }

  /** The server's fields of an error that this routine has raised; empty for any other. */
  public static Optional<ServerErrorMessage> raisedBy(String routine, SQLException error) {
    return error instanceof PSQLException reply
        ? Optional.ofNullable(reply.getServerErrorMessage())
            .filter(fields -> routine.equals(fields.getRoutine()))
        : Optional.empty();
  }

  public static String messageOf(SQLException error) {
    return String.valueOf(
        error instanceof PSQLException reply && reply.getServerErrorMessage() != null
            ? reply.getServerErrorMessage().getMessage()
            : error.getMessage());
  }
}
