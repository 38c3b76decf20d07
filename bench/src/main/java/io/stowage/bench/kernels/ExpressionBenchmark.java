package io.stowage.bench.kernels;

import static io.stowage.bench.kernels.LineItemSampleBatches.COLUMNS;
import static io.stowage.bench.kernels.LineItemSampleBatches.COMMENT;
import static io.stowage.bench.kernels.LineItemSampleBatches.DISCOUNT;
import static io.stowage.bench.kernels.LineItemSampleBatches.MODE;
import static io.stowage.bench.kernels.LineItemSampleBatches.PRICE;
import static io.stowage.bench.kernels.LineItemSampleBatches.QUANTITY;
import static io.stowage.bench.kernels.LineItemSampleBatches.ROWS;
import static io.stowage.bench.kernels.LineItemSampleBatches.SHIPPED;
import static io.stowage.bench.kernels.LineItemSampleBatches.TAX;
import static io.stowage.model.expr.ScalarFunction.ADD;
import static io.stowage.model.expr.ScalarFunction.AND;
import static io.stowage.model.expr.ScalarFunction.CASE;
import static io.stowage.model.expr.ScalarFunction.DIVIDE;
import static io.stowage.model.expr.ScalarFunction.EXTRACT;
import static io.stowage.model.expr.ScalarFunction.GREATER_OR_EQUAL;
import static io.stowage.model.expr.ScalarFunction.IN;
import static io.stowage.model.expr.ScalarFunction.LESS;
import static io.stowage.model.expr.ScalarFunction.LESS_OR_EQUAL;
import static io.stowage.model.expr.ScalarFunction.LIKE;
import static io.stowage.model.expr.ScalarFunction.MULTIPLY;
import static io.stowage.model.expr.ScalarFunction.SUBSTRING;
import static io.stowage.model.expr.ScalarFunction.SUBTRACT;

import io.stowage.columns.expression.CompiledFilter;
import io.stowage.columns.expression.CompiledProjection;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;

/** Filters and projections, each also on the vector form that it is meant to avoid. */
@State(Scope.Thread)
@OperationsPerInvocation(LineItemSampleBatches.ROWS)
public class ExpressionBenchmark {
  private static final Expr IN_1994_AT_A_DISCOUNT =
      FunctionCall.predicate(
          AND,
          FunctionCall.predicate(GREATER_OR_EQUAL, SHIPPED, date("1994-01-01")),
          FunctionCall.predicate(LESS, SHIPPED, date("1995-01-01")),
          FunctionCall.predicate(GREATER_OR_EQUAL, DISCOUNT, decimal("0.05")),
          FunctionCall.predicate(LESS_OR_EQUAL, DISCOUNT, decimal("0.07")),
          FunctionCall.predicate(LESS, QUANTITY, decimal("24")));
  private static final Expr CHARGE =
      FunctionCall.of(
          MULTIPLY,
          NumericType.PLAIN,
          FunctionCall.of(
              MULTIPLY,
              NumericType.PLAIN,
              PRICE,
              FunctionCall.of(SUBTRACT, NumericType.PLAIN, decimal("1"), DISCOUNT)),
          FunctionCall.of(ADD, NumericType.PLAIN, decimal("1"), TAX));

  private final LineItemSampleBatches items = new LineItemSampleBatches();
  private final LineItemSampleBatches flatModes =
      items.map(batch -> Batch.concat(List.of(batch, batch.slice(0, 0))));
  private final LineItemSampleBatches hugePrices = items.map(ExpressionBenchmark::withHugePrices);
  private final int[] rows = new int[ROWS];

  private final CompiledFilter fiveConjuncts = filter(IN_1994_AT_A_DISCOUNT);
  private final CompiledFilter half = filter(FunctionCall.predicate(LESS, QUANTITY, decimal("26")));
  private final CompiledFilter modeIn =
      filter(FunctionCall.predicate(IN, MODE, Literal.text("MAIL"), Literal.text("SHIP")));
  private final CompiledFilter like =
      filter(
          FunctionCall.predicate(
              LIKE, COMMENT, Literal.text("%special%requests%"), Literal.text("")));
  private final CompiledProjection charge = project(CHARGE);
  private final CompiledProjection unitPrice =
      project(FunctionCall.of(DIVIDE, NumericType.PLAIN, PRICE, QUANTITY));
  private final CompiledProjection year =
      project(FunctionCall.of(EXTRACT, DataType.BIGINT, Literal.text("year"), SHIPPED));
  private final CompiledProjection substring =
      project(
          FunctionCall.of(SUBSTRING, DataType.TEXT, COMMENT, Literal.bigint(2), Literal.bigint(4)));
  private final CompiledProjection choice =
      project(
          FunctionCall.of(
              CASE, PRICE.type(), FunctionCall.predicate(LESS, TAX, DISCOUNT), PRICE, QUANTITY));

  @Benchmark
  public int filterFiveConjuncts() {
    return fiveConjuncts.select(items.next(), rows);
  }

  @Benchmark
  public Vector filterHalfAndReadOneColumn() {
    return half.apply(items.next()).column(PRICE.id());
  }

  @Benchmark
  public Batch filterHalfAndCopyAllColumns() {
    return half.apply(items.next()).compact();
  }

  @Benchmark
  public int inListOnDictionary() {
    return modeIn.select(items.next(), rows);
  }

  @Benchmark
  public int inListOnFlatText() {
    return modeIn.select(flatModes.next(), rows);
  }

  @Benchmark
  public int likeTwoInfixes() {
    return like.select(items.next(), rows);
  }

  @Benchmark
  public Batch chargeIn64Bits() {
    return charge.apply(items.next());
  }

  @Benchmark
  public Batch chargeIn128Bits() {
    return charge.apply(hugePrices.next());
  }

  @Benchmark
  public BigDecimal[] chargeInBigDecimal() {
    Batch batch = items.next();
    BigDecimal[] charges = new BigDecimal[ROWS];
    for (int row = 0; row < ROWS; row++) {
      charges[row] =
          money(batch, PRICE, row)
              .multiply(BigDecimal.ONE.subtract(money(batch, DISCOUNT, row)))
              .multiply(BigDecimal.ONE.add(money(batch, TAX, row)));
    }
    return charges;
  }

  @Benchmark
  public Batch divideDecimals() {
    return unitPrice.apply(items.next());
  }

  @Benchmark
  public Batch extractYear() {
    return year.apply(items.next());
  }

  @Benchmark
  public Batch substring() {
    return substring.apply(items.next());
  }

  @Benchmark
  public Batch caseOfColumns() {
    return choice.apply(items.next());
  }

  /** Prices of up to 18 digits, whose products leave 64 bits. */
  private static Batch withHugePrices(Batch batch) {
    List<Vector> columns = new ArrayList<>(batch.columns());
    long[] prices = ((NumericVector) columns.get(PRICE.id())).low();
    columns.set(PRICE.id(), NumericVector.of(LongVector.generate(ROWS, i -> prices[i] << 36), 2));
    return Batch.of(ROWS, columns);
  }

  private static BigDecimal money(Batch batch, Column column, int row) {
    return ((NumericVector) batch.column(column.id())).decimal(row);
  }

  private static CompiledFilter filter(Expr predicate) {
    return CompiledFilter.compile(predicate, COLUMNS);
  }

  private static CompiledProjection project(Expr expression) {
    return CompiledProjection.compile(List.of(expression), COLUMNS);
  }

  private static Literal date(String text) {
    return new Literal(ValueTextFormat.parse(DataType.DATE, text), DataType.DATE);
  }

  private static Literal decimal(String text) {
    BigDecimal value = new BigDecimal(text);
    return new Literal(new Value.Exact(value), NumericType.PLAIN);
  }
}
