package io.stowage.sql.parser;

import io.stowage.model.error.SqlState;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.grammar.QueryGrammarParser;
import io.stowage.sql.syntax.QueryExpression;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/**
 * A query's syntax tree.
 *
 * @param references the catalog's name for each table or view that it names, by its spelling in the
 *     query. WITH queries do not count.
 */
public record ParsedQuery(QueryExpression tree, Map<String, String> references) {
  /**
   * The error for a chain of operators, joins or WITH queries that is too long to process
   * recursively.
   */
  public static final String TOO_DEEP = "the query nests too deeply; split it into several jobs";

  /** Parses a query. The last token only marks its end. */
  public static ParsedQuery parse(List<SqlToken> query) {
    return parseQuery(query, /* isStored= */ false);
  }

  /** Parses the text of a view, which keeps the meaning that it had when it was accepted. */
  public static ParsedQuery parseStored(List<SqlToken> query) {
    return parseQuery(query, /* isStored= */ true);
  }

  private static ParsedQuery parseQuery(List<SqlToken> query, boolean isStored) {
    return parse(
        query,
        (tokens, parser) -> {
          QueryAstBuilder builder = new QueryAstBuilder(tokens, isStored);
          QueryExpression tree = builder.query(parser.singleQuery().query());
          return new ParsedQuery(tree, builder.tables());
        });
  }

  /** Applies one rule of the grammar, and turns its failure into an error that has a position. */
  static <T> T parse(
      List<SqlToken> query, BiFunction<AntlrTokenAdapter, QueryGrammarParser, T> rule) {
    AntlrTokenAdapter tokens = new AntlrTokenAdapter(query);
    try {
      return rule.apply(tokens, new StrictParser(tokens));
    } catch (ParseCancellationException e) {
      if (e.getCause() instanceof RecognitionException fault) {
        SqlToken at = tokens.at(fault.getOffendingToken());
        throw UnsupportedSyntax.refusalAt(at, query).orElseGet(at::syntaxError);
      }
      throw e;
    } catch (StackOverflowError e) {
      throw query.getFirst().error(SqlState.STATEMENT_TOO_COMPLEX, TOO_DEEP);
    }
  }

  /** The catalog's names of the tables and views that it names, in order. */
  public Set<String> tables() {
    return new TreeSet<>(references.values());
  }

  /** Stops at the first error, and never falls back to prediction with the full context. */
  private static final class StrictParser extends QueryGrammarParser {
    StrictParser(AntlrTokenAdapter tokens) {
      super(tokens.stream());
      removeErrorListeners();
      setErrorHandler(new BailErrorStrategy());
      getInterpreter().setPredictionMode(PredictionMode.SLL);
    }
  }
}
