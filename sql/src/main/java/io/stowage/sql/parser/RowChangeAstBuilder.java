package io.stowage.sql.parser;

import io.stowage.model.error.SqlState;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.grammar.QueryGrammarParser;
import io.stowage.sql.parser.grammar.QueryGrammarParser.AllColumnsContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.AssignmentContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.AssignmentsContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ColumnContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.DeleteContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ExpressionContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.FromItemContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.MergeClauseContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.MergeContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SingleChangeContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.TargetContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.UpdateContext;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.syntax.RowChangeSyntax;
import io.stowage.sql.syntax.RowChangeSyntax.Action;
import io.stowage.sql.syntax.RowChangeSyntax.SetClause;
import io.stowage.sql.syntax.RowChangeSyntax.Verb;
import io.stowage.sql.syntax.RowChangeSyntax.WhenClause;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Builds the syntax tree of a DELETE, UPDATE or MERGE from its parse tree. */
final class RowChangeAstBuilder {
  private final AntlrTokenAdapter tokens;
  private final QueryAstBuilder queries;
  private final ExpressionAstBuilder expressions;

  RowChangeAstBuilder(AntlrTokenAdapter tokens) {
    this.tokens = tokens;
    this.queries = new QueryAstBuilder(tokens, /* isStored= */ false);
    this.expressions = queries.expressions();
  }

  ParsedRowChange build(SingleChangeContext statement) {
    if (statement.returning != null) {
      throw tokens
          .at(statement.returning)
          .unsupported("RETURNING", "select the rows in a query of their own");
    }
    List<QueryExpression.WithQuery> with =
        statement.with() == null ? List.of() : queries.with(statement.with());
    RowChangeSyntax tree =
        switch (statement.change()) {
          case DeleteContext delete ->
              tree(
                  Verb.DELETE,
                  with,
                  delete.target(),
                  delete.fromItem(),
                  delete.expression(),
                  always(Action.DELETE, List.of()));
          case UpdateContext update ->
              tree(
                  Verb.UPDATE,
                  with,
                  update.target(),
                  update.fromItem(),
                  update.expression(),
                  always(Action.UPDATE, assignments(update.assignments())));
          case MergeContext merge ->
              tree(
                  Verb.MERGE,
                  with,
                  merge.target(),
                  List.of(merge.fromItem()),
                  merge.expression(),
                  clauses(merge));
          case QueryGrammarParser.UpsertContext upsert -> upsert(with, upsert);
          default -> throw tokens.first(statement).syntaxError();
        };
    return new ParsedRowChange(
        tree, Set.copyOf(queries.tables().values()), namesColumns(statement.change()));
  }

  private RowChangeSyntax tree(
      Verb verb,
      List<QueryExpression.WithQuery> with,
      TargetContext target,
      List<FromItemContext> source,
      @Nullable ExpressionContext condition,
      List<WhenClause> clauses) {
    SqlToken name =
        target.label() == null ? tokens.last(target) : expressions.label(target.label());
    return new RowChangeSyntax(
        verb,
        with,
        name,
        target.label() != null || target.name() != null,
        queries.from(source),
        expressions.optional(condition),
        clauses,
        Optional.empty());
  }

  private RowChangeSyntax upsert(
      List<QueryExpression.WithQuery> with, QueryGrammarParser.UpsertContext insert) {
    if (insert.word != null && !tokens.at(insert.word).is("constraint")) {
      throw tokens.at(insert.word).syntaxError("CONSTRAINT");
    }
    List<WhenClause> clauses = new ArrayList<>();
    if (insert.assignments() != null) {
      if (insert.row() == null && insert.name() == null) {
        throw tokens
            .first(insert.assignments())
            .error(
                SqlState.SYNTAX_ERROR,
                "ON CONFLICT DO UPDATE needs the columns of a key, or ON CONSTRAINT and its name");
      }
      clauses.add(
          new WhenClause(
              true,
              expressions.optional(insert.condition),
              Action.UPDATE,
              assignments(insert.assignments())));
    }
    clauses.add(new WhenClause(false, Optional.empty(), Action.INSERT, List.of()));
    var upsert =
        new RowChangeSyntax.Upsert(
            queries.names(insert.names()),
            Optional.ofNullable(insert.query()).map(queries::query),
            insert.row() == null ? List.of() : expressions.row(insert.row()).fields(),
            expressions.optional(insert.predicate),
            Optional.ofNullable(insert.name()).map(tokens::first));
    return new RowChangeSyntax(
        Verb.INSERT,
        with,
        insert.label() == null
            ? tokens.last(insert.qualifiedName())
            : expressions.label(insert.label()),
        insert.label() != null,
        Optional.empty(),
        Optional.empty(),
        List.copyOf(clauses),
        Optional.of(upsert));
  }

  private static List<WhenClause> always(Action action, List<SetClause> assignments) {
    return List.of(new WhenClause(true, Optional.empty(), action, assignments));
  }

  private List<WhenClause> clauses(MergeContext merge) {
    List<WhenClause> clauses = new ArrayList<>();
    for (MergeClauseContext written : merge.mergeClause()) {
      WhenClause clause = clause(written);
      if (clause.action() != Action.NOTHING
          && clause.matched() == (clause.action() == Action.INSERT)) {
        throw tokens
            .first(written)
            .error(
                SqlState.SYNTAX_ERROR,
                "WHEN MATCHED can UPDATE or DELETE, and WHEN NOT MATCHED can INSERT");
      }
      if (clauses.stream()
          .anyMatch(
              earlier -> earlier.matched() == clause.matched() && earlier.condition().isEmpty())) {
        throw tokens
            .first(written)
            .error(
                SqlState.SYNTAX_ERROR,
                "this WHEN clause is unreachable, since an earlier one has no condition");
      }
      clauses.add(clause);
    }
    return List.copyOf(clauses);
  }

  private WhenClause clause(MergeClauseContext clause) {
    boolean matched = clause.not == null;
    Optional<ExpressionSyntax> condition = expressions.optional(clause.expression());
    if (clause.assignments() != null) {
      return new WhenClause(matched, condition, Action.UPDATE, assignments(clause.assignments()));
    }
    if (clause.insert == null) {
      return new WhenClause(
          matched, condition, clause.delete == null ? Action.NOTHING : Action.DELETE, List.of());
    }
    return new WhenClause(
        matched,
        condition,
        Action.INSERT,
        clause.row() == null
            ? List.of()
            : List.of(
                new SetClause(queries.names(clause.names()), true, expressions.row(clause.row()))));
  }

  private List<SetClause> assignments(AssignmentsContext assignments) {
    return assignments.assignment().stream().map(this::assignment).toList();
  }

  private SetClause assignment(AssignmentContext assignment) {
    ExpressionSyntax value = expressions.of(assignment.expression());
    if (assignment.names() != null) {
      return new SetClause(queries.names(assignment.names()), true, value);
    }
    List<SqlToken> name = expressions.parts(assignment.qualifiedName());
    if (name.size() > 1) {
      throw name.getFirst()
          .error(
              SqlState.UNDEFINED_COLUMN,
              "SET takes the name of a column without that of its table");
    }
    return new SetClause(name, false, value);
  }

  private static boolean namesColumns(ParseTree node) {
    return node instanceof ColumnContext
        || node instanceof AllColumnsContext
        || (node instanceof QueryGrammarParser.CallContext call && call.qualifiedName() != null)
        || IntStream.range(0, node.getChildCount()).anyMatch(i -> namesColumns(node.getChild(i)));
  }
}
