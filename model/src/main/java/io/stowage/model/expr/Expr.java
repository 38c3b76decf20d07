package io.stowage.model.expr;

import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** A value computed from one row. */
public sealed interface Expr permits ColumnOrLiteral, FunctionCall {
  DataType type();

  /** The columns that this expression reads, with repeats. */
  default Stream<Column> columns() {
    return switch (this) {
      case Column column -> Stream.of(column);
      case Literal _ -> Stream.empty();
      case FunctionCall call -> call.arguments().stream().flatMap(Expr::columns);
    };
  }

  /** This expression with each column replaced by an expression of the same type. */
  default Expr substitute(Function<Column, ? extends Expr> replacement) {
    return switch (this) {
      case Column column -> replacement.apply(column);
      case Literal literal -> literal;
      case FunctionCall(ScalarFunction function, List<Expr> arguments, DataType type) ->
          new FunctionCall(
              function, arguments.stream().map(a -> a.substitute(replacement)).toList(), type);
    };
  }

  /** This expression, reading from columns those of its parts that have been computed already. */
  default Expr replacing(Map<Expr, Column> computed) {
    if (computed.isEmpty() || !(this instanceof FunctionCall call)) {
      return this;
    }
    Column column = computed.get(call);
    return column != null
        ? column
        : new FunctionCall(
            call.function(),
            call.arguments().stream().map(argument -> argument.replacing(computed)).toList(),
            call.type());
  }

  /** The conditions that must all hold for this one to hold; none for TRUE. */
  default List<Expr> conjuncts() {
    if (this instanceof FunctionCall call && call.function() == ScalarFunction.AND) {
      return call.arguments().stream().flatMap(a -> a.conjuncts().stream()).toList();
    }
    return equals(Literal.TRUE) ? List.of() : List.of(this);
  }

  /** The conditions of which one must hold for this one to hold. */
  default List<Expr> disjuncts() {
    return this instanceof FunctionCall call && call.function() == ScalarFunction.OR
        ? call.arguments()
        : List.of(this);
  }

  static Expr and(List<Expr> conjuncts) {
    return switch (conjuncts.size()) {
      case 0 -> Literal.TRUE;
      case 1 -> conjuncts.getFirst();
      default -> new FunctionCall(ScalarFunction.AND, conjuncts, DataType.BOOLEAN);
    };
  }
}
