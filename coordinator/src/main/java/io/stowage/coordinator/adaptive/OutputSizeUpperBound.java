package io.stowage.coordinator.adaptive;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.PhysicalForm;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * The most that a plan node can return, whatever its conditions let pass. A figure that nothing
 * limits is infinite.
 *
 * @param bytes in the measure of the byte bound
 */
record OutputSizeUpperBound(
    double rows, double bytes, Map<Column, ColumnBound> columns, List<KeyRepeats> keys) {
  static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** More than the text of a digest, a whole number or a timestamp takes, with its length. */
  private static final int SHORT_TEXT_BYTES = 64;

  /** Functions whose result has at most one digit more than all their arguments together. */
  private static final Set<ScalarFunction> ARITHMETIC =
      Set.of(
          ScalarFunction.ADD,
          ScalarFunction.SUBTRACT,
          ScalarFunction.MULTIPLY,
          ScalarFunction.NEGATE,
          ScalarFunction.CAST,
          ScalarFunction.CASE,
          ScalarFunction.COALESCE);

  /**
   * The most that one column can hold.
   *
   * @param bytes of all its values together
   * @param widest what one value takes, as far as types show that
   * @param distinct how many different values there are, counting NULL
   */
  record ColumnBound(double bytes, double widest, double distinct) {
    static final ColumnBound ANY = new ColumnBound(UNLIMITED, UNLIMITED, UNLIMITED);
  }

  /** Columns in which at most so many rows agree. */
  record KeyRepeats(List<Column> columns, double rows) {}

  /** Tightens what is known of each column by its type and by the number of rows. */
  static OutputSizeUpperBound of(
      double rows,
      List<Column> columns,
      Function<Column, ColumnBound> known,
      List<KeyRepeats> keys) {
    Map<Column, ColumnBound> bounds = new HashMap<>();
    double bytes = rows * DataSize.ROW_BYTES;
    for (Column column : columns) {
      ColumnBound loose = known.apply(column);
      double widest = isFixedWidth(column.type()) ? column.type().width() : loose.widest();
      double total = Math.min(loose.bytes(), times(rows, widest));
      bounds.put(column, new ColumnBound(total, widest, Math.min(rows, loose.distinct())));
      bytes += total;
    }
    return new OutputSizeUpperBound(
        rows,
        bytes,
        bounds,
        keys.stream().filter(key -> bounds.keySet().containsAll(key.columns())).toList());
  }

  static OutputSizeUpperBound ofRows(double rows, List<Column> columns) {
    return of(rows, columns, _ -> ColumnBound.ANY, List.of());
  }

  ColumnBound column(Column column) {
    return columns.getOrDefault(column, ColumnBound.ANY);
  }

  /** At most so many of these rows. Nothing is known of a column that they do not have. */
  OutputSizeUpperBound keeping(double most, List<Column> output) {
    return of(Math.min(rows, most), output, this::column, keys);
  }

  /** The same rows, which are known to take at most so many bytes. */
  OutputSizeUpperBound within(double most) {
    Map<Column, ColumnBound> capped = new HashMap<>(columns);
    capped.replaceAll(
        (_, was) -> new ColumnBound(Math.min(most, was.bytes()), was.widest(), was.distinct()));
    return new OutputSizeUpperBound(rows, Math.min(bytes, most), capped, keys);
  }

  OutputSizeUpperBound projected(List<Column> output, List<? extends Expr> values) {
    Map<Column, ColumnBound> bounds = new HashMap<>();
    Map<Column, Column> renamed = new HashMap<>();
    for (int i = 0; i < output.size(); i++) {
      Column target = output.get(i);
      if (values.get(i) instanceof Column source && source.type().equals(target.type())) {
        bounds.put(target, column(source));
        renamed.put(source, target);
      } else {
        bounds.put(
            target, new ColumnBound(bytesOf(values.get(i)), widest(values.get(i)), UNLIMITED));
      }
    }
    return of(
        rows,
        output,
        column -> bounds.getOrDefault(column, ColumnBound.ANY),
        keys.stream()
            .filter(key -> renamed.keySet().containsAll(key.columns()))
            .map(
                key ->
                    new KeyRepeats(
                        key.columns().stream().map(one -> renamed.getOrDefault(one, one)).toList(),
                        key.rows()))
            .toList());
  }

  /** The rows of all parts, each of which has these columns. */
  static OutputSizeUpperBound united(List<Column> output, List<OutputSizeUpperBound> parts) {
    return of(
        parts.stream().mapToDouble(OutputSizeUpperBound::rows).sum(),
        output,
        column ->
            new ColumnBound(
                parts.stream().mapToDouble(part -> part.column(column).bytes()).sum(),
                parts.stream().mapToDouble(part -> part.column(column).widest()).max().orElse(0),
                parts.stream().mapToDouble(part -> part.column(column).distinct()).sum()),
        List.of());
  }

  OutputSizeUpperBound grouped(Aggregate aggregate) {
    Map<Column, ColumnBound> results = new HashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      call.argument()
          .ifPresent(argument -> results.put(call.output(), result(call.function(), argument)));
    }
    double groups =
        aggregate.distinguishingKeys().stream()
            .mapToDouble(key -> column(key).distinct())
            .reduce(1, OutputSizeUpperBound::times);
    return of(
        aggregate.keys().isEmpty() ? 1 : Math.min(rows, groups),
        aggregate.columns(List.of()),
        column -> results.getOrDefault(column, column(column)),
        List.of(new KeyRepeats(aggregate.keys(), 1)));
  }

  /** A row is repeated for every row of the other side, unless the join's keys are unique there. */
  static OutputSizeUpperBound joined(
      Join join, OutputSizeUpperBound left, OutputSizeUpperBound right) {
    List<OutputSizeUpperBound> inputs = List.of(left, right);
    ToDoubleFunction<JoinSide> partners =
        side -> side.other().of(inputs).rowsWithOneValueOf(join.keysOn(side.other()));
    double pairs =
        Math.min(
            times(left.rows, partners.applyAsDouble(JoinSide.LEFT)),
            times(right.rows, partners.applyAsDouble(JoinSide.RIGHT)));
    if (join.kind().isFilter()) {
      return left.keeping(join.kind() == JoinKind.SEMI ? pairs : UNLIMITED, join.output());
    }
    double unmatched = 0;
    double most = UNLIMITED;
    Map<Column, ColumnBound> bounds = new HashMap<>();
    List<KeyRepeats> keys = new ArrayList<>();
    for (JoinSide side : JoinSide.values()) {
      OutputSizeUpperBound input = side.of(inputs);
      double copies = Math.max(1, partners.applyAsDouble(side));
      int nulls = join.kind().pads(side) ? 1 : 0;
      input.columns.forEach(
          (column, was) ->
              bounds.put(
                  column,
                  new ColumnBound(
                      times(was.bytes(), copies), was.widest(), was.distinct() + nulls)));
      unmatched += join.kind().keepsUnmatched(side) ? input.rows : 0;
      if (!join.kind().pads(side)) {
        most = Math.min(most, times(input.rows, copies));
        input.keys.forEach(key -> keys.add(new KeyRepeats(key.columns(), key.rows() * copies)));
      }
    }
    return of(
        Math.min(most, pairs + unmatched),
        join.output(),
        column -> bounds.getOrDefault(column, ColumnBound.ANY),
        keys);
  }

  private double rowsWithOneValueOf(List<Column> compared) {
    return keys.stream()
        .filter(key -> compared.containsAll(key.columns()))
        .mapToDouble(KeyRepeats::rows)
        .reduce(rows, Math::min);
  }

  /** A sum has more digits than its summands, and those of a plain NUMERIC may differ in scale. */
  private ColumnBound result(AggregateFunction function, Column argument) {
    if (function == AggregateFunction.SUM) {
      int scales = isFixedWidth(argument.type()) ? 1 : 2;
      return new ColumnBound(UNLIMITED, scales * widest(argument) + Long.BYTES, UNLIMITED);
    }
    return function == AggregateFunction.MIN || function == AggregateFunction.MAX
        ? new ColumnBound(bytes, widest(argument), UNLIMITED)
        : ColumnBound.ANY;
  }

  /** What the values of all rows take at most. Most texts are made of parts of their arguments. */
  private double bytesOf(Expr value) {
    if (value instanceof Column column) {
      return column(column).bytes();
    }
    if (!(value instanceof FunctionCall call) || !value.type().equals(DataType.TEXT)) {
      return times(rows, widest(value));
    }
    return switch (call.function()) {
      case UPPER,
          LOWER,
          INITCAP,
          REVERSE,
          SUBSTRING,
          LEFT,
          RIGHT,
          LTRIM,
          RTRIM,
          BTRIM,
          SPLIT_PART,
          REGEXP_SUBSTR,
          CONCAT,
          CASE,
          COALESCE,
          GREATEST,
          LEAST ->
          call.arguments().stream()
              .filter(part -> part.type().isByteString())
              .mapToDouble(this::bytesOf)
              .sum();
      case CAST -> bytesAsText(call.argument(0));
      case MD5 -> times(rows, SHORT_TEXT_BYTES);
      default -> UNLIMITED;
    };
  }

  private double bytesAsText(Expr value) {
    if (value.type().isText()) {
      return bytesOf(value);
    }
    return value.type().isInteger() || value.type().isDateOrTime()
        ? times(rows, SHORT_TEXT_BYTES)
        : UNLIMITED;
  }

  /** What a value takes at most, also as a plain NUMERIC if it is an exact number. */
  private double widest(Expr value) {
    if (isFixedWidth(value.type())) {
      return Math.max(Long.BYTES, value.type().width());
    }
    return switch (value) {
      case Column column -> column(column).widest();
      case Literal(Value.Null _, DataType _) -> 0;
      case Literal(Value.Text(String text), DataType type) -> type.width() + 3.0 * text.length();
      case Literal(Value.Exact(BigDecimal number), DataType _) ->
          Long.BYTES * Math.ceil((number.precision() + Math.abs((double) number.scale())) / 18);
      case FunctionCall call
          when isExactArithmetic(call) && call.function() == ScalarFunction.CAST ->
          widest(call.argument(0));
      case FunctionCall call when isExactArithmetic(call) ->
          Long.BYTES + call.arguments().stream().mapToDouble(this::widest).sum();
      case Expr _ -> UNLIMITED;
    };
  }

  private static boolean isExactArithmetic(FunctionCall call) {
    return call.type().equals(NumericType.PLAIN)
        && ARITHMETIC.contains(call.function())
        && call.arguments().stream()
            .map(Expr::type)
            .allMatch(
                type ->
                    type.isInteger()
                        || type instanceof NumericType
                        || type.equals(DataType.BOOLEAN));
  }

  private static boolean isFixedWidth(DataType type) {
    return type instanceof NumericType number
        ? number.isFixedWidth()
        : type.form() != PhysicalForm.BYTES;
  }

  /** No rows of an unlimited width take nothing. */
  private static double times(double a, double b) {
    return a == 0 || b == 0 ? 0 : a * b;
  }
}
