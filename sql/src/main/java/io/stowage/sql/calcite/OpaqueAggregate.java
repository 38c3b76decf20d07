package io.stowage.sql.calcite;

import io.stowage.sql.text.Token;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.util.Optionality;

/** An aggregate or a window function of which Calcite knows only the name. */
public final class OpaqueAggregate extends SqlAggFunction {
  private final Token token;

  OpaqueAggregate(Token name, boolean requiresOver) {
    super(
        name.value(),
        null,
        SqlKind.OTHER_FUNCTION,
        binding -> Opaque.nullable(binding.getTypeFactory(), SqlTypeName.BIGINT),
        null,
        OperandTypes.VARIADIC,
        SqlFunctionCategory.SYSTEM,
        false,
        requiresOver,
        Optionality.FORBIDDEN);
    this.token = name;
  }

  public Token token() {
    return token;
  }

  @Override
  public RelDataType deriveType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
    return Opaque.typeOf(call, SqlTypeName.BIGINT, validator, scope);
  }
}
