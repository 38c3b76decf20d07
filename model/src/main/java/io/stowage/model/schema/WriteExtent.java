package io.stowage.model.schema;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** How much of its target a statement replaces. Receipts store the names of these constants. */
public enum WriteExtent {
  /** It changes only how the rows are stored or described. */
  NONE,
  /** It creates the target unless that exists. */
  IF_MISSING,
  APPEND,
  /** It changes or removes some of the rows that it finds. */
  EDIT,
  /** It changes the columns or constraints that it finds, or does something unknown. */
  DEFINITION,
  SUBPARTITION,
  ALL_ROWS,
  /** It creates, replaces, renames or drops the target. */
  OBJECT;

  public static Optional<WriteExtent> parse(String text) {
    return Stream.of(values()).filter(extent -> extent.toString().equals(text)).findAny();
  }

  /** Whether it may undo an earlier write. */
  public boolean discards() {
    return this != NONE && this != IF_MISSING && this != APPEND;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
