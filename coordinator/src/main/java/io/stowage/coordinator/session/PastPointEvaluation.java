package io.stowage.coordinator.session;

import io.stowage.model.error.SqlState;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.type.Value;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.lexer.AsOfClause;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.ComputedPastPoints;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Computes the points after a statement's AS OFs, such as {@code now() - interval '1 hour'}. That
 * is done once, before the job is recorded, so that all its attempts read the same versions.
 */
record PastPointEvaluation(List<AsOfClause> clauses) {
  static PastPointEvaluation of(SqlStatement statement) {
    return new PastPointEvaluation(
        AsOfClause.mayBeIn(statement.text())
                && statement.reads().stream().anyMatch(PastTableName::isOne)
            ? ComputedPastPoints.in(statement.text())
            : List.of());
  }

  /** {@code evaluator} gives the only value of a query. */
  Map<String, Long> values(Function<LazilyParsedQuery, Value> evaluator) {
    return byWords(clause -> valueOf(clause, evaluator));
  }

  /**
   * The statement without the clauses whose times are not before a moment, so that it reads those
   * tables as they are.
   */
  SqlStatement withoutTimesFrom(long micros, SqlStatement statement, Map<String, Long> values) {
    StringBuilder text = new StringBuilder(statement.text());
    for (AsOfClause clause : clauses.reversed()) {
      if (!clause.byVersion() && values.getOrDefault(clause.words(), 0L) >= micros) {
        List<SqlToken> point = clause.point();
        SqlToken start =
            TokenCursor.of(statement.text())
                .all()
                .filter(token -> token.is("for") && token.start() < point.getFirst().start())
                .toList()
                .getLast();
        text.delete(start.start(), point.get(point.size() - 2).end());
      }
    }
    return text.length() == statement.text().length()
        ? statement
        : StatementParser.parseOne(text.toString());
  }

  /** Until its parameters have values, a statement is described by the table as it is now. */
  Map<String, Long> valuesToDescribe(Function<LazilyParsedQuery, Value> evaluator) {
    return byWords(
        clause ->
            queryOf(clause).parameters() > 0 ? PastTableName.LATEST : valueOf(clause, evaluator));
  }

  /** Adds the types of the parameters that nothing but these points has given one. */
  StatementDescription withParameterTypes(
      StatementDescription statement, Function<LazilyParsedQuery, StatementDescription> describer) {
    List<PgType> types = new ArrayList<>(statement.parameters());
    for (AsOfClause clause : clauses) {
      List<PgType> own = describer.apply(queryOf(clause)).parameters();
      for (int i = 0; i < own.size(); i++) {
        if (i == types.size()) {
          types.add(own.get(i));
        } else if (types.get(i).is(PgBaseType.TEXT)) {
          types.set(i, own.get(i));
        }
      }
    }
    return new StatementDescription(types, statement.result(), statement.instants());
  }

  private Map<String, Long> byWords(Function<AsOfClause, Long> value) {
    Map<String, Long> values = new HashMap<>();
    clauses.forEach(clause -> values.computeIfAbsent(clause.words(), _ -> value.apply(clause)));
    return values;
  }

  private static long valueOf(AsOfClause clause, Function<LazilyParsedQuery, Value> evaluator) {
    SqlToken start = clause.point().getFirst();
    if (!(evaluator.apply(queryOf(clause)) instanceof Value.Whole(long point))) {
      throw start.error(SqlState.INVALID_PARAMETER_VALUE, "AS OF needs one value that is not NULL");
    }
    if (clause.byVersion() && (point < 0 || point > AsOfClause.NO_VERSION)) {
      throw start.error(
          SqlState.INVALID_PARAMETER_VALUE,
          "%d is no version; system.table_history lists them".formatted(point));
    }
    return point;
  }

  /** {@code SELECT (point)::type} */
  private static LazilyParsedQuery queryOf(AsOfClause clause) {
    SqlToken start = clause.point().getFirst();
    List<SqlToken> tokens = new ArrayList<>(clause.point());
    tokens.addAll(
        tokens.size() - 1,
        List.of(
            start.synthetic(SqlToken.Kind.SYMBOL, ")"),
            start.synthetic(SqlToken.Kind.SYMBOL, "::"),
            start.synthetic(SqlToken.Kind.WORD, clause.byVersion() ? "bigint" : "timestamptz")));
    tokens.addAll(
        0,
        List.of(
            start.synthetic(SqlToken.Kind.WORD, "select"),
            start.synthetic(SqlToken.Kind.SYMBOL, "(")));
    var query = new LazilyParsedQuery(tokens);
    if (!query.tables().isEmpty()) {
      throw start.unsupported("a query of a table after AS OF", "run it first, and pass its value");
    }
    return query;
  }
}
