package io.stowage.sql.syntax;

import io.stowage.model.error.SqlState;
import io.stowage.sql.text.Token;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlBinaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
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

  /** For a chain of operators, joins or WITH queries that nests without any brackets. */
  public static final String TOO_DEEP = "the query nests too deeply; split it into several jobs";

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
        throw tokens.getFirst().error(SqlState.STATEMENT_TOO_COMPLEX, TOO_DEEP);
      }
      throw onLine(pieces, faultyLine(e)).token().syntaxError();
    }
  }

  /** The parser reports where it began to look ahead; the fault is the last token that it saw. */
  private static int faultyLine(SqlParseException e) {
    int[][] expected = Objects.requireNonNullElse(e.getExpectedTokenSequences(), new int[0][]);
    int seen = Arrays.stream(expected).mapToInt(sequence -> sequence.length).max().orElse(1);
    return e.getPos() == null ? 1 : e.getPos().getLineNum() + seen - 1;
  }

  /** Where a node begins. */
  public Piece piece(SqlNode node) {
    return onLine(pieces, firstLine(node));
  }

  public Token token(SqlNode node) {
    return piece(node).token();
  }

  /**
   * The name of a function or the operator between two operands; otherwise, where a node begins.
   */
  public Token operatorToken(SqlNode node) {
    if (node instanceof SqlCall call) {
      if (call.getOperator() instanceof SqlFunction function
          && function.getSqlIdentifier() != null) {
        return token(function.getSqlIdentifier());
      }
      if (call.getOperator() instanceof SqlBinaryOperator) {
        int line = call.<SqlNode>operand(0).getParserPosition().getEndLineNum() + 1;
        while (line < pieces.size() && onLine(pieces, line).is(")")) {
          line++;
        }
        return tokenOnLine(line);
      }
    }
    return token(node);
  }

  public Token tokenOnLine(int line) {
    return onLine(pieces, line).token();
  }

  /** The parts of a name, in which a star is empty. */
  public List<String> names(SqlIdentifier identifier) {
    int first = firstLine(identifier);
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

  /** A node's position includes the parentheses around it. */
  private int firstLine(SqlNode node) {
    int line = node.getParserPosition().getLineNum();
    while (onLine(pieces, line).is("(")) {
      line++;
    }
    return line;
  }

  private static Piece onLine(List<Piece> pieces, int line) {
    return pieces.get(Math.clamp(line - 1L, 0, pieces.size() - 1));
  }
}
