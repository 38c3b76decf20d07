package io.stowage.model.notation;

import static java.util.stream.Collectors.joining;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueText;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Prints expressions as SQL, with only the parentheses that are needed. */
final class ExprText {
  /** Operator precedence, from lowest to highest. */
  private enum Binding {
    OR,
    AND,
    NOT,
    COMPARISON,
    SUM,
    PRODUCT,
    ATOM
  }

  private record Infix(String symbol, Binding binding) {}

  private static final Map<ScalarFunction, Infix> INFIXES =
      Map.ofEntries(
          Map.entry(ScalarFunction.OR, new Infix("OR", Binding.OR)),
          Map.entry(ScalarFunction.AND, new Infix("AND", Binding.AND)),
          Map.entry(ScalarFunction.EQUAL, new Infix("=", Binding.COMPARISON)),
          Map.entry(ScalarFunction.NOT_EQUAL, new Infix("<>", Binding.COMPARISON)),
          Map.entry(ScalarFunction.LESS, new Infix("<", Binding.COMPARISON)),
          Map.entry(ScalarFunction.LESS_OR_EQUAL, new Infix("<=", Binding.COMPARISON)),
          Map.entry(ScalarFunction.GREATER, new Infix(">", Binding.COMPARISON)),
          Map.entry(ScalarFunction.GREATER_OR_EQUAL, new Infix(">=", Binding.COMPARISON)),
          Map.entry(ScalarFunction.NOT_DISTINCT, new Infix("<=>", Binding.COMPARISON)),
          Map.entry(ScalarFunction.CONCAT, new Infix("||", Binding.SUM)),
          Map.entry(ScalarFunction.ADD, new Infix("+", Binding.SUM)),
          Map.entry(ScalarFunction.SUBTRACT, new Infix("-", Binding.SUM)),
          Map.entry(ScalarFunction.MULTIPLY, new Infix("*", Binding.PRODUCT)),
          Map.entry(ScalarFunction.DIVIDE, new Infix("/", Binding.PRODUCT)),
          Map.entry(ScalarFunction.MODULO, new Infix("%", Binding.PRODUCT)));

  private final ColumnNames names;

  ExprText(ColumnNames names) {
    this.names = names;
  }

  String of(Expr expr) {
    return switch (expr) {
      case Column column -> names.of(column);
      case Literal literal -> literal(literal);
      case Call call -> call(call);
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

  private static String literal(Literal literal) {
    if (literal.value() instanceof Value.Null) {
      return "NULL";
    }
    DataType type = literal.type();
    return switch (type.kind()) {
      case BOOLEAN -> literal.equals(Literal.TRUE) ? "TRUE" : "FALSE";
      case SMALLINT, INTEGER, BIGINT, DOUBLE, DECIMAL -> ValueText.format(type, literal.value());
      case TEXT, BYTES -> "'" + ValueText.format(type, literal.value()).replace("'", "''") + "'";
      case DATE, TIMESTAMP -> type + " '" + ValueText.format(type, literal.value()) + "'";
    };
  }

  private String call(Call call) {
    List<Expr> arguments = call.arguments();
    Infix infix = INFIXES.get(call.function());
    if (infix != null) {
      return infix(infix, arguments);
    }
    return switch (call.function()) {
      case NOT -> "NOT " + within(Binding.COMPARISON, call.argument(0));
      case IS_NULL -> subject(call) + " IS NULL";
      case IS_NOT_NULL -> subject(call) + " IS NOT NULL";
      case IN -> subject(call) + " IN (" + list(arguments.subList(1, arguments.size())) + ")";
      case LIKE -> subject(call) + " LIKE " + of(call.argument(1)) + escape(call.argument(2));
      case CAST -> "CAST(" + of(call.argument(0)) + " AS " + call.type() + ")";
      case CASE -> choice(arguments);
      default -> lowerCase(call.function()) + "(" + list(arguments) + ")";
    };
  }

  private String infix(Infix infix, List<Expr> arguments) {
    Expr first = arguments.getFirst();
    boolean chains = infix.binding() != Binding.COMPARISON && bindingOf(first) == infix.binding();
    return Stream.concat(
            Stream.of(chains ? of(first) : within(infix.binding(), first)),
            arguments.stream().skip(1).map(argument -> within(infix.binding(), argument)))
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

  private String subject(Call test) {
    return within(Binding.COMPARISON, test.argument(0));
  }

  private String within(Binding outer, Expr expr) {
    return bindingOf(expr).compareTo(outer) > 0 ? of(expr) : "(" + of(expr) + ")";
  }

  private static Binding bindingOf(Expr expr) {
    if (!(expr instanceof Call call)) {
      return Binding.ATOM;
    }
    Infix infix = INFIXES.get(call.function());
    return switch (call.function()) {
      case NOT -> Binding.NOT;
      case IS_NULL, IS_NOT_NULL, IN, LIKE -> Binding.COMPARISON;
      default -> infix == null ? Binding.ATOM : infix.binding();
    };
  }
}
