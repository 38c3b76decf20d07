package io.stowage.acceptance.sqlfuzz;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.acceptance.sqlfuzz.database.ReferenceDatabase;
import io.stowage.acceptance.sqlfuzz.generate.RandomRowChange;
import io.stowage.acceptance.sqlfuzz.generate.SqlFeature;
import io.stowage.acceptance.sqlfuzz.generate.TinyRandomTable;
import io.stowage.model.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Applies random changes to the tables of one scenario, in PostgreSQL and in Stowage. After each,
 * both must report the same count or refuse for a like reason, and must hold the same rows.
 */
final class RowChangeComparison {
  /**
   * A second change of one row, and a NULL in a NOT NULL column. If both occur, either may be found
   * first. After any other error of PostgreSQL's the statement is left out.
   */
  private static final Set<String> VIOLATIONS =
      Set.of(SqlState.CARDINALITY_VIOLATION.code(), SqlState.NOT_NULL_VIOLATION.code());

  private static final int FEWEST_ROWS = 3;
  private static final int MOST_ROWS = 30;

  private final InProcessCluster stowage;
  private final ReferenceDatabase postgres;
  private final SqlFuzzResults results;
  private final List<String> history = new ArrayList<>();

  RowChangeComparison(
      InProcessCluster stowage, ReferenceDatabase postgres, SqlFuzzResults results) {
    this.stowage = stowage;
    this.postgres = postgres;
    this.results = results;
  }

  /** Throws at the first difference, since the tables no longer agree after it. */
  void run(int changes, RecordedChoices choices, List<TinyRandomTable> tables) {
    for (TinyRandomTable table : tables) {
      history.addAll(table.stowageDefinition());
      // A table that was made by a query has no constraint.
      if (!stowage.table(table.name()).fields().getFirst().rules().required()) {
        postgres.change("ALTER TABLE %s ALTER k DROP NOT NULL".formatted(table.name()));
      }
    }
    for (int number = 0; number < changes; number++) {
      TinyRandomTable target = choices.among(tables);
      keepSmallAndFilled(target);
      inStowage("SET planner = " + choices.oneOf("aware", "aware", "aware", "blind", "naive"));
      inStowage("SET transformations = '%s'".formatted(choices.oneOf("on", "always")));
      RandomRowChange change = RandomRowChange.draw(choices.fork(), target, tables);
      results.countChange(change.verb(), hasOneOutcome(change) ? compare(change) : "left out");
      if (choices.percent(5)) {
        inStowage("ALTER TABLE %s COMPACT".formatted(target.name()));
      }
      if (target.hasPlainNumeric() && change.choosesAmongEquals()) {
        inBoth("UPDATE %s SET c = trim_scale(c)".formatted(target.name()));
      }
      String all = "SELECT * FROM " + target.name();
      QueryAnswer expected = postgres.ask(all);
      QueryAnswer actual = stowage.run(all).answer();
      require(
          actual instanceof QueryAnswer.Rows rows && rows.agreesWith(expected, false),
          expected,
          actual);
    }
  }

  /** {@link ReferenceDatabases} says why PostgreSQL alone cannot judge grouping sets. */
  private boolean hasOneOutcome(RandomRowChange change) {
    return !change.features().contains(SqlFeature.GROUPING_SETS)
        && change.ambiguity().map(postgres::ask).stream()
            .allMatch(new QueryAnswer.Rows(List.of())::equals);
  }

  /** Returns how the statement ended. */
  private String compare(RandomRowChange change) {
    postgres.change("BEGIN");
    QueryAnswer expected = postgres.change(change.sql());
    if (expected instanceof QueryAnswer.Failure failure && !VIOLATIONS.contains(failure.code())) {
      postgres.change("ROLLBACK");
      return "left out";
    }
    QueryAnswer actual = inStowage(change.sql());
    postgres.change(actual instanceof QueryAnswer.Rows ? "COMMIT" : "ROLLBACK");
    if (actual instanceof QueryAnswer.Failure(String code, _)
        && SqlFuzzScenario.REFUSALS.contains(code)) {
      return "refused";
    }
    if (expected instanceof QueryAnswer.Rows(List<String> count)) {
      String tag =
          change.verb() + " " + (change.verb().equals("TRUNCATE") ? "TABLE" : count.getFirst());
      require(actual.equals(new QueryAnswer.Rows(List.of(tag))), expected, actual);
      return tag.endsWith(" 0") ? "of no rows" : "of some rows";
    }
    require(
        actual instanceof QueryAnswer.Failure failure && VIOLATIONS.contains(failure.code()),
        expected,
        actual);
    return "failed in both";
  }

  private void keepSmallAndFilled(TinyRandomTable table) {
    int rows = ((QueryAnswer.Rows) postgres.ask("SELECT 1 FROM " + table.name())).rows().size();
    if (rows > MOST_ROWS) {
      inBoth("DELETE FROM " + table.name());
    }
    if (rows < FEWEST_ROWS || rows > MOST_ROWS) {
      table.refill().ifPresent(this::inBoth);
    }
  }

  private void inBoth(String sql) {
    postgres.change(sql);
    inStowage(sql);
  }

  private QueryAnswer inStowage(String sql) {
    history.add(sql);
    InProcessCluster.StatementResult result = stowage.run(sql);
    require(result.fallback().isEmpty(), "no internal error", result.fallback());
    return result.answer();
  }

  private void require(boolean agrees, Object expected, Object actual) {
    if (!agrees) {
      throw difference(history, expected, actual);
    }
  }

  static AssertionError difference(List<String> history, Object expected, Object actual) {
    return new AssertionError(
        "after%n%s;%n-- PostgreSQL: %s%n-- Stowage:    %s"
            .formatted(String.join(";\n", history), expected, actual));
  }
}
