package io.stowage.sql.typing;

import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import java.util.List;

/** What PostgreSQL's type of an expression says beyond its {@link DataType}. */
public enum TypeDetail {
  NONE,
  /** A NUMERIC that is computed from a quotient or the like; see {@link FixedScaleColumns}. */
  ROUNDED,
  /** A {@code name}, which is a TEXT that the other types of text give way to. */
  NAME,
  /** A {@code "char"}, whose INTEGER is its code. */
  SINGLE_BYTE,
  /** An {@code oid}, which equals the INTEGER with the same bits. */
  OID,
  /** A row of a table or a subquery, as the json of its columns. */
  RECORD;

  static TypeDetail of(Field field) {
    return field.rules().rounded() && field.rules().fewestPlaces().isPresent() ? ROUNDED : NONE;
  }

  /** That of a value which is one of these, as in a CASE or a UNION. */
  public static TypeDetail common(List<BoundExpression> terms, DataType type) {
    List<BoundExpression> present =
        terms.stream().filter(term -> !term.equals(BoundExpression.Untyped.NULL)).toList();
    List<TypeDetail> details = present.stream().map(BoundExpression::detail).distinct().toList();
    if (details.size() == 1
        && present.stream().map(BoundExpression::typeName).distinct().count() == 1) {
      return details.getFirst();
    }

    if (details.contains(OID) && type.isInteger()) {
      return OID;
    }
    if (details.contains(NAME)) {
      return NAME;
    }
    if (type.isText()) {
      return present.stream()
          .filter(BoundExpression.Typed.class::isInstance)
          .findFirst()
          .map(BoundExpression::detail)
          .orElse(NONE);
    }
    return type.kind() == DataType.Kind.DECIMAL && details.contains(ROUNDED) ? ROUNDED : NONE;
  }
}
