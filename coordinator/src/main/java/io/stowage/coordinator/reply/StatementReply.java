package io.stowage.coordinator.reply;

/** The answer to a statement. Whoever receives a stream or a sink must close it. */
public sealed interface StatementReply {
  /** The statement is over, and whatever it wrote is published. */
  record Done(CommandTag tag) implements StatementReply {}

  /** Every stage has succeeded, and the rows wait to be read. */
  record Rows(ResultRowStream rows) implements StatementReply {}

  /** Likewise for COPY TO, whose every value is one CopyData message unless it is binary. */
  record CopyOut(ResultRowStream rows) implements StatementReply {}

  /** The statement waits for lines of so many values. */
  record CopyIn(int columns, CopyInSink sink) implements StatementReply {}
}
