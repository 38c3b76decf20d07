package io.stowage.sql.syntax;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.text.Token;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.validate.SqlConformanceEnum;

/**
 * A query as Calcite parsed it. Each piece was given a line of its own, so the line of a node leads
 * back to the user's token, for its value and for errors.
 */
public record QuerySyntax(SqlNode root, List<Piece> pieces) {
  /** The name of the call that holds the keys of DISTINCT ON, as a select list's first item. */
  public static final String DISTINCT_ON = Dialect.DISTINCT_ON;

  private static final SqlParser.Config PARSER =
      SqlParser.config()
          .withParserFactory(SqlBabelParserImpl.FACTORY)
          .withConformance(SqlConformanceEnum.LENIENT);

  /** The last token only marks the end. */
  public static QuerySyntax parse(List<Token> tokens) {
    List<Piece> pieces = Dialect.respell(tokens);
    String text = pieces.stream().map(Piece::text).collect(Collectors.joining("\n", "", " "));
    try {
      SqlNode root = SqlParser.create(text, PARSER).parseQuery();
      if (!root.isA(SqlKind.QUERY)) {
        throw tokens.getFirst().syntaxError("a query");
      }
      return new QuerySyntax(root, pieces);
    } catch (SqlParseException e) {
      if (e.getCause() instanceof StackOverflowError) {
        throw tooDeep(tokens.getFirst());
      }
      throw onLine(pieces, e.getPos() == null ? 1 : e.getPos().getLineNum()).token().syntaxError();
    }
  }

  /** For a chain of operators, joins or WITH queries that nests without any brackets. */
  public static StowageException tooDeep(Token where) {
    return where.error(
        SqlState.STATEMENT_TOO_COMPLEX, "the query nests too deeply; split it into several jobs");
  }

  /** Where a node begins. */
  public Piece piece(SqlNode node) {
    return onLine(pieces, node.getParserPosition().getLineNum());
  }

  public Token token(SqlNode node) {
    return piece(node).token();
  }

  public Token tokenOnLine(int line) {
    return onLine(pieces, line).token();
  }

  /** The parts of a name, in which a star is empty. */
  public List<String> names(SqlIdentifier identifier) {
    int first = identifier.getParserPosition().getLineNum();
    return IntStream.range(0, identifier.names.size())
        .mapToObj(i -> identifier.names.get(i).isEmpty() ? "" : tokenOnLine(first + 2 * i).value())
        .toList();
  }

  public String name(SqlNode simpleIdentifier) {
    return token(simpleIdentifier).value();
  }

  /** The tables that the query names, WITH queries aside. */
  public Set<String> tables() {
    return NamedTables.in(this);
  }

  private static Piece onLine(List<Piece> pieces, int line) {
    return pieces.get(Math.clamp(line - 1L, 0, pieces.size() - 1));
  }
}
