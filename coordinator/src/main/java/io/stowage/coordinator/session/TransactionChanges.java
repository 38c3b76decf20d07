package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Counts the changes of one transaction, to tell what a rollback can undo. A statement counts
 * unless it is known to have failed, and a COPY only once its input has arrived.
 */
final class TransactionChanges {
  private static final int MOST_SAVEPOINTS = 10_000;
  private static final int SAVEPOINT_BYTES = 100;

  private static final long MOST_SETTINGS_BYTES = 4 << 20;

  /**
   * A point to which the transaction can return.
   *
   * @param changes how many had been made when it was set
   * @param position how many statements the session had begun by then
   * @param bytes what its settings and those of the savepoints before it take
   */
  record Savepoint(
      String name, long changes, long position, SessionSettings.Snapshot settings, long bytes) {}

  private final List<Savepoint> savepoints = new ArrayList<>();
  private long changes;
  private Optional<String> firstPublished = Optional.empty();
  private boolean hasPublishedRows;
  private boolean hasRefusedReturn;

  boolean hasPublishedRows() {
    return hasPublishedRows;
  }

  /** Describes the first change that was published at once, and so cannot be rolled back. */
  Optional<String> firstPublished() {
    return firstPublished;
  }

  boolean hasSavepoints() {
    return !savepoints.isEmpty();
  }

  /** About the memory that the savepoints take. */
  long savepointBytes() {
    return savepoints.isEmpty()
        ? 0
        : savepoints.getLast().bytes()
            + savepoints.stream()
                .mapToLong(each -> SAVEPOINT_BYTES + 2L * each.name().length())
                .sum();
  }

  StatementReply runPrivately(Supplier<StatementReply> job) {
    return run(job, () -> changes++);
  }

  /** Runs a statement that is published when it returns, if it changes anything. */
  StatementReply runPublished(SqlStatement statement, Supplier<StatementReply> job) {
    Optional<String> change = describeChange(statement);
    return run(
        job,
        () -> {
          changes += change.isPresent() ? 1 : 0;
          firstPublished = firstPublished.or(() -> change);
          hasPublishedRows |= change.isPresent() && !(statement instanceof SqlStatement.Administer);
        });
  }

  /** Empty if the statement changes nothing outside its session. */
  static Optional<String> describeChange(SqlStatement statement) {
    if (statement instanceof SqlStatement.Explain explain && explain.analyze()) {
      return describeChange(explain.statement());
    }
    if (statement instanceof SqlStatement.WriteToIceberg iceberg) {
      return describeChange(iceberg.write());
    }
    return statement instanceof SqlStatement.Administer
            || statement instanceof SqlStatement.CopyToLocation
        ? Optional.of(CommandTag.of(statement, 0).command())
        : statement.writes().map("the change to table \"%s\""::formatted);
  }

  void setSavepoint(String name, long position, SessionSettings.Snapshot settings) {
    if (savepoints.size() == MOST_SAVEPOINTS) {
      savepoints.removeFirst();
    }
    long bytes = settings.bytes();
    if (!savepoints.isEmpty()) {
      Savepoint last = savepoints.getLast();
      boolean isShared = last.settings().equals(settings);
      bytes = last.bytes() + (isShared ? 0 : bytes);
      settings = isShared ? last.settings() : settings;
    }
    if (bytes > MOST_SETTINGS_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction's savepoints may keep %d MB of settings; RELEASE some"
              .formatted(MOST_SETTINGS_BYTES >> 20));
    }
    savepoints.add(new Savepoint(name, changes, position, settings, bytes));
  }

  void releaseAll() {
    savepoints.clear();
  }

  void release(String name) {
    savepoints.subList(positionOf(name), savepoints.size()).clear();
  }

  /** A savepoint can only be returned to over statements that failed or changed nothing. */
  Savepoint returnTo(String name) {
    int position = positionOf(name);
    savepoints.subList(position + 1, savepoints.size()).clear();
    if (savepoints.getLast().changes() != changes) {
      hasRefusedReturn = true;
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "ROLLBACK TO cannot undo a write that has succeeded; roll the whole transaction back");
    }
    return savepoints.getLast();
  }

  boolean hasRefusedReturn() {
    return hasRefusedReturn;
  }

  private static StatementReply run(Supplier<StatementReply> job, Runnable count) {
    StatementReply reply = countingIfUnknown(job, count);
    if (reply instanceof StatementReply.CopyIn(int columns, CopyInSink sink)) {
      return new StatementReply.CopyIn(
          columns,
          new ForwardingCopyInSink(
              sink,
              _ -> {},
              () -> {
                CommandTag tag = countingIfUnknown(sink::finish, count);
                count.run();
                return tag;
              }));
    }
    count.run();
    return reply;
  }

  private static <T> T countingIfUnknown(Supplier<T> job, Runnable count) {
    try {
      return job.get();
    } catch (StowageException e) {
      if (e.state().leavesOutcomeUnknown()) {
        count.run();
      }
      throw e;
    }
  }

  private int positionOf(String savepoint) {
    for (int i = savepoints.size() - 1; i >= 0; i--) {
      if (savepoints.get(i).name().equals(savepoint)) {
        return i;
      }
    }
    throw new StowageException(
        SqlState.INVALID_SAVEPOINT, "savepoint \"%s\" does not exist".formatted(savepoint));
  }
}
