package io.stowage.cli.client;

import java.sql.SQLException;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;

/** What a client makes of an error. */
public final class Errors {
  /** The outcome is unknown, or the job was refused for now. */
  private static final Pattern PASSING = Pattern.compile("08...|57P0.|40003|53000");

  private Errors() {}

  /** Whether to send the job again, under the same key. */
  public static boolean isWorthRetrying(SQLException error) {
    return PASSING.matcher(String.valueOf(error.getSQLState())).matches();
  }

  /** The server's own words where there are any, and the SQLSTATE. */
  public static String describe(SQLException error) {
    String message =
        error instanceof PSQLException reply && reply.getServerErrorMessage() != null
            ? reply.getServerErrorMessage().getMessage()
            : error.getMessage();
    return message + " [" + error.getSQLState() + "]";
  }
}
