package io.stowage.columns.vector;

/**
 * Says that text would outgrow the room that it was given, before the memory is taken. Whoever set
 * the limit catches this, and tries fewer rows or reports the error.
 */
public final class TextOverflowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TextOverflowException() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
