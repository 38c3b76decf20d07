package io.stowage.cli.night;

import io.stowage.cli.client.SqlQuoting;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.SqlStatement;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the steps that may choose their rows by a time which the night then stores. That time says
 * how far they have read, so if they read again, it must be taken again too.
 *
 * <pre>
 * INSERT INTO out SELECT ... WHERE at &gt; (SELECT at FROM mark);
 * UPDATE mark SET at = now();
 * </pre>
 *
 * Both then run at the present time. A later night has gone on from the old mark, so after one the
 * reader is stale.
 */
record Watermarks(
    NightSteps steps, Map<String, WantedTimeline> timelines, MendDecisions decisions) {
  record Column(String name, boolean isTime, boolean hasClockAsDefault) {}

  private static final Set<String> CLOCKS =
      SqlToken.words(
          "now transaction_timestamp statement_timestamp current_date current_timestamp localtimestamp");
  private static final List<String> COMPARISONS = List.of("<", ">", "<=", ">=", "between");

  void require(boolean followsChanges) {
    for (NightMember reader : List.copyOf(decisions.running.keySet())) {
      if (reader.own.isPresent()
          && (reader.isDone() || !steps.correctedBy(reader).isEmpty())
          && tokensOf(reader).stream()
              .anyMatch(token -> COMPARISONS.stream().anyMatch(token::is))) {
        reader.plan.queried().stream()
            .flatMap(name -> Stream.ofNullable(timelines.get(name)))
            .forEach(timeline -> require(reader, timeline, followsChanges));
      }
    }
  }

  /** Whether a step that is kept would stay behind a mark that moves to the present. */
  private boolean leavesBehind(NightMember reader, WantedTimeline mark, boolean followsChanges) {
    return steps.members().stream()
        .filter(it -> it.isDone() && !decisions.runs(it) && it.changesOf(mark.name).isEmpty())
        .anyMatch(
            kept ->
                (!followsChanges && kept.plan.queried().contains(mark.name))
                    || (kept.order < reader.order
                        && readsClock(kept)
                        && reader.plan.queried().stream()
                            .anyMatch(name -> !kept.changesOf(name).isEmpty())));
  }

  private void require(NightMember reader, WantedTimeline timeline, boolean followsChanges) {
    String mark = timeline.name;
    List<NightMember> writers =
        timeline.users.stream()
            .filter(it -> it.own.isPresent() && it.order >= reader.order)
            .filter(it -> !it.changesOf(mark).isEmpty())
            .toList();
    // A step that reads nothing but the mark has no other rows to choose from.
    boolean hasSource =
        reader.plan.queried().size() > 1 || !steps.externalInputsOf(reader).isEmpty();
    for (NightMember writer :
        hasSource && !writers.isEmpty() && looksUp(reader, mark)
            ? writers
            : List.<NightMember>of()) {
      if (storesTime(writer, mark, reader)) {
        boolean isLast = steps.series().laterNights().isEmpty();
        if (!isLast
            || leavesBehind(reader, timeline, followsChanges)
            || !decisions.takeAlong(
                writer, reader, "it stores how far %s has read".formatted(reader.title()))) {
          var why =
              new Staleness(
                  Staleness.Cause.UNREPEATABLE, mark, "its time tells how far the job has read");
          decisions.obstacles.add(new MendDecisions.Obstacle(reader, why, Optional.empty()));
        }
      }
    }
  }

  /** Whether a query of the step has the table, which the target of an edit alone does not. */
  private static boolean looksUp(NightMember step, String table) {
    if (step.changesOf(table).isEmpty()) {
      return true;
    }
    List<SqlToken> tokens = tokensOf(step);
    long mentions =
        IntStream.range(0, tokens.size() - 1)
            .filter(at -> tokens.get(at).value().equals(ObjectNames.localName(table)))
            .filter(at -> !tokens.get(at + 1).is("."))
            .count();
    return mentions
        > Set.copyOf(step.changesOf(table).stream().map(SqlStatement::text).toList()).size();
  }

  /** Whether a step may put the time into a column that the reader names. */
  private boolean storesTime(NightMember writer, String table, NightMember reader) {
    List<SqlStatement> changes =
        writer.changesOf(table).stream()
            .filter(it -> !StatementEffect.hasWord(it, "delete") || StatementEffect.addsRows(it))
            .toList();
    boolean namesClock = changes.stream().anyMatch(it -> readsClock(it.text()));
    if (!namesClock && changes.stream().noneMatch(StatementEffect::addsRows)) {
      return false;
    }
    List<Column> columns = steps.series().columnsOf(table);
    boolean hasTimes = columns.stream().anyMatch(Column::isTime);
    Set<String> named = tokensOf(reader).stream().map(SqlToken::value).collect(Collectors.toSet());
    return columns.stream()
        .filter(it -> it.hasClockAsDefault || (namesClock && (it.isTime || !hasTimes)))
        .anyMatch(it -> columns.size() == 1 || named.contains(it.name));
  }

  static boolean readsClock(NightMember step) {
    return step.job().statements().stream().anyMatch(it -> readsClock(it.text()));
  }

  private static boolean readsClock(String text) {
    return TokenCursor.of(text).all().anyMatch(token -> CLOCKS.stream().anyMatch(token::is));
  }

  static List<Column> columnsOf(String table, Connection connection) throws SQLException {
    String query =
        "SELECT column_name, data_type ~ '^(timestamp|date)', coalesce(column_default, '') FROM information_schema.columns WHERE table_schema = %s AND table_name = %s"
            .formatted(
                SqlQuoting.literal(ObjectNames.schemaOf(table)),
                SqlQuoting.literal(ObjectNames.localName(table)));
    List<Column> columns = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        columns.add(
            new Column(rows.getString(1), rows.getBoolean(2), readsClock(rows.getString(3))));
      }
    }
    return columns;
  }

  private static List<SqlToken> tokensOf(NightMember step) {
    return step.job().statements().stream()
        .flatMap(it -> TokenCursor.of(it.text()).takeUntil(_ -> false).stream())
        .toList();
  }
}
