package io.stowage.sql.interpreter;

import com.google.common.base.Suppliers;
import io.stowage.columns.expression.CompiledProjection;
import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.PgValues;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.PaddedText;
import io.stowage.sql.typing.ScalarFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import io.stowage.sql.typing.TypeDetail;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Calls the ordinary functions, operators and casts, with the typing rules and the kernels that
 * jobs use, on batches of one row.
 */
final class KernelCall {
  private KernelCall() {}

  static InterpretedExpression of(String function, List<InterpretedExpression> arguments) {
    return of(arguments, bound -> ScalarFunctionResolver.apply(function, bound));
  }

  /** Here an array is held as its text, and kernels have its bytes. */
  private static BoundExpression standIn(Expr value, PgType type) {
    if (type.isArray()) {
      return BoundExpression.of(TypeCoercion.to(value, new ArrayType(type.element().dataType())));
    }
    return BoundExpression.of(value)
        .with(type.is(PgBaseType.CHAR) ? TypeDetail.SINGLE_BYTE : TypeDetail.NONE);
  }

  /** {@code binder} builds an expression from stand-ins for the arguments. */
  static InterpretedExpression of(
      List<InterpretedExpression> arguments,
      Function<List<BoundExpression>, BoundExpression> binder) {
    List<InterpretedExpression> varying = new ArrayList<>();
    List<Column> inputs = new ArrayList<>();
    List<BoundExpression> bound = new ArrayList<>();
    for (InterpretedExpression argument : arguments) {
      DataType type = argument.type().dataType();
      if (argument.isUntyped()) {
        bound.add(
            new BoundExpression.Untyped(
                PgValues.text(argument.type(), argument.value()), Optional.of(argument.onTyped())));
      } else if (argument.isConstant()) {
        bound.add(standIn(new Literal(argument.value(), type), argument.type()));
      } else {
        varying.add(argument);
        inputs.add(new Column(inputs.size(), "argument", type));
        bound.add(standIn(inputs.getLast(), argument.type()));
      }
    }
    BoundExpression result = binder.apply(bound);
    // Here every CHAR is held with its spaces.
    Expr sent = PaddedText.sent(result);
    PgType resultType = PgType.of(sent.type());
    Expr call = resultType.isArray() ? TypeCoercion.to(sent, DataType.TEXT) : sent;
    if (call instanceof Literal literal) {
      return InterpretedExpression.constant(resultType, literal.value());
    }
    List<DataType> types = inputs.stream().map(Column::type).toList();
    Supplier<CompiledProjection> kernel =
        Suppliers.memoize(() -> CompiledProjection.compile(List.of(call), inputs));
    return new InterpretedExpression(
        resultType,
        () ->
            kernel
                .get()
                .apply(Batch.ofRows(types, List.of(InterpretedExpression.values(varying))))
                .column(0)
                .value(0, call.type()));
  }
}
