package io.stowage.columns.vector;

/**
 * Thrown when text would exceed its memory limit, before the memory is allocated. The code that set
 * the limit catches it, and tries fewer rows or reports an error.
 */
public final class TextOverflowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TextOverflowException() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
