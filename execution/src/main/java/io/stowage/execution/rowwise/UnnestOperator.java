package io.stowage.execution.rowwise;

import io.stowage.columns.vector.ArrayFlattener;
import io.stowage.columns.vector.ArrayVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.LongVectorBuilder;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Unnest;
import io.stowage.model.type.ArrayCursor;
import io.stowage.model.type.ArrayType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Repeats each row for the elements of its arrays. A long array is spread over several batches. */
public final class UnnestOperator extends SingleInputOperator {
  private final Unnest plan;
  private final int[] kept;
  private final int[] sources;
  private final ElementReader[] readers;
  private Batch batch = Batch.of(0);
  private int row;

  /** How many rows the present one has become so far. */
  private long position;

  /** Serves the usual case of one array, all of whose rows are its elements. */
  private @Nullable ArrayFlattener flattener;

  /** The elements of one source, for one row at a time. */
  private interface ElementReader {
    void start(Vector source, int row);

    boolean hasNext();

    /** Appends the next element, and returns about how many bytes it has. */
    int appendNext(VectorBuilder out);
  }

  public UnnestOperator(Unnest plan, BatchOperator input) {
    super(input);
    this.plan = plan;
    this.kept = input.positionsOf(plan.kept());
    this.sources = input.positionsOf(plan.sources());
    this.readers =
        plan.sources().stream()
            .map(source -> source.type() instanceof ArrayType ? new ArrayElements() : new Indexes())
            .toArray(ElementReader[]::new);
  }

  @Override
  public List<Column> columns() {
    return plan.columns(List.of());
  }

  @Override
  public void allowReuse() {
    input.allowReuse();
  }

  @Override
  public Optional<BucketCursor> inBuckets(List<Column> keys) {
    return input
        .inBuckets(keys.stream().filter(plan.kept()::contains).toList())
        .map(BucketCursor::unbounded);
  }

  @Override
  public @Nullable Batch next() {
    while (true) {
      if (flattener == null ? row == batch.rows() : flattener.isDone()) {
        Batch next = input.next();
        if (next == null) {
          return null;
        }
        batch = next;
        startRow(0);
        if (readers.length == 1 && readers[0] instanceof ArrayElements && !plan.keepsEmpty()) {
          flattener =
              new ArrayFlattener(
                  (TextVector) batch.column(sources[0]), plan.elements().getFirst().type());
        }
      }
      Batch output = flattener == null ? unnestSome() : flattenSome(flattener);
      if (output.rows() > 0) {
        return output;
      }
    }
  }

  private Batch flattenSome(ArrayFlattener arrays) {
    Vector elements = arrays.next();
    int[] parents = arrays.rowOfElement();
    int count = elements.size();
    Batch output = batch.project(kept).select(parents, count).beside(Batch.of(count, elements));
    if (plan.ordinal().isEmpty()) {
      return output;
    }
    long[] ordinals = new long[count];
    for (int i = 0; i < count; i++) {
      position = parents[i] == row ? position + 1 : 1;
      row = parents[i];
      ordinals[i] = position;
    }
    return output.beside(Batch.of(count, LongVector.of(ordinals)));
  }

  private Batch unnestSome() {
    int[] parents = new int[Batch.TARGET_ROWS];
    VectorBuilder[] out =
        plan.defined().stream()
            .map(column -> VectorBuilder.of(column.type(), parents.length))
            .toArray(VectorBuilder[]::new);
    int count = 0;
    long bytes = 0;
    while (row < batch.rows() && count < parents.length && bytes < Batch.TARGET_BYTES) {
      boolean hasElement = false;
      for (ElementReader reader : readers) {
        hasElement |= reader.hasNext();
      }
      if (!hasElement && !(plan.keepsEmpty() && position == 0)) {
        startRow(row + 1);
        continue;
      }
      parents[count++] = row;
      position++;
      for (int i = 0; i < out.length; i++) {
        if (i < readers.length && readers[i].hasNext()) {
          bytes += readers[i].appendNext(out[i]);
        } else if (i == readers.length && hasElement) {
          ((LongVectorBuilder) out[i]).append(position);
        } else {
          out[i].appendNull();
        }
      }
    }
    return batch
        .project(kept)
        .select(parents, count)
        .beside(Batch.of(count, Stream.of(out).map(VectorBuilder::build).toList()));
  }

  private void startRow(int next) {
    row = next;
    position = 0;
    for (int i = 0; i < readers.length && row < batch.rows(); i++) {
      readers[i].start(batch.column(sources[i]), row);
    }
  }

  private static final class ArrayElements implements ElementReader {
    private ArrayCursor cursor = new ArrayCursor(new byte[0], 0, 0);

    @Override
    public void start(Vector source, int row) {
      cursor = ArrayVectors.cursor((TextVector) source, row);
    }

    @Override
    public boolean hasNext() {
      return cursor.hasNext();
    }

    @Override
    public int appendNext(VectorBuilder out) {
      var _ = cursor.next();
      ArrayVectors.append(cursor, out);
      return cursor.length();
    }
  }

  private static final class Indexes implements ElementReader {
    private long next;
    private long count;

    @Override
    public void start(Vector source, int row) {
      next = 0;
      count = source.isNull(row) ? 0 : ((LongVector) source).get(row);
    }

    @Override
    public boolean hasNext() {
      return next < count;
    }

    @Override
    public int appendNext(VectorBuilder out) {
      ((LongVectorBuilder) out).append(next++);
      return Long.BYTES;
    }
  }
}
