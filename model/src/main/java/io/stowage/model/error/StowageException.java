package io.stowage.model.error;

import org.jspecify.annotations.Nullable;

/** A failure with a message fit to show to a user. */
public class StowageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** A message may quote a value of many megabytes, and is sent between nodes and stored. */
  private static final int LONGEST_MESSAGE = 8192;

  private final SqlState state;

  public StowageException(SqlState state, String message) {
    this(state, message, null);
  }

  public StowageException(SqlState state, String message, @Nullable Throwable cause) {
    super(abbreviated(message), cause);
    this.state = state;
  }

  public SqlState state() {
    return state;
  }

  /**
   * What a node's log may say of it. Only messages about nodes, disks and conflicts are kept, since
   * the others may quote a value of a row. The client and system.jobs have them all.
   */
  public String forLog() {
    return state.code().matches("(08|40|53|55|57|58)...|XX001")
        ? "(%s): %s".formatted(state.code(), getMessage())
        : "(%s)".formatted(state.code());
  }

  /** Keeps both ends: the start says what happened, and the end what to do. */
  private static String abbreviated(String message) {
    if (message.length() <= LONGEST_MESSAGE) {
      return message;
    }
    int kept = LONGEST_MESSAGE / 8;
    return message.substring(0, message.offsetByCodePoints(0, kept))
        + " ... "
        + message.substring(message.offsetByCodePoints(message.length(), -kept));
  }
}
