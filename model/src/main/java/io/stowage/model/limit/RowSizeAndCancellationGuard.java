package io.stowage.model.limit;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.function.Supplier;

/**
 * The limits of the work that the current thread does for a job. A worker sets them around each
 * task and a coordinator around planning, so that a loop deep inside a kernel, a scan or a rewrite
 * can obey them without every caller passing them along.
 *
 * @param rowBytes the most text that one row may hold, and so one value too
 * @param cancellationCheck throws if the work is no longer wanted
 */
public record RowSizeAndCancellationGuard(int rowBytes, Runnable cancellationCheck) {
  /** No row may hold more text than this, however much memory there is. */
  public static final int MAX_ROW_BYTES = 16 << 20;

  private static final RowSizeAndCancellationGuard DEFAULT =
      new RowSizeAndCancellationGuard(MAX_ROW_BYTES, () -> {});
  private static final ScopedValue<RowSizeAndCancellationGuard> CURRENT = ScopedValue.newInstance();

  public static RowSizeAndCancellationGuard current() {
    return CURRENT.orElse(DEFAULT);
  }

  /** Throws if this thread's work is no longer wanted. It costs a few nanoseconds. */
  public static void checkCancelled() {
    current().cancellationCheck.run();
  }

  /** Does some work under these limits, on this thread. */
  public <T> T apply(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  public RowSizeAndCancellationGuard withRowBytes(int bytes) {
    return new RowSizeAndCancellationGuard(bytes, cancellationCheck);
  }

  /**
   * The error for something that is too large.
   *
   * @param what the subject of the message, such as "a row"
   */
  public StowageException exceededBy(String what) {
    String advice =
        rowBytes < MAX_ROW_BYTES
            ? "use shorter values, or give the workers more memory for each core"
            : "use shorter values";
    return new StowageException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "%s is too large: a value, or a whole row, may have %d MB of text; %s"
            .formatted(what, rowBytes >> 20, advice));
  }

  /**
   * The longest line that COPY can make of a row. Quotes, escapes and hexadecimal digits may double
   * its text, and its other values add a little.
   */
  public int lineBytes() {
    return 2 * rowBytes + (1 << 20);
  }
}
