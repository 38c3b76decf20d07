package io.stowage.cli.night;

import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What {@code stowage run} submits under one key: a statement, or a whole transaction.
 *
 * @param file as the user named it
 * @param identity tells it from the night's other jobs, and stays the same when the night is run
 *     again
 * @param statements one, or all from BEGIN to COMMIT
 * @param settings the SETs and RESETs of its file that are in force when it starts
 * @param key the job key that the file gives it, if any
 */
public record ScriptJob(
    String file,
    int line,
    String identity,
    List<SqlStatement> statements,
    List<SqlStatement> settings,
    Optional<String> key) {
  public String origin() {
    return file + ":" + line;
  }

  /** What to call it in a line of progress. */
  public String title() {
    return statements.stream()
        .flatMap(statement -> statement.writes().stream())
        .findFirst()
        .map(table -> table + " (" + origin() + ")")
        .orElse(origin());
  }

  /** Whether a text is its file or its origin, with or without the folders and the ending. */
  boolean isAt(String place) {
    return Stream.of(file, file.replaceFirst("\\.sql$", ""), origin())
        .anyMatch(own -> own.equals(place) || own.endsWith("/" + place));
  }

  /** The same job for a second run, which replaces what the first has created. */
  ScriptJob replacing() {
    return new ScriptJob(
        file,
        line,
        identity,
        statements.stream().map(StatementEffect::replacing).map(StatementParser::parseOne).toList(),
        settings,
        key);
  }

  boolean isWrite() {
    return statements.stream()
        .map(StatementEffect::withoutExplain)
        .anyMatch(statement -> statement.writesOutside() || !statement.changes().isEmpty());
  }

  /** Whether it puts what it reads into a table that exists, or outside the cluster. */
  boolean appendsOrExports() {
    return statements.stream()
        .map(StatementEffect::withoutExplain)
        .anyMatch(statement -> statement.writesOutside() || statement.fills().isPresent());
  }

  /** The cluster keeps no outcome under the key of a transaction that has only read. */
  boolean leavesKeyFree() {
    return statements.size() > 1 && !isWrite();
  }

  /** Whether something that a reader could see before this job may be gone after it. */
  boolean destroys() {
    return statements.stream().anyMatch(StatementEffect::destroys);
  }
}
