package io.stowage.columns.vector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BatchSplitterTest {
  private static final LongVector NUMBERS = LongVector.generate(Batch.TARGET_ROWS, row -> row);

  @Test
  void anOrdinaryBatchPassesWhole() {
    Batch batch = Batch.of(Batch.TARGET_ROWS, NUMBERS, text(100, Batch.TARGET_ROWS));
    assertThat(slices(batch)).containsExactly(batch);
  }

  @Test
  void aSelectionIsSizedByWhatItWouldExpandTo() {
    Batch one = Batch.of(2, Vector.concat(List.of(text(1, 1), text(300_000, 1))));
    int[] chosen =
        IntStream.range(0, Batch.TARGET_ROWS).map(row -> row < 4000 ? row % 2 - 1 : 1).toArray();
    Batch joined = Batch.of(chosen.length, NUMBERS).beside(one.selectOrNull(chosen, chosen.length));
    List<Batch> slices = slices(joined);
    assertThat(slices)
        .hasSize(32)
        .allMatch(slice -> ((TextVector) slice.column(1)).totalLength() <= Batch.TARGET_BYTES);
    assertThat(((LongVector) Batch.concat(slices).column(0)).values()).startsWith(NUMBERS.values());
  }

  @Test
  void manyColumnsMakeFewerRows() {
    assertThat(slices(Batch.of(Batch.TARGET_ROWS, Collections.nCopies(1024, NUMBERS))))
        .hasSize(32)
        .allMatch(slice -> slice.rows() == 128);
  }

  @Test
  void aRowMayExceedTheTargetButNotTheLimit() {
    Vector half = text(RowSizeAndCancellationGuard.MAX_ROW_BYTES / 2, 3);
    assertThat(slices(Batch.of(3, half, half))).hasSize(3);
    assertThatThrownBy(() -> slices(Batch.of(3, half, half, text(1, 3))))
        .hasMessageContainingAll("a row is too large", "16 MB");
  }

  private static Vector text(int length, int rows) {
    return Vector.constant(DataType.TEXT, new Value.Text("x".repeat(length)), rows);
  }

  private static List<Batch> slices(Batch batch) {
    List<Batch> slices = new ArrayList<>();
    BatchSplitter.of(batch).forEachRemaining(slices::add);
    return slices;
  }
}
