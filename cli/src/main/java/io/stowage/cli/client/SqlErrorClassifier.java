package io.stowage.cli.client;

import java.sql.SQLException;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;

/**
 * Decides whether a client should retry after an SQL error, and describes the error to the user.
 */
public final class SqlErrorClassifier {
  /**
   * The SQLSTATEs that mean that the outcome is unknown, or that the job was refused because of
   * overload.
   */
  private static final Pattern TRANSIENT_STATES = Pattern.compile("08...|57P0.|40003|53000");

  private SqlErrorClassifier() {}

  /** Whether to send the job again, under the same key. */
  public static boolean isWorthRetrying(SQLException error) {
    return TRANSIENT_STATES.matcher(String.valueOf(error.getSQLState())).matches();
  }

  /**
   * Returns the server's message if there is one, or else the driver's, followed by the SQLSTATE.
   */
  public static String describe(SQLException error) {
    String message =
        error instanceof PSQLException reply && reply.getServerErrorMessage() != null
            ? reply.getServerErrorMessage().getMessage()
            : error.getMessage();
    return message + " [" + error.getSQLState() + "]";
  }
}
