package io.stowage.acceptance.sqlfuzz;

import io.stowage.acceptance.sqlfuzz.choice.ChoiceTree;
import io.stowage.acceptance.sqlfuzz.choice.Choices;
import io.stowage.acceptance.sqlfuzz.choice.Shrinker;
import io.stowage.acceptance.sqlfuzz.database.Answer;
import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.acceptance.sqlfuzz.generate.Profile;
import io.stowage.acceptance.sqlfuzz.generate.RandomQuery;
import io.stowage.acceptance.sqlfuzz.generate.TinyTable;
import io.stowage.bench.reference.DuckDb;
import io.stowage.model.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs one seed: starts a cluster, creates four tables in it and in the reference databases, and
 * compares the answers to 100 random queries.
 */
final class Scenario implements AutoCloseable {
  static final int QUERIES = 100;
  static final Duration PLANNING_LIMIT = Duration.ofSeconds(3);

  private static final Set<String> REFUSALS =
      Set.of(SqlState.FEATURE_NOT_SUPPORTED.code(), SqlState.STATEMENT_TOO_COMPLEX.code());

  private final long seed;
  private final Choices choices;
  private final List<TinyTable> tables;
  private final int workers;
  private final InProcessCluster stowage;
  private final References references;

  Scenario(long seed, PostgresServer server, DuckDb arbiter) throws SQLException {
    this.seed = seed;
    choices = Choices.random(seed);
    tables = Stream.of("t1", "t2", "t3", "t4").map(name -> new TinyTable(name, choices)).toList();
    workers = choices.between(2, 4);
    stowage = new InProcessCluster(workers);
    references = new References(server, arbiter);
  }

  void run(FuzzResults findings) throws SQLException {
    for (TinyTable table : tables) {
      references.define(table);
      table.stowageDefinition().forEach(this::define);
    }
    for (int number = 0; number < QUERIES; number++) {
      runQuery(number, findings);
    }
  }

  private void define(String statement) {
    InProcessCluster.Result result = stowage.run(statement);
    if (result.answer() instanceof Answer.Failure || result.fallback().isPresent()) {
      throw new AssertionError(statement + " gave " + result);
    }
  }

  private void runQuery(int number, FuzzResults findings) {
    String planner = choices.oneOf("aware", "aware", "aware", "aware", "blind", "naive");
    String broadcast = choices.oneOf("on", "on", "off");
    stowage.set("planner", planner);
    stowage.set("broadcast", broadcast);
    Profile profile = Profile.draw(choices);
    ChoiceTree tree = choicesForQuery(profile);
    Comparison original = compare(RandomQuery.draw(Choices.replaying(tree), profile, tables));
    if (findings.count(original)) {
      Comparison shown =
          original.verdict() == Verdict.SLOW_PLAN ? original : shrink(original, tree, profile);
      findings.report(
          "-- %s in query %d of `scripts/fuzz-sql %d`, on %d workers%n%sSET planner = %s; SET broadcast = %s;%n%s"
              .formatted(
                  original.verdict(),
                  number,
                  seed,
                  workers,
                  definitions(shown.query()),
                  planner,
                  broadcast,
                  shown),
          original.verdict());
    }
  }

  private Comparison shrink(Comparison original, ChoiceTree tree, Profile profile) {
    Shrinker<RandomQuery> shrinker =
        new Shrinker<>(
            replayed -> RandomQuery.draw(replayed, profile, tables),
            query -> query.sql().length(),
            query -> original.failsLike(compare(query)));
    Comparison shrunk = compare(shrinker.shrink(tree));
    return original.failsLike(shrunk) ? shrunk : original;
  }

  /**
   * Nearly half of all random queries return no rows, which tests little, so such a query is drawn
   * again, once.
   */
  private ChoiceTree choicesForQuery(Profile profile) {
    Choices first = choices.fork();
    Choices second = choices.fork();
    if (references.ask(RandomQuery.draw(first, profile, tables))
            instanceof Answer.Rows(List<String> rows)
        && rows.isEmpty()) {
      var _ = RandomQuery.draw(second, profile, tables);
      return second.recorded();
    }
    return first.recorded();
  }

  private Comparison compare(RandomQuery query) {
    Answer expected = references.ask(query);
    if (!(expected instanceof Answer.Rows rows)) {
      return new Comparison(query, Verdict.DISCARDED, expected, expected, Duration.ZERO);
    }
    InProcessCluster.Result result = stowage.run(query.sql());
    Answer actual =
        result
            .fallback()
            .<Answer>map(reason -> new Answer.Failure(SqlState.INTERNAL_ERROR.code(), reason))
            .orElse(result.answer());
    Verdict verdict = judge(query, rows, actual);
    boolean slow = !verdict.isFailure() && result.planning().compareTo(PLANNING_LIMIT) > 0;
    return new Comparison(
        query, slow ? Verdict.SLOW_PLAN : verdict, expected, actual, result.planning());
  }

  private Verdict judge(RandomQuery query, Answer.Rows expected, Answer actual) {
    return switch (actual) {
      case Answer.Failure(String code, String _) when code.equals(SqlState.INTERNAL_ERROR.code()) ->
          Verdict.INTERNAL_ERROR;
      case Answer.Failure(String code, String _) ->
          REFUSALS.contains(code) ? Verdict.REFUSED : Verdict.FALSE_ERROR;
      case Answer.Rows rows -> references.judge(query, expected, rows);
    };
  }

  private String definitions(RandomQuery query) {
    return tables.stream()
        .filter(table -> query.sql().contains(table.name()))
        .flatMap(table -> table.stowageDefinition().stream())
        .map(statement -> statement + ";\n")
        .collect(Collectors.joining());
  }

  @Override
  public void close() throws SQLException {
    try (references) {
      stowage.close();
    }
  }
}
