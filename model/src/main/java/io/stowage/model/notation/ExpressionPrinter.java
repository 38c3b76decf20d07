package io.stowage.model.notation;

import static java.util.stream.Collectors.joining;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Prints expressions as SQL, with only the parentheses that are needed. */
final class ExpressionPrinter {
  /** Operator precedence, from lowest to highest. */
  private enum Precedence {
    OR,
    AND,
    NOT,
    COMPARISON,
    SUM,
    PRODUCT,
    ATOM
  }

  private record Infix(String symbol, Precedence precedence) {}

  private static final Map<ScalarFunction, Infix> INFIXES =
      Map.ofEntries(
          Map.entry(ScalarFunction.OR, new Infix("OR", Precedence.OR)),
          Map.entry(ScalarFunction.AND, new Infix("AND", Precedence.AND)),
          Map.entry(ScalarFunction.EQUAL, new Infix("=", Precedence.COMPARISON)),
          Map.entry(ScalarFunction.NOT_EQUAL, new Infix("<>", Precedence.COMPARISON)),
          Map.entry(ScalarFunction.LESS, new Infix("<", Precedence.COMPARISON)),
          Map.entry(ScalarFunction.LESS_OR_EQUAL, new Infix("<=", Precedence.COMPARISON)),
          Map.entry(ScalarFunction.GREATER, new Infix(">", Precedence.COMPARISON)),
          Map.entry(ScalarFunction.GREATER_OR_EQUAL, new Infix(">=", Precedence.COMPARISON)),
          Map.entry(ScalarFunction.NOT_DISTINCT, new Infix("<=>", Precedence.COMPARISON)),
          Map.entry(ScalarFunction.CONCAT, new Infix("||", Precedence.SUM)),
          Map.entry(ScalarFunction.ADD, new Infix("+", Precedence.SUM)),
          Map.entry(ScalarFunction.SUBTRACT, new Infix("-", Precedence.SUM)),
          Map.entry(ScalarFunction.MULTIPLY, new Infix("*", Precedence.PRODUCT)),
          Map.entry(ScalarFunction.DIVIDE, new Infix("/", Precedence.PRODUCT)),
          Map.entry(ScalarFunction.MODULO, new Infix("%", Precedence.PRODUCT)));

  private final ColumnDisplayNames names;
  private final boolean showsValues;

  ExpressionPrinter(ColumnDisplayNames names, boolean showsValues) {
    this.names = names;
    this.showsValues = showsValues;
  }

  String of(Expr expr) {
    return switch (expr) {
      case Column column -> names.of(column);
      case Literal literal -> literal(literal);
      // Whoever saw the key could compute the values.
      case FunctionCall call
          when call.function() == ScalarFunction.RANDOM
              || call.function() == ScalarFunction.RANDOM_UUID ->
          "%s(%s)".formatted(lowerCase(call.function()), list(call.columns().toList()));
      case FunctionCall call -> call(call);
    };
  }

  String list(List<? extends Expr> exprs) {
    return exprs.stream().map(this::of).collect(joining(", "));
  }

  String order(List<SortKey> order) {
    return order.stream()
        .map(key -> of(key.column()) + key.direction().suffix())
        .collect(joining(", "));
  }

  static String lowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private String literal(Literal literal) {
    if (literal.value() instanceof Value.Null) {
      return "NULL";
    }
    if (!showsValues) {
      return "?";
    }
    DataType type = literal.type();
    return switch (type.kind()) {
      case BOOLEAN -> literal.equals(Literal.TRUE) ? "TRUE" : "FALSE";
      case SMALLINT, INTEGER, BIGINT, DOUBLE, REAL, DECIMAL ->
          ValueTextFormat.format(type, literal.value());
      case TEXT, JSON, JSONB, ARRAY, BYTES ->
          "'" + ValueTextFormat.format(type, literal.value()).replace("'", "''") + "'";
      case DATE, TIMESTAMP, TIMESTAMPTZ, TIME, INTERVAL, UUID, BYTEA ->
          type + " '" + ValueTextFormat.format(type, literal.value()) + "'";
    };
  }

  private String call(FunctionCall call) {
    List<Expr> arguments = call.arguments();
    Infix infix = INFIXES.get(call.function());
    if (infix != null) {
      return infix(infix, arguments);
    }
    return switch (call.function()) {
      case NOT -> "NOT " + within(Precedence.COMPARISON, call.argument(0));
      case IS_NULL -> subject(call) + " IS NULL";
      case IS_NOT_NULL -> subject(call) + " IS NOT NULL";
      case IN -> subject(call) + " IN (" + list(arguments.subList(1, arguments.size())) + ")";
      case LIKE -> subject(call) + " LIKE " + of(call.argument(1)) + escape(call.argument(2));
      case CAST -> "CAST(" + of(call.argument(0)) + " AS " + call.type() + ")";
      case FIT -> "fit(" + of(call.argument(0)) + " AS " + call.type() + ")";
      case CASE -> choice(arguments);
      default -> lowerCase(call.function()) + "(" + list(arguments) + ")";
    };
  }

  private String infix(Infix infix, List<Expr> arguments) {
    Expr first = arguments.getFirst();
    boolean chains =
        infix.precedence() != Precedence.COMPARISON && precedenceOf(first) == infix.precedence();
    return Stream.concat(
            Stream.of(chains ? of(first) : within(infix.precedence(), first)),
            arguments.stream().skip(1).map(argument -> within(infix.precedence(), argument)))
        .collect(joining(" " + infix.symbol() + " "));
  }

  private String choice(List<Expr> arguments) {
    StringBuilder text = new StringBuilder("CASE");
    for (int i = 0; i + 1 < arguments.size(); i += 2) {
      text.append(" WHEN ").append(of(arguments.get(i)));
      text.append(" THEN ").append(of(arguments.get(i + 1)));
    }
    return text + " ELSE " + of(arguments.getLast()) + " END";
  }

  private String escape(Expr character) {
    return character.equals(Literal.text("\\")) ? "" : " ESCAPE " + of(character);
  }

  private String subject(FunctionCall test) {
    return within(Precedence.COMPARISON, test.argument(0));
  }

  private String within(Precedence outer, Expr expr) {
    return precedenceOf(expr).compareTo(outer) > 0 ? of(expr) : "(" + of(expr) + ")";
  }

  private static Precedence precedenceOf(Expr expr) {
    if (!(expr instanceof FunctionCall call)) {
      return Precedence.ATOM;
    }
    Infix infix = INFIXES.get(call.function());
    return switch (call.function()) {
      case NOT -> Precedence.NOT;
      case IS_NULL, IS_NOT_NULL, IN, LIKE -> Precedence.COMPARISON;
      default -> infix == null ? Precedence.ATOM : infix.precedence();
    };
  }
}
