package io.stowage.columns.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BatchTest {
  @Property(tries = 300)
  void selectionsComposeWhetherOrNotTheyWereRead(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(4);
    List<List<Value>> rows = samples.rows(types, samples.below(20));
    Batch batch = samples.batch(types, rows);
    for (int step = 0; step < 4; step++) {
      List<List<Value>> held = samples.rows(types, samples.below(2) * samples.below(4));
      batch = batch.after(samples.batch(types, held));
      List<List<Value>> before = Stream.concat(held.stream(), rows.stream()).toList();
      int least = before.isEmpty() ? -1 : -samples.below(2);
      int[] chosen = new int[samples.below(30)];
      Arrays.setAll(chosen, _ -> least + samples.below(before.size() - least));
      if (samples.below(2) == 0) {
        Arrays.sort(chosen);
      }
      List<Value> padding = Collections.nCopies(types.size(), Value.NULL);
      rows = Arrays.stream(chosen).mapToObj(row -> row < 0 ? padding : before.get(row)).toList();
      batch =
          least < 0
              ? batch.selectOrNull(chosen, chosen.length)
              : batch.select(chosen, chosen.length);
      Arrays.fill(chosen, 99);
      int from = samples.below(2) * samples.below(rows.size() + 1);
      int to = from + samples.below(rows.size() - from + 1);
      assertThat(batch.slice(from, to).measure(types))
          .isEqualTo(Batch.ofRows(types, rows.subList(from, to)).measure(types));
      assertThat(batch.slice(from, to).toRows(types)).isEqualTo(rows.subList(from, to));
      assertThat(batch.column(samples.below(types.size())).size()).isEqualTo(rows.size());
    }
    assertThat(batch.toRows(types)).isEqualTo(rows);
    assertThat(batch.compact().toRows(types)).isEqualTo(rows);
  }

  @Property(tries = 300)
  void buildersAndConcatenationKeepEveryRow(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(4);
    BatchBuilder builder = new BatchBuilder(types, samples.below(3));
    List<List<Value>> expected = new ArrayList<>();
    List<Batch> slices = new ArrayList<>();
    for (int part = 0; part < 5; part++) {
      List<List<Value>> rows = samples.rows(types, samples.below(20));
      Batch batch = samples.batch(types, rows);
      int from = samples.below(rows.size() + 1);
      int to = rows.size();
      Batch earlier = builder.build();
      switch (samples.below(3)) {
        case 0 -> builder.appendRange(batch, from, to);
        case 1 -> builder.appendRows(batch, IntStream.range(0, to).toArray(), from, to);
        default -> IntStream.range(from, to).forEach(row -> builder.appendRow(batch, row));
      }
      assertThat(earlier.toRows(types)).isEqualTo(expected);
      expected.addAll(rows.subList(from, to));
      slices.add(batch.slice(from, to));
    }
    Batch built = builder.take();
    assertThat(built.toRows(types)).isEqualTo(expected);
    assertThat(builder.rows()).isZero();
    assertThat(Batch.concat(slices).toRows(types)).isEqualTo(expected);
    assertThat(slices.stream().map(slice -> slice.measure(types)).reduce(DataSize::plus))
        .contains(built.measure(types));
  }

  @Property(tries = 300)
  void onlyARowThatEqualsTheOneBeforeIsSaidNotToChange(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(2);
    Batch batch = samples.batch(types, samples.rows(types, 40));
    boolean[] changes = batch.mayChange(40);
    for (int row = 0; row < changes.length; row++) {
      assertThat(changes[row] || batch.row(row, types).equals(batch.row(row - 1, types))).isTrue();
    }
    assertThat(batch.select(new int[] {3, 3, 5, 5}, 4).mayChange(4))
        .containsExactly(true, false, true, false);
  }

  @Test
  void concatenationKeepsSmallDictionaries() {
    List<DataType> types = List.of(DataType.TEXT);
    List<Batch> parts = new ArrayList<>();
    List<List<Value>> expected = new ArrayList<>();
    for (String text : List.of("a", "bc")) {
      Batch entries =
          Batch.ofRows(types, List.of(List.of(new Value.Text(text)), List.of(Value.NULL)));
      parts.add(entries.select(new int[] {0, 1, 0, 0, 1}, 5));
      expected.addAll(parts.getLast().toRows(types));
    }
    Batch whole = Batch.concat(parts);
    assertThat(whole.toRows(types)).isEqualTo(expected);
    assertThat(((TextVector) whole.column(0)).entries().count()).isEqualTo(4);
  }

  @Test
  void measuredSizeCountsRowsAndValuesButNotNulls() {
    List<DataType> types = List.of(DataType.INTEGER, DataType.TEXT);
    Batch batch =
        Batch.ofRows(
            types,
            List.of(
                List.of(new Value.Whole(1), new Value.Text("né")),
                List.of(Value.NULL, Value.NULL)));
    assertThat(batch.measure(types)).isEqualTo(new DataSize(2, 2 + 4 + 4 + 3));
    assertThat(Batch.of(7).measure(List.of())).isEqualTo(new DataSize(7, 7));
  }

  @Test
  void compactingReleasesALargeSource() {
    List<Value> values = Collections.nCopies(10_000, new Value.Text("a fairly long value"));
    Batch one = Batch.of(10_000, Vector.of(DataType.TEXT, values)).select(new int[] {5}, 1);
    assertThat(one.retainedBytes()).isGreaterThan(190_000);
    assertThat(one.compact().retainedBytes()).isLessThan(300);
  }
}
