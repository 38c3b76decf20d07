package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.statement.UntypedConstant;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ComparisonKeys;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.DeclaredTypeCasts;
import java.util.List;

/**
 * The subpartition that DROP or REPLACE SUBPARTITION names. It has the rows for which the
 * expression equals the value, as it would in a WHERE. Files record values as clients see them, so
 * {@code 'DE'} names the files of a CHAR(3) that have {@code 'DE '}.
 */
public record NamedSubpartition(Literal value) {
  public static NamedSubpartition of(
      UntypedConstant written, Subpartitioning by, List<Field> fields, ClusterShape cluster) {
    var binder = new SubpartitioningBinder(fields, cluster);
    if (binder.computesFormerDigits(by)) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the table's subpartitions were declared by an earlier release, which gave a NUMERIC of theirs other digits; use DELETE, or declare them again with ALTER TABLE ... SET SUBPARTITIONED BY");
    }
    DataType type = by.type().isText() ? binder.declaredTypeOf(by).unmodified() : by.type();
    return new NamedSubpartition(
        new Literal(
            written.exactlyAs(by.type().heldAs()),
            type.equals(DataType.JSON) ? DataType.TEXT : type));
  }

  public boolean has(DataFile file) {
    return file.subpartition().filter(this::names).isPresent();
  }

  /** Whether files that record this value belong to it. */
  public boolean names(Value recorded) {
    return key(recorded).equals(key(value.value()));
  }

  /** Tests whether a row belongs to another subpartition, given its value of the expression. */
  Expr excludes(Expr ofRow) {
    Expr key =
        ComparisonKeys.groupable(
            BoundExpression.of(DeclaredTypeCasts.relabeled(ofRow, value.type())));
    return ConditionalFunctionResolver.not(
        FunctionCall.predicate(ScalarFunction.NOT_DISTINCT, key, key(value.value())));
  }

  private Expr key(Value of) {
    return ComparisonKeys.groupable(
        BoundExpression.of(new Literal(Value.canonical(of), value.type())));
  }
}
