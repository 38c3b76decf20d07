package io.stowage.sql.bind;

import com.google.common.primitives.Longs;
import io.stowage.model.limit.PlanningClock;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.type.Value;
import io.stowage.sql.analyzer.AnalyzedQuery;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.analyzer.GatheredParameters;
import io.stowage.sql.analyzer.RandomValuePlanner;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.syntax.RowChangeSyntax;
import io.stowage.sql.typing.BoundExpression;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * One plan for consecutive executions of a write. If it succeeds, it has the effect that they would
 * have had in turn. It may stand for only the first few of those that were offered.
 */
public final class GatheredWriteQuery {
  /** These begin a subquery, which could read what an earlier execution has written. */
  private static final Set<String> QUERY_WORDS = SqlToken.words("select with table values");

  private final StatementBinder binder;
  private final SqlStatement.Planned write;
  private final List<List<BoundExpression>> executions;
  private final LogicalQuery query;
  private final boolean changesAtMostOneRowEach;
  private final boolean hasRandomValues;

  private GatheredWriteQuery(
      StatementBinder binder, SqlStatement.Planned write, List<List<BoundExpression>> executions) {
    this.binder = binder;
    this.write = write;
    this.executions = executions;
    GatheredParameters parameters = parameters();
    query = binder.normalized(binder.plan(write, parameters));
    changesAtMostOneRowEach = parameters.changesAtMostOneRowEach() || valuesOf(write).isPresent();
    hasRandomValues = parameters.hasRandomValues();
  }

  /** Whether a statement has a form whose executions may be gathered. */
  public static boolean accepts(SqlStatement statement) {
    return readsOnlyItsTarget(statement) && ((SqlStatement.Planned) statement).parameters() > 0;
  }

  /** Whether it is a write without a source, a subquery or a function of a user's. */
  static boolean readsOnlyItsTarget(SqlStatement statement) {
    List<SqlToken> tokens =
        switch (statement) {
          case SqlStatement.Insert insert -> insert.query().tokens();
          case SqlStatement.ChangeRows change when change.syntax().source().isEmpty() ->
              change.body().tokens();
          default -> List.of();
        };
    if (tokens.isEmpty() || !statement.changes().containsAll(statement.reads())) {
      return false;
    }
    long queries = tokens.stream().filter(token -> token.isOneOf(QUERY_WORDS)).count();
    boolean inserts =
        !(statement instanceof SqlStatement.ChangeRows change)
            || change.syntax().upsert().isPresent();
    return queries == (inserts ? 1 : 0) && (!inserts || valuesOf(statement).isPresent());
  }

  /** Empty if the first execution has to be bound by itself. */
  public static Optional<GatheredWriteQuery> of(
      StatementBinder binder, SqlStatement.Planned write, List<List<ParameterValue>> offered) {
    return PlanningClock.timed(
        () -> {
          List<List<BoundExpression>> executions =
              offered.stream()
                  .map(own -> own.stream().map(StatementBinder::term).toList())
                  .toList();
          int count = binder.readsEachAsOneType(write, leastTyped(offered)) ? executions.size() : 1;
          while (count > 1) {
            try {
              return Optional.of(
                      new GatheredWriteQuery(binder, write, executions.subList(0, count)))
                  .filter(GatheredWriteQuery::canBeCounted);
            } catch (GatheredParameters.Cut cut) {
              count = cut.executions();
            }
          }
          return Optional.empty();
        });
  }

  /**
   * The counting query draws its own random values, so it must be the same whichever it gets. That
   * holds where they are only stored, and do not decide which rows are.
   */
  private boolean canBeCounted() {
    return !hasRandomValues
        || !(write instanceof SqlStatement.ChangeRows)
        || RandomValuePlanner.inJob("one", this::countingQuery)
            .equals(RandomValuePlanner.inJob("another", this::countingQuery));
  }

  /** For each parameter, a value that its place gives a type, if any execution has one. */
  static List<ParameterValue> leastTyped(List<List<ParameterValue>> executions) {
    return IntStream.range(0, executions.getFirst().size())
        .mapToObj(
            index ->
                executions.stream()
                    .map(own -> own.get(index))
                    .filter(
                        value ->
                            value instanceof ParameterValue.Described
                                || (value instanceof ParameterValue.Untyped(Optional<String> text)
                                    && text.isPresent()))
                    .findFirst()
                    .orElse(executions.getFirst().get(index)))
        .toList();
  }

  static Optional<QueryBody.ValuesList> valuesOf(SqlStatement write) {
    Optional<QueryExpression> query =
        write instanceof SqlStatement.Insert insert
            ? Optional.of(insert.query().syntax())
            : ((SqlStatement.ChangeRows) write)
                .syntax()
                .upsert()
                .flatMap(RowChangeSyntax.Upsert::query);
    return query
        .filter(QueryExpression::isBare)
        .map(QueryExpression::body)
        .filter(QueryBody.ValuesList.class::isInstance)
        .map(QueryBody.ValuesList.class::cast);
  }

  public LogicalQuery query() {
    return query;
  }

  /** The row count of each execution, if their sum shows it. */
  public Optional<List<Long>> countsWithSum(long rows) {
    boolean areEqual =
        rows == 0 || (changesAtMostOneRowEach && rows == (long) executions.size() * rowsEach());
    return areEqual
        ? Optional.of(Collections.nCopies(executions.size(), rows / executions.size()))
        : Optional.empty();
  }

  /** A query of the target as it was before the write, whose rows {@link #countsIn} takes. */
  public LogicalQuery countingQuery() {
    var change = (SqlStatement.ChangeRows) write;
    var environment =
        new BindingEnvironment(binder.tables(), parameters(), binder.now(), binder.user());
    return binder.normalized(
        new SinkOperatorBuilder(binder.cluster())
            .changedRows(
                AnalyzedQuery.countsOf(
                    change.syntax(), binder.tables().get(change.table()), environment)));
  }

  public List<Long> countsIn(List<List<Value>> rows) {
    long[] counts = new long[executions.size()];
    int rowsEach = rowsEach();
    for (List<Value> row : rows) {
      counts[(int) ((Value.Whole) row.getFirst()).value() / rowsEach] +=
          ((Value.Whole) row.getLast()).value();
    }
    return Longs.asList(counts);
  }

  private GatheredParameters parameters() {
    return new GatheredParameters(executions, rowsEach());
  }

  private int rowsEach() {
    return valuesOf(write).map(values -> values.rows().size()).orElse(1);
  }
}
