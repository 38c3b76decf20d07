package io.stowage.coordinator.reply;

/** The answer to a statement. Whoever receives a stream or a sink must close it. */
public sealed interface Reply {
  /** The statement is over, and whatever it wrote is published. */
  record Done(Tag tag) implements Reply {}

  /** Every stage has succeeded, and the rows wait to be read. */
  record Rows(RowStream rows) implements Reply {}

  /** Likewise for COPY TO, whose every value is one CopyData message. */
  record CopyOut(RowStream rows) implements Reply {}

  /** The statement waits for lines of so many values. */
  record CopyIn(int columns, CopySink sink) implements Reply {}
}
