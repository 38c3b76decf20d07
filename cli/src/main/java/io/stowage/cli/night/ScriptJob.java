package io.stowage.cli.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.pgcatalog.PgCatalogDatabase;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What {@code stowage run} submits under one key: a statement, or a whole transaction.
 *
 * @param file as the user named it
 * @param fileDigest of its real path
 * @param identity tells it from the night's other jobs, and stays the same when the night is run
 *     again
 * @param statements one, or all from BEGIN to COMMIT
 * @param settings the SETs and RESETs of its file that are in force when it starts
 * @param key the job key that the file gives it, if any
 */
public record ScriptJob(
    String file,
    String fileDigest,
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

  /** The same job, in which the CREATEs at these positions replace what an earlier run has left. */
  ScriptJob replacing(Set<Integer> positions) {
    List<SqlStatement> sent = new ArrayList<>(statements);
    positions.forEach(
        at -> sent.set(at, StatementParser.parseOne(StatementEffect.overExisting(sent.get(at)))));
    return new ScriptJob(file, fileDigest, line, identity, sent, settings, key);
  }

  /** What it has in common with the equal jobs of its file. */
  String digest() {
    return identity.substring(0, identity.lastIndexOf('-'));
  }

  /** The same job, as the one with this number among the equal jobs of its file. */
  ScriptJob numbered(int number) {
    return new ScriptJob(
        file, fileDigest, line, digest() + "-" + number, statements, settings, key);
  }

  /** Of the table and the value, as they are spelled, of each subpartition that it replaces. */
  List<String> subpartitionDigests() {
    return statements.stream()
        .filter(SqlStatement.ReplaceSubpartition.class::isInstance)
        .map(SqlStatement.ReplaceSubpartition.class::cast)
        .map(
            it ->
                Hashing.murmur3_32_fixed()
                    .hashString(it.table() + it.value().text().map("="::concat).orElse(""), UTF_8)
                    .toString())
        .distinct()
        .toList();
  }

  boolean writesOutside() {
    return statements.stream()
        .map(StatementEffect::withoutExplain)
        .anyMatch(SqlStatement::writesOutside);
  }

  /** Whether it fills a table only if that does not exist. */
  boolean createsFromQuery() {
    return statements.stream()
        .anyMatch(
            it ->
                StatementEffect.of(it) == StatementEffect.MAY_CREATE
                    && !(it instanceof SqlStatement.CreateTable)
                    && it.changes().stream().noneMatch(ObjectNames::isSchema));
  }

  /** A coordinator answers such a query itself, and records no job. */
  static boolean queriesCatalogs(SqlStatement statement) {
    return statement instanceof SqlStatement.Select select
        && PgCatalogDatabase.answers(select.query());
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

  /**
   * The cluster keeps no outcome under the key of a transaction that has only read, or of a query
   * of the catalogs.
   */
  boolean leavesKeyFree() {
    return statements.size() > 1 ? !isWrite() : queriesCatalogs(statements.getFirst());
  }

  /** Whether something that a reader could see before this job may be gone after it. */
  boolean destroys() {
    return statements.stream().anyMatch(StatementEffect::destroys);
  }
}
