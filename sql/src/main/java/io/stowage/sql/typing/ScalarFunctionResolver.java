package io.stowage.sql.typing;

import io.stowage.columns.function.FunctionDefinition;
import io.stowage.columns.function.FunctionDefinitions;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.external.ExternalTableName;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/**
 * Resolves calls of scalar functions and operators by name. SQL can call nothing that is not
 * registered here.
 */
public final class ScalarFunctionResolver {
  /** NULLIF and BETWEEN repeat an argument, so nesting them doubles an expression at each level. */
  private static final int MAX_SIZE = 500_000;

  private static final Map<String, String> LEFT_OUT =
      Map.of(
          "nextval",
          "there are no sequences, so use row_number() or gen_random_uuid()",
          "setseed",
          "for values that every run repeats, use md5 of a key");
  private static final FunctionRegistry TABLE = new FunctionRegistry();

  static {
    for (FunctionDefinition definition : FunctionDefinitions.all()) {
      definition
          .signature()
          .ifPresent(signature -> TABLE.declare(definition.function(), signature));
    }
    ConditionalFunctionResolver.define(TABLE);
    ComparisonOperatorResolver.define(TABLE);
    ArithmeticOperatorResolver.define(TABLE);
    DateTimeOperatorResolver.define(TABLE);
    IntervalFunctionSignatures.define(TABLE);
    MathFunctionSignatures.define(TABLE);
    TextFunctionSignatures.define(TABLE);
    DateTimeFieldFunctionSignatures.define(TABLE);
    DateTimeConstructorSignatures.define(TABLE);
    TimeZoneFunctionSignatures.define(TABLE);
    ByteaFunctionSignatures.define(TABLE);
    JsonFunctionSignatures.define(TABLE);
    JsonConstructors.define(TABLE);
    JsonbOperatorSignatures.define(TABLE);
    ArrayFunctionSignatures.define(TABLE);
  }

  private ScalarFunctionResolver() {}

  public static boolean exists(String name) {
    return TABLE.find(name).isPresent();
  }

  /** The error for a name that is no function here, with advice if PostgreSQL has it. */
  public static SqlTextException missing(SqlToken name) {
    if (ExternalTableName.FUNCTIONS.contains(name.value())) {
      return name.unsupported(
          name.value() + " outside FROM, or beside tables of pg_catalog,", "use two queries");
    }
    String advice = LEFT_OUT.get(name.value());
    return advice != null
        ? name.unsupported(name.value(), advice)
        : name.error(
            SqlState.UNDEFINED_FUNCTION, "function %s does not exist".formatted(name.value()));
  }

  /** A call with its casts. One of constants is computed now, so that it can serve as a literal. */
  public static BoundExpression apply(String name, List<BoundExpression> arguments) {
    FunctionArguments call = new FunctionArguments(name, arguments);
    BoundExpression result = TABLE.find(name).orElseThrow(call::mismatch).apply(call);
    return FixedScaleColumns.markedIfRounded(result, call)
        .map(ScalarFunctionResolver::foldIfConstant);
  }

  /** A shorthand for {@link #apply}, for functions that are defined in terms of others. */
  public static BoundExpression call(String name, BoundExpression... arguments) {
    return apply(name, List.of(arguments));
  }

  /** Whether two constants compare so. */
  public static boolean holds(String comparison, BoundExpression left, BoundExpression right) {
    return apply(comparison, List.of(left, right)).value().equals(Literal.TRUE);
  }

  /** Throws if the expression is too large. */
  public static Expr foldIfConstant(Expr expr) {
    boolean constant = true;
    Deque<Expr> pending = new ArrayDeque<>(List.of(expr));
    for (int size = 0; !pending.isEmpty(); size++) {
      if (size > MAX_SIZE) {
        throw new StowageException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "the expression is too large; compute its parts in a subquery");
      }
      switch (pending.pop()) {
        case FunctionCall call -> pending.addAll(call.arguments());
        case Column _ -> constant = false;
        case Literal _ -> {}
      }
    }
    return constant ? ExpressionSimplifier.value(expr) : expr;
  }
}
