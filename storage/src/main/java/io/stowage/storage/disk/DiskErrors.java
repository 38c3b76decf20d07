package io.stowage.storage.disk;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.regex.Pattern;

/** Translates I/O exceptions into errors with an SQLSTATE. */
public final class DiskErrors {
  /** A plain DROP keeps the table's files as history, which no job evicts. */
  public static final String HOW_TO_FREE_ROOM =
      "free room with DROP TABLE ... PURGE or PURGE TABLE";

  /**
   * Java reports no error number, only the system's message for it, which the launcher keeps in
   * English.
   */
  private static final Pattern FULL =
      Pattern.compile("No space left|[Qq]uota exceeded|not enough space");

  private static final Pattern EXHAUSTED =
      Pattern.compile("Too many open files|Cannot allocate memory|temporarily unavailable");

  private DiskErrors() {}

  public static boolean isFull(IOException cause) {
    return FULL.matcher(String.valueOf(cause.getMessage())).find();
  }

  /** Whether the process or the machine has run out of something, which says nothing of a file. */
  public static boolean isLackOfResources(IOException cause) {
    return EXHAUSTED.matcher(String.valueOf(cause.getMessage())).find();
  }

  /** The failure of an {@code action} such as "write file 7-0-0". */
  public static StowageException of(String action, IOException cause) {
    if (cause instanceof ClosedChannelException) {
      return new StowageException(
          SqlState.QUERY_CANCELED, "could not %s: interrupted".formatted(action), cause);
    }
    if (isFull(cause)) {
      return new StowageException(
          SqlState.DISK_FULL,
          "could not %s: the disk is full; %s, or add workers".formatted(action, HOW_TO_FREE_ROOM),
          cause);
    }
    return new StowageException(
        SqlState.IO_ERROR, "could not %s: %s".formatted(action, cause), cause);
  }
}
