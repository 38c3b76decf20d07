package io.stowage.iceberg;

import static io.stowage.iceberg.IcebergColumns.overflows;
import static io.stowage.iceberg.ManifestPlanningTable.nameOf;
import static org.apache.iceberg.expressions.Expressions.alwaysFalse;
import static org.apache.iceberg.expressions.Expressions.alwaysTrue;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.NumericHash;
import io.stowage.model.plan.Scan;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * Translates a scan's filter into an expression with which Iceberg skips manifests and files. Every
 * row that passes the filter passes the expression; what cannot be translated becomes TRUE.
 *
 * <p>Nothing is skipped for its bucket, because the rows of a file that is not read cannot be
 * checked. Iceberg would turn {@code id = 7} into {@code bucket = 3}, so that is written as {@code
 * id >= 7 AND id <= 7}, which it compares with each file's bounds only.
 *
 * @param fields the Iceberg field of each of the table's columns
 * @param partitionFields those of all the table's partition specs
 */
record PruningFilterTranslator(
    Scan scan, List<Types.NestedField> fields, List<PartitionField> partitionFields) {
  /** Iceberg evaluates expressions by recursion, so longer lists are reduced to their range. */
  private static final int MOST_TERMS = 200;

  Expression translate() {
    return translate(scan.filter());
  }

  private Expression translate(Expr filter) {
    if (!(filter instanceof FunctionCall call)) {
      return filter.equals(Literal.FALSE) ? alwaysFalse() : alwaysTrue();
    }
    List<Expr> arguments = call.arguments();
    return switch (call.function()) {
      case AND ->
          arguments.stream()
              .limit(MOST_TERMS)
              .map(this::translate)
              .reduce(alwaysTrue(), Expressions::and);
      case OR ->
          arguments.size() > MOST_TERMS
              ? alwaysTrue()
              : arguments.stream().map(this::translate).reduce(alwaysFalse(), Expressions::or);
      case IS_NULL -> nullTest(Operation.IS_NULL, call.argument(0));
      case IS_NOT_NULL -> nullTest(Operation.NOT_NULL, call.argument(0));
      case LESS -> comparison(call, Operation.LT, Operation.GT);
      case LESS_OR_EQUAL -> comparison(call, Operation.LT_EQ, Operation.GT_EQ);
      case GREATER -> comparison(call, Operation.GT, Operation.LT);
      case GREATER_OR_EQUAL -> comparison(call, Operation.GT_EQ, Operation.LT_EQ);
      case EQUAL ->
          Expressions.and(
              comparison(call, Operation.GT_EQ, Operation.LT_EQ),
              comparison(call, Operation.LT_EQ, Operation.GT_EQ));
      case IN -> anyOf(call.argument(0), arguments.subList(1, arguments.size()));
      default -> alwaysTrue();
    };
  }

  private Expression nullTest(Operation test, Expr operand) {
    return fieldOf(operand)
        .filter(field -> partitionsBy(field).allMatch(it -> IcebergColumns.bucketsOf(it).isEmpty()))
        .<Expression>map(field -> Expressions.predicate(test, nameOf(field.fieldId())))
        .orElse(alwaysTrue());
  }

  private Expression comparison(FunctionCall call, Operation operation, Operation mirrored) {
    return call.argument(0) instanceof Literal
        ? compare(call.argument(1), mirrored, call.argument(0))
        : compare(call.argument(0), operation, call.argument(1));
  }

  private Expression anyOf(Expr operand, List<Expr> list) {
    List<Literal> sorted =
        list.stream()
            .map(Literal.class::cast)
            .filter(literal -> !literal.value().equals(Value.NULL))
            .sorted(Comparator.comparing(Literal::value, Value::compare))
            .toList();
    return sorted.size() > MOST_TERMS
        ? between(operand, sorted.getFirst(), sorted.getLast())
        : sorted.stream()
            .map(literal -> between(operand, literal, literal))
            .reduce(alwaysFalse(), Expressions::or);
  }

  private Expression between(Expr operand, Literal least, Literal greatest) {
    return Expressions.and(
        compare(operand, Operation.GT_EQ, least), compare(operand, Operation.LT_EQ, greatest));
  }

  private Expression compare(Expr operand, Operation operation, Expr constant) {
    Optional<Types.NestedField> field = fieldOf(operand);
    if (field.isEmpty()
        || !(constant instanceof Literal(Value value, DataType type))
        || !type.keyType().equals(operand.type().keyType())) {
      return alwaysTrue();
    }
    Type compared = type.isInteger() ? Types.LongType.get() : field.get().type();
    // Iceberg's transforms take a decimal for one of the column's scale.
    Object bound =
        compared instanceof Types.DecimalType decimal
            ? NumericHash.unscaledFor(value, operand.type())
                .map(unscaled -> new BigDecimal(unscaled, decimal.scale()))
                .filter(number -> number.precision() <= DataType.MAX_PRECISION)
                .orElse(null)
            : IcebergTypes.toIceberg(compared, value);
    return bound == null
            || partitionsBy(field.get()).anyMatch(it -> overflows(it, field.get().type(), value))
        ? alwaysTrue()
        : Expressions.predicate(operation, nameOf(field.get().fieldId()), bound);
  }

  private Stream<PartitionField> partitionsBy(Types.NestedField field) {
    return partitionFields.stream().filter(it -> it.sourceId() == field.fieldId());
  }

  /** A file's bounds leave NaN out, which is greater than all other DOUBLEs here. */
  private Optional<Types.NestedField> fieldOf(Expr operand) {
    int column = scan.columns().indexOf(operand);
    return column < 0 || operand.type().isFloatingPoint()
        ? Optional.empty()
        : Optional.of(fields.get(scan.fields().get(column)))
            .filter(field -> IcebergTypes.isExact(field.type()));
  }
}
