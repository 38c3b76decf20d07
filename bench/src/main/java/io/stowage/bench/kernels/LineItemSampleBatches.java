package io.stowage.bench.kernels;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.trino.tpch.Distributions;
import io.trino.tpch.LineItem;
import io.trino.tpch.LineItemGenerator;
import io.trino.tpch.TextPool;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * TPC-H's line items, in enough batches that the processor's branch predictor cannot memorize them.
 */
final class LineItemSampleBatches {
  static final int ROWS = Batch.TARGET_ROWS;

  private static final DataType MONEY = DataType.decimal(15, 2);

  static final Column ORDER = new Column(0, "order", DataType.BIGINT);
  static final Column PART = new Column(1, "part", DataType.BIGINT);
  static final Column QUANTITY = new Column(2, "quantity", MONEY);
  static final Column PRICE = new Column(3, "price", MONEY);
  static final Column DISCOUNT = new Column(4, "discount", MONEY);
  static final Column TAX = new Column(5, "tax", MONEY);
  static final Column SHIPPED = new Column(6, "shipped", DataType.DATE);
  static final Column MODE = new Column(7, "mode", DataType.TEXT);
  static final Column COMMENT = new Column(8, "comment", DataType.TEXT);

  static final List<Column> COLUMNS =
      List.of(ORDER, PART, QUANTITY, PRICE, DISCOUNT, TAX, SHIPPED, MODE, COMMENT);
  static final List<DataType> TYPES = COLUMNS.stream().map(Column::type).toList();

  static final int BATCHES = 16;
  private static final List<String> MODES =
      List.of("AIR", "FOB", "MAIL", "RAIL", "REG AIR", "SHIP", "TRUCK");

  final List<Batch> batches;
  private int turn;

  /** The mode is a dictionary that all batches share, as when they are read from one file. */
  LineItemSampleBatches() {
    this(generate());
  }

  private LineItemSampleBatches(List<Batch> batches) {
    this.batches = batches;
  }

  LineItemSampleBatches map(UnaryOperator<Batch> change) {
    return new LineItemSampleBatches(batches.stream().map(change).toList());
  }

  Batch next() {
    return batches.get(nextIndex());
  }

  int nextIndex() {
    turn = (turn + 1) % BATCHES;
    return turn;
  }

  private static List<Batch> generate() {
    Distributions distributions = Distributions.getDefaultDistributions();
    TextPool words = new TextPool(1 << 22, distributions);
    Iterator<LineItem> items =
        new LineItemGenerator(1, 1, 1, distributions, () -> words).iterator();
    Vector modes = Vector.of(DataType.TEXT, MODES.stream().<Value>map(Value.Text::new).toList());
    return Stream.generate(() -> Stream.generate(items::next).limit(ROWS).toList())
        .limit(BATCHES)
        .map(rows -> batch(rows, modes))
        .toList();
  }

  private static Batch batch(List<LineItem> rows, Vector modes) {
    TextVectorBuilder comments = new TextVectorBuilder(ROWS);
    rows.forEach(row -> comments.append(row.comment()));
    return Batch.of(
        ROWS,
        LongVector.generate(ROWS, i -> rows.get(i).orderKey()),
        LongVector.generate(ROWS, i -> rows.get(i).partKey()),
        NumericVector.of(LongVector.generate(ROWS, i -> 100 * rows.get(i).quantity()), 2),
        NumericVector.of(LongVector.generate(ROWS, i -> rows.get(i).extendedPriceInCents()), 2),
        NumericVector.of(LongVector.generate(ROWS, i -> rows.get(i).discountPercent()), 2),
        NumericVector.of(LongVector.generate(ROWS, i -> rows.get(i).taxPercent()), 2),
        LongVector.generate(ROWS, i -> rows.get(i).shipDate()),
        modes.gather(rows.stream().mapToInt(row -> MODES.indexOf(row.shipMode())).toArray(), ROWS),
        comments.build());
  }
}
