package io.stowage.gateway.query;

import io.stowage.gateway.wire.FrontendMessage;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;

/**
 * Estimates the heap that a client's message takes once it has been parsed into statements or
 * parameters.
 */
public final class MessageMemoryEstimator {
  /** A string with one character outside Latin-1 takes two bytes for each. */
  private static final int PER_BYTE = 2;

  private static final int PER_OBJECT = 128;

  private MessageMemoryEstimator() {}

  /**
   * The {@code parts} are statements or parameters. They must be counted apart from the bytes:
   * {@code SELECT $65535} is short, and has 65,535.
   */
  static long of(FrontendMessage message, long parts) {
    return of(message.size(), parts);
  }

  public static long of(long messageBytes, long parts) {
    return PER_BYTE * messageBytes + PER_OBJECT * (1 + parts);
  }

  /** A statement and its parameters, which a PREPARE or a DECLARE keeps. */
  static long of(SqlStatement statement, List<ParameterValue> parameters) {
    long characters = parameters.stream().mapToLong(value -> value.toString().length()).sum();
    return of(statement.text().length() + characters, parameters.size());
  }

  static long of(SqlStatement statement) {
    return (long) PER_BYTE * statement.text().length();
  }
}
