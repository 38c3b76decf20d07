package io.stowage.acceptance.sqlfuzz;

import io.stowage.acceptance.sqlfuzz.choice.ChoiceTree;
import io.stowage.acceptance.sqlfuzz.choice.FailureShrinker;
import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.acceptance.sqlfuzz.generate.ExportedTableGenerator;
import io.stowage.acceptance.sqlfuzz.generate.JoinStatementGenerator;
import io.stowage.acceptance.sqlfuzz.generate.NumericStatementGenerator;
import io.stowage.acceptance.sqlfuzz.generate.OrderedRowsGenerator;
import io.stowage.acceptance.sqlfuzz.generate.QueryFeatureProfile;
import io.stowage.acceptance.sqlfuzz.generate.RandomSqlQuery;
import io.stowage.acceptance.sqlfuzz.generate.TinyRandomTable;
import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.model.error.SqlState;
import io.stowage.optimizer.transform.TransformationRule;
import io.stowage.optimizer.transform.rules.TransformationRules;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs one seed: starts a cluster, creates four tables in it and in the reference databases, and
 * compares the answers to 100 random queries. Then it compares the effects of 25 random changes,
 * and the text of 30 computations with NUMERICs.
 */
final class SqlFuzzScenario implements AutoCloseable {
  static final int QUERIES = 100;
  static final int CHANGES = 25;
  static final int NUMERIC_QUERIES = 30;
  static final int JOINS = 16;
  static final int ORDERED_QUERIES = 20;
  static final int EXPORTED_QUERIES = 18;
  static final Duration PLANNING_LIMIT = Duration.ofSeconds(3);

  static final Set<String> REFUSALS =
      Set.of(SqlState.FEATURE_NOT_SUPPORTED.code(), SqlState.STATEMENT_TOO_COMPLEX.code());

  private final long seed;
  private final RecordedChoices choices;
  private final List<TinyRandomTable> tables;
  private final int workers;
  private final InProcessCluster stowage;
  private final ReferenceDatabases references;

  SqlFuzzScenario(long seed, PostgresServer server, DuckDbDatabase arbiter) throws SQLException {
    this.seed = seed;
    choices = RecordedChoices.random(seed);
    tables =
        Stream.of("t1", "t2", "t3", "t4").map(name -> new TinyRandomTable(name, choices)).toList();
    workers = choices.between(2, 4);
    stowage = new InProcessCluster(workers);
    stowage.set("TimeZone", RandomSqlQuery.TIME_ZONE);
    references = new ReferenceDatabases(server, arbiter);
  }

  void run(SqlFuzzResults results) throws SQLException {
    for (TinyRandomTable table : tables) {
      references.define(table);
      table.stowageDefinition().forEach(this::define);
    }
    for (int number = 0; number < QUERIES; number++) {
      runQuery(number, results);
    }
    new RowChangeComparison(stowage, references.postgres(), results).run(CHANGES, choices, tables);
    new NumericComparison(stowage, references.postgres(), results)
        .run(NUMERIC_QUERIES, new NumericStatementGenerator(choices.fork()));
    new JoinComparison(stowage, references.postgres(), results)
        .run(JOINS, new JoinStatementGenerator(choices.fork()));
    new KeyComparison(stowage, references.postgres(), results).run(CHANGES, choices.fork());
    new OrderComparison(stowage, references.postgres(), results)
        .run(ORDERED_QUERIES, new OrderedRowsGenerator(choices.fork()));
    new ExportedTableComparison(stowage, references.postgres(), results)
        .run(EXPORTED_QUERIES, new ExportedTableGenerator(choices.fork()));
  }

  private void define(String statement) {
    InProcessCluster.StatementResult result = stowage.run(statement);
    if (result.answer() instanceof QueryAnswer.Failure || result.fallback().isPresent()) {
      throw new AssertionError(statement + " gave " + result);
    }
  }

  private void runQuery(int number, SqlFuzzResults results) {
    String planner = choices.oneOf("aware", "aware", "aware", "aware", "blind", "naive");
    String broadcast = choices.oneOf("on", "on", "off");
    stowage.set("planner", planner);
    stowage.set("broadcast", broadcast);
    QueryFeatureProfile profile = QueryFeatureProfile.draw(choices);
    ChoiceTree tree = choicesForQuery(profile);
    RandomSqlQuery query = RandomSqlQuery.draw(RecordedChoices.replaying(tree), profile, tables);
    stowage.set("transformations", "on");
    QueryComparison byCost = compare(query);
    Optional<QueryComparison> forced =
        byCost.verdict() == ComparisonVerdict.RIGHT && number % 2 == 0
            ? compareTransformed(query, results)
            : Optional.empty();
    QueryComparison original = forced.orElse(byCost);
    if (results.count(original)) {
      QueryComparison shown =
          original.verdict() == ComparisonVerdict.SLOW_PLAN
              ? original
              : shrink(original, tree, profile);
      results.report(
          "-- %s in query %d of `scripts/fuzz-sql %d`, on %d workers%n%sSET planner = %s; SET broadcast = %s; SET transformations = %s;%n%s"
              .formatted(
                  original.verdict(),
                  number,
                  seed,
                  workers,
                  definitions(shown.query()),
                  planner,
                  broadcast,
                  forced.isPresent() ? "always" : "on",
                  shown),
          original.verdict());
    }
  }

  /**
   * Transformations seldom pay on such small tables, so every other query that allows any is run
   * again with them forced. Returns that comparison unless it was right.
   */
  private Optional<QueryComparison> compareTransformed(
      RandomSqlQuery query, SqlFuzzResults results) {
    stowage.set("transformations", "always");
    Optional<List<String>> rules = transformationsOf(query.sql(), stowage);
    if (rules.filter(List::isEmpty).isPresent()) {
      return Optional.empty();
    }
    rules.ifPresent(results::countTransformations);
    return Optional.of(compare(query))
        .filter(forced -> forced.verdict() != ComparisonVerdict.RIGHT);
  }

  /** The rules that change a query's plan. Absent if it cannot be planned. */
  static Optional<List<String>> transformationsOf(String sql, InProcessCluster stowage) {
    return stowage.run("EXPLAIN " + sql).answer() instanceof QueryAnswer.Rows(List<String> plan)
        ? Optional.of(
            TransformationRules.ALL.stream()
                .map(TransformationRule::name)
                .filter(plan.getLast()::contains)
                .toList())
        : Optional.empty();
  }

  private QueryComparison shrink(
      QueryComparison original, ChoiceTree tree, QueryFeatureProfile profile) {
    FailureShrinker<RandomSqlQuery> shrinker =
        new FailureShrinker<>(
            replayed -> RandomSqlQuery.draw(replayed, profile, tables),
            query -> query.sql().length(),
            query -> original.failsLike(compare(query)));
    QueryComparison shrunk = compare(shrinker.shrink(tree));
    return original.failsLike(shrunk) ? shrunk : original;
  }

  /**
   * Nearly half of all random queries return no rows, which tests little, so such a query is drawn
   * again, once.
   */
  private ChoiceTree choicesForQuery(QueryFeatureProfile profile) {
    RecordedChoices first = choices.fork();
    RecordedChoices second = choices.fork();
    if (references.ask(RandomSqlQuery.draw(first, profile, tables))
            instanceof QueryAnswer.Rows(List<String> rows)
        && rows.isEmpty()) {
      var _ = RandomSqlQuery.draw(second, profile, tables);
      return second.recorded();
    }
    return first.recorded();
  }

  private QueryComparison compare(RandomSqlQuery query) {
    QueryAnswer expected = references.ask(query);
    if (!(expected instanceof QueryAnswer.Rows rows)) {
      return new QueryComparison(
          query, ComparisonVerdict.DISCARDED, expected, expected, Duration.ZERO);
    }
    InProcessCluster.StatementResult result = stowage.run(query.sql());
    QueryAnswer actual =
        result
            .fallback()
            .<QueryAnswer>map(
                reason -> new QueryAnswer.Failure(SqlState.INTERNAL_ERROR.code(), reason))
            .orElse(result.answer());
    ComparisonVerdict verdict = judge(query, rows, actual);
    boolean slow = !verdict.isFailure() && result.planning().compareTo(PLANNING_LIMIT) > 0;
    return new QueryComparison(
        query, slow ? ComparisonVerdict.SLOW_PLAN : verdict, expected, actual, result.planning());
  }

  private ComparisonVerdict judge(
      RandomSqlQuery query, QueryAnswer.Rows expected, QueryAnswer actual) {
    return switch (actual) {
      case QueryAnswer.Failure(String code, String _)
          when code.equals(SqlState.INTERNAL_ERROR.code()) ->
          ComparisonVerdict.INTERNAL_ERROR;
      case QueryAnswer.Failure(String code, String _) ->
          REFUSALS.contains(code) ? ComparisonVerdict.REFUSED : ComparisonVerdict.FALSE_ERROR;
      case QueryAnswer.Rows rows -> references.judge(query, expected, rows);
    };
  }

  private String definitions(RandomSqlQuery query) {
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
