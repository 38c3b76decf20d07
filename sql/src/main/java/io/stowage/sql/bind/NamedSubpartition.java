package io.stowage.sql.bind;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.statement.UntypedConstant;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.IntervalArithmetic;
import io.stowage.sql.typing.TypeDetail;
import java.util.List;

/**
 * The subpartition that DROP or REPLACE SUBPARTITION names. It has the rows for which the
 * expression equals the value, as it would in a WHERE. Files record values as clients see them, so
 * {@code 'DE'} names the files of a CHAR(3) that have {@code 'DE '}.
 */
public record NamedSubpartition(Literal value, TypeDetail detail) {
  public static NamedSubpartition of(
      UntypedConstant written, Subpartitioning by, List<Field> fields, ClusterShape cluster) {
    TypeDetail detail =
        by.type().equals(DataType.TEXT)
            ? new SubpartitioningBinder(fields, cluster).detailOf(by)
            : TypeDetail.Simple.NONE;
    return new NamedSubpartition(
        new Literal(written.exactlyAs(by.type()), by.type()),
        detail instanceof TypeDetail.Padded ? TypeDetail.Padded.ANY_LENGTH : detail);
  }

  public boolean has(DataFile file) {
    return file.subpartition().filter(other -> key(other).equals(key(value.value()))).isPresent();
  }

  private Expr key(Value of) {
    return IntervalArithmetic.groupable(
        BoundExpression.of(new Literal(of, value.type())).with(detail));
  }
}
