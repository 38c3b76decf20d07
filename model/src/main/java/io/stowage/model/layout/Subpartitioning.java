package io.stowage.model.layout;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.SqlPlaceholders;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * Divides every partition of a table further, so that all rows of a file have the same value of an
 * expression. The catalog records that value with the file.
 *
 * <p>For example, a table that is {@code PARTITIONED BY HASH (id) PARTITIONS 2 SUBPARTITIONED BY
 * (at::date)} has six files after three days: one for each day in each partition. A join on {@code
 * id} merges the three files of a partition, and a query for one day reads only one of them.
 *
 * @param fields the positions of the fields that the expression reads
 * @param expression in which the column with id n stands for the n-th of {@code fields}, from 1
 * @param text the expression as it was written, with {@code $n} in place of that column
 * @param needsVersion5 whether the expression {@linkplain FunctionHistory differs at version 4},
 *     and no node of that version computes it
 */
public record Subpartitioning(
    List<Integer> fields, Expr expression, String text, boolean needsVersion5) {

  public Subpartitioning {
    fields = List.copyOf(fields);
  }

  /** The column that stands for the n-th field, from 1, in a stored expression. */
  public static Column placeholder(int number, DataType type) {
    return new Column(number, "$" + number, type);
  }

  /** Whether one of the files' values may be another than the expression now has for its rows. */
  public boolean mayBeStale(Stream<Value> recorded) {
    return !needsVersion5 && FunctionHistory.mayBeFormer(expression, recorded);
  }

  /** The type of the files' values. */
  public DataType type() {
    return expression.type();
  }

  /** The expression, with each field replaced by what {@code ofField} gives for its position. */
  public Expr over(IntFunction<? extends Expr> ofField) {
    return expression.substitute(column -> ofField.apply(fields.get(column.id() - 1)));
  }

  /** The expression as SQL, given the name of the field at each position. */
  public String sql(IntFunction<String> nameOfField) {
    return SqlPlaceholders.replace(text, number -> nameOfField.apply(fields.get(number - 1)));
  }

  /** The same expression, where its fields are at other positions. */
  public Subpartitioning renumbered(IntUnaryOperator position) {
    return new Subpartitioning(
        fields.stream().map(position::applyAsInt).toList(), expression, text, needsVersion5);
  }
}
