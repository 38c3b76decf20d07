package io.stowage.cli.night;

import com.google.common.collect.Lists;
import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.pgcatalog.PgCatalogDatabase;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What {@code stowage run} submits under one key: a statement, or a whole transaction.
 *
 * @param file as the user named it
 * @param words a digest that leaves out positions, spaces and comments
 * @param statements one, or all from BEGIN to COMMIT
 * @param settings the SETs and RESETs of its file that are in force when it starts
 * @param key the job key that the file gives it, if any
 */
public record ScriptJob(
    String file,
    String path,
    int line,
    String words,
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

  /** Whether a text is its origin, with or without the folders. */
  boolean isAtLine(String place) {
    return origin().equals(place) || origin().endsWith("/" + place);
  }

  /** Whether it names this table as one that it writes, in the cluster or in an Iceberg catalog. */
  boolean writes(String table) {
    return statements.stream()
        .anyMatch(
            it ->
                it.changes().contains(table)
                    || IcebergIdentities.targetOf(it)
                        .filter(target -> target.toString().equals(table))
                        .isPresent());
  }

  /** The same job, for a run in which the targets of some of its statements exist already. */
  ScriptJob replacing(Predicate<SqlStatement> which) {
    return with(
        statements.stream()
            .map(
                it ->
                    which.test(it)
                        ? StatementParser.parseOne(StatementEffect.overExisting(it))
                        : it)
            .toList());
  }

  /**
   * The same job, for tables that may have its named indexes already. No version tells of a plain
   * index, so putting a table back leaves those.
   *
   * @param drops whether they may be defined otherwise
   */
  ScriptJob overIndexes(boolean drops) {
    List<String> texts =
        statements.stream().flatMap(it -> StatementEffect.overIndex(it, drops).stream()).toList();
    String text = String.join(";\n", texts);
    return texts.equals(Lists.transform(statements, SqlStatement::text))
        ? this
        : with(
            StatementParser.parse(
                statements.size() == 1 && drops ? "BEGIN; " + text + "; COMMIT" : text));
  }

  private ScriptJob with(List<SqlStatement> others) {
    return new ScriptJob(file, path, line, words, others, settings, key);
  }

  /** The same job, with one more setting. */
  ScriptJob under(SqlStatement setting) {
    List<SqlStatement> all = Stream.concat(settings.stream(), Stream.of(setting)).toList();
    return new ScriptJob(file, path, line, words, statements, all, key);
  }

  /** The text of a file that has only this job. */
  String script() {
    return Stream.concat(settings.stream(), statements.stream())
        .map(SqlStatement::text)
        .collect(Collectors.joining(";\n"));
  }

  boolean writesOutside() {
    return statements.stream()
        .map(StatementEffect::withoutExplain)
        .anyMatch(SqlStatement::writesOutside);
  }

  /** Any Iceberg table of the same last name may be the one that the other job writes. */
  boolean mayUseIcebergTargetOf(ScriptJob other) {
    return other.statements.stream()
        .flatMap(it -> IcebergIdentities.targetOf(it).stream())
        .map(IcebergIdentities::lastNameOf)
        .anyMatch(
            target ->
                statements.stream()
                    .flatMap(it -> IcebergTableReference.allIn(it.text()).stream())
                    .map(IcebergIdentities::lastNameOf)
                    .anyMatch(target::equals));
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

  /** Whether something that a reader could see before this job may be gone after it. */
  boolean destroys() {
    return statements.stream().anyMatch(StatementEffect::destroys);
  }
}
