package io.stowage.sql.calcite;

import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Casts;
import io.stowage.sql.typing.Term;
import java.util.List;
import java.util.function.Function;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.apache.calcite.sql.util.SqlVisitor;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;

/**
 * A constant, function or operator of which Calcite knows only the name. Two with one name must
 * mean the same, since that is how it matches expressions with those in GROUP BY.
 */
public final class Opaque extends SqlFunction {
  /** The name of the calls that only change what Calcite takes for their argument's type. */
  public static final String IDENTITY = "identity";

  private static final String OUTER_COLUMN = IDENTITY + " of outer column";

  private final Token token;
  private final Function<List<Term>, Term> meaning;
  private final SqlTypeName type;

  private Opaque(String name, Token token, Function<List<Term>, Term> meaning, SqlTypeName type) {
    super(
        name,
        SqlKind.OTHER_FUNCTION,
        binding -> nullable(binding.getTypeFactory(), type),
        null,
        OperandTypes.VARIADIC,
        SqlFunctionCategory.SYSTEM);
    this.token = token;
    this.meaning = meaning;
    this.type = type;
  }

  static Opaque value(String name, Token token, Function<List<Term>, Term> meaning) {
    return new Opaque(name, token, meaning, SqlTypeName.BIGINT);
  }

  /** For WHERE, ON, HAVING and FILTER, where Calcite insists on a BOOLEAN. */
  static Opaque condition(Token token) {
    return new Opaque(
        IDENTITY + " of condition",
        token,
        terms -> Term.of(Casts.condition(terms.getFirst())),
        SqlTypeName.BOOLEAN);
  }

  /** Around a column of an enclosing query, which Calcite would want to see in GROUP BY. */
  static Opaque outerColumn(Token token) {
    return value(OUTER_COLUMN, token, List::getFirst);
  }

  static RelDataType nullable(RelDataTypeFactory factory, SqlTypeName type) {
    return factory.createTypeWithNullability(factory.createSqlType(type), true);
  }

  /** Skips the lookup by name, which could only find one of Calcite's own functions. */
  static RelDataType typeOf(
      SqlCall call, SqlTypeName type, SqlValidator validator, SqlValidatorScope scope) {
    call.getOperandList().forEach(operand -> validator.deriveType(scope, operand));
    return nullable(validator.getTypeFactory(), type);
  }

  public Term apply(List<Term> arguments) {
    return token.blame(() -> meaning.apply(arguments));
  }

  boolean isOuterColumn() {
    return getName().equals(OUTER_COLUMN);
  }

  public Token token() {
    return token;
  }

  @Override
  public <R> void acceptCall(
      SqlVisitor<R> visitor,
      SqlCall call,
      boolean onlyExpressions,
      SqlBasicVisitor.ArgHandler<R> handler) {
    boolean checksGrouping = visitor.getClass().getSimpleName().equals("AggChecker");
    if (!(checksGrouping && isOuterColumn())) {
      super.acceptCall(visitor, call, onlyExpressions, handler);
    }
  }

  @Override
  public RelDataType deriveType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
    return typeOf(call, type, validator, scope);
  }
}
