package io.stowage.sql.rewrite.scalar;

import static io.stowage.model.expr.ScalarFunction.CASE;
import static io.stowage.model.expr.ScalarFunction.COALESCE;
import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static io.stowage.model.expr.ScalarFunction.IS_NULL;
import static io.stowage.model.expr.ScalarFunction.NOT_DISTINCT;
import static io.stowage.model.expr.ScalarFunction.OR;
import static java.util.stream.Collectors.toSet;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Simplifies an expression from the leaves up. The result never fails where the original did not.
 */
public final class ExpressionSimplifier {
  private static final Set<ScalarFunction> RETURN_AN_ARGUMENT =
      Set.of(
          CASE, COALESCE, ScalarFunction.GREATEST, ScalarFunction.LEAST, ScalarFunction.ONLY_ROW);

  private ExpressionSimplifier() {}

  /** An expression with the same value. */
  public static Expr value(Expr expr) {
    if (!(expr instanceof FunctionCall call)) {
      return expr;
    }
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.replaceAll(ExpressionSimplifier::value);
    if (!RETURN_AN_ARGUMENT.contains(call.function())) {
      arguments.replaceAll(ExpressionSimplifier::withoutLabel);
    }
    return simplify(new FunctionCall(call.function(), arguments, call.type()));
  }

  /** A condition that is true for the same rows. It need not tell FALSE from NULL. */
  public static Expr condition(Expr expr) {
    return allTrue(value(expr).conjuncts());
  }

  /** Whether no row passes in which all these columns are NULL, whatever the others hold. */
  public static boolean rejectsNulls(Expr condition, ColumnIdSet columns) {
    return columns.touches(condition)
        && condition(condition.substitute(c -> columns.contains(c) ? Literal.nullOf(c.type()) : c))
            .equals(Literal.FALSE);
  }

  /** A function takes a VARCHAR for a TEXT, and so all types that are held alike for each other. */
  public static Expr withoutLabel(Expr argument) {
    if (argument instanceof Literal(Value value, DataType type) && !type.equals(type.heldAs())) {
      return new Literal(value, type.heldAs());
    }
    return argument instanceof FunctionCall cast
            && cast.function() == ScalarFunction.CAST
            && cast.type().heldAs().equals(cast.argument(0).type().heldAs())
        ? cast.argument(0)
        : argument;
  }

  private static Expr simplify(FunctionCall call) {
    RowSizeAndCancellationGuard.checkCancelled();
    ScalarFunction function = call.function();
    List<Expr> arguments = call.arguments();
    Expr first = arguments.getFirst();
    if (function.isStrict() && anyIsNull(arguments)) {
      return Literal.nullOf(call.type());
    }
    Optional<Expr> ofInterval = IntervalSimplifier.simplify(call);
    if (ofInterval.isPresent()) {
      return ofInterval.get();
    }
    if (ComparisonSimplifier.isOrdering(function) || function == NOT_DISTINCT) {
      return ComparisonSimplifier.compare(function, first, arguments.getLast());
    }
    return switch (function) {
      case AND -> BooleanSimplifier.and(arguments);
      case OR -> BooleanSimplifier.or(arguments);
      case NOT -> BooleanSimplifier.not(first);
      case IN -> ComparisonSimplifier.in(first, arguments.subList(1, arguments.size()));
      case IS_NULL -> isNull(first) ? Literal.TRUE : fold(call);
      case IS_NOT_NULL -> isNull(first) ? Literal.FALSE : fold(call);
      case CAST -> first.type().equals(call.type()) ? first : fold(call);
      case CASE -> choice(arguments, call.type());
      case LAMBDA_ARGUMENT -> call;
      case ARRAY_MAP, ARRAY_ANY ->
          first instanceof Literal && arguments.stream().skip(2).allMatch(Literal.class::isInstance)
              ? ConstantFolder.fold(call).map(Expr.class::cast).orElse(call)
              : call;
      case COALESCE -> coalesce(arguments, call.type());
      case JSON_KEY, JSON_FIELD, JSON_ELEMENT, JSONB_ELEMENT, JSON_PATH_STEP ->
          ofJson(unchecked(call));
      case JSON_CHECK, JSON_NORMALIZE, JSON_ARRAY_LENGTH -> fold(unchecked(call));
      default -> fold(call);
    };
  }

  /** Every JSON function checks its text anyway. */
  private static FunctionCall unchecked(FunctionCall call) {
    List<Expr> arguments = new ArrayList<>(call.arguments());
    if (call.argument(0) instanceof FunctionCall check
        && check.function() == ScalarFunction.JSON_CHECK) {
      arguments.set(0, check.argument(0));
    }
    return new FunctionCall(call.function(), arguments, call.type());
  }

  /**
   * Only what is extracted from a jsonb needs to be normalized: {@code
   * json_field(json_normalize(t), 'a')} becomes {@code json_normalize(json_field(t, 'a'))}. A key
   * is normalized anyway.
   */
  private static Expr ofJson(FunctionCall call) {
    if (!(call.argument(0) instanceof FunctionCall whole)
        || whole.function() != ScalarFunction.JSON_NORMALIZE) {
      return fold(call);
    }
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.set(0, whole.argument(0));
    Expr part = ofJson(new FunctionCall(call.function(), arguments, call.type()));
    return call.function() == ScalarFunction.JSON_KEY
        ? part
        : FunctionCall.of(ScalarFunction.JSON_NORMALIZE, call.type(), part);
  }

  static Expr fold(FunctionCall call) {
    for (Expr argument : call.arguments()) {
      if (!(argument instanceof Literal) || isNull(argument)) {
        return call;
      }
    }
    return ConstantFolder.fold(call).map(Expr.class::cast).orElse(call);
  }

  private static Expr choice(List<Expr> arguments, DataType type) {
    List<Expr> open = new ArrayList<>();
    Expr fallback = arguments.getLast();
    for (int i = 0; i + 1 < arguments.size(); i += 2) {
      Expr condition = whenTrue(arguments.get(i));
      if (condition.equals(Literal.TRUE)) {
        fallback = arguments.get(i + 1);
        break;
      }
      if (!condition.equals(Literal.FALSE)) {
        open.addAll(List.of(condition, arguments.get(i + 1)));
      }
    }
    open.add(fallback);
    return open.size() == 1 ? fallback : new FunctionCall(CASE, open, type);
  }

  private static Expr coalesce(List<Expr> arguments, DataType type) {
    List<Expr> open = new ArrayList<>();
    for (Expr argument : arguments) {
      if (!isNull(argument) && (open.isEmpty() || !(open.getLast() instanceof Literal))) {
        open.add(argument);
      }
    }
    return switch (open.size()) {
      case 0 -> Literal.nullOf(type);
      case 1 -> open.getFirst();
      default -> new FunctionCall(COALESCE, open, type);
    };
  }

  private static Expr allTrue(List<Expr> conjuncts) {
    return BooleanSimplifier.and(conjuncts.stream().map(ExpressionSimplifier::whenTrue).toList());
  }

  /**
   * Simplifies a condition whose FALSE and NULL results need not be told apart, as in a filter. An
   * AND within an expression goes on evaluating after a NULL, so a condition that guards another is
   * left as it is.
   */
  private static Expr whenTrue(Expr expr) {
    if (!(expr instanceof FunctionCall call)) {
      return isNull(expr) ? Literal.FALSE : expr;
    }
    List<Expr> arguments = call.arguments();
    Expr first = arguments.getFirst();
    Expr last = arguments.getLast();
    return switch (call.function()) {
      case AND ->
          !RuntimeErrorRisk.of(call).matters() || anyIsNull(arguments) ? allTrue(arguments) : call;
      case OR ->
          nullSafe(
              BooleanSimplifier.or(
                  arguments.stream().map(ExpressionSimplifier::whenTrue).toList()));
      case COALESCE -> arguments.size() == 2 && last.equals(Literal.FALSE) ? whenTrue(first) : call;
      case CASE ->
          arguments.size() == 3
                  && whenTrue(last).equals(Literal.FALSE)
                  && !RuntimeErrorRisk.of(arguments.get(1)).matters()
              ? BooleanSimplifier.and(List.of(first, whenTrue(arguments.get(1))))
              : call;
      case NOT_DISTINCT ->
          last instanceof Literal
              ? whenTrue(ComparisonSimplifier.compare(EQUAL, first, last))
              : call;
      default -> call;
    };
  }

  /** Recognizes {@code a = b OR (a IS NULL AND b IS NULL)}, which can be a join key. */
  private static Expr nullSafe(Expr expr) {
    if (expr instanceof FunctionCall or && or.function() == OR && or.arguments().size() == 2) {
      for (int i = 0; i < 2; i++) {
        if (or.argument(i) instanceof FunctionCall equality
            && equality.function() == EQUAL
            && Set.copyOf(or.argument(1 - i).conjuncts())
                .equals(
                    equality.arguments().stream()
                        .map(a -> FunctionCall.predicate(IS_NULL, a))
                        .collect(toSet()))) {
          return new FunctionCall(NOT_DISTINCT, equality.arguments(), DataType.BOOLEAN);
        }
      }
    }
    return expr;
  }

  private static boolean anyIsNull(List<Expr> exprs) {
    for (Expr expr : exprs) {
      if (isNull(expr)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isNull(Expr expr) {
    return expr instanceof Literal(Value.Null _, _);
  }
}
