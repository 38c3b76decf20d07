package io.stowage.execution.hash;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.RandomVectors;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class KeyTablesTest {
  @Property(tries = 400)
  void groupsAreNumberedByFirstAppearanceWhileRangesChange(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(4);
    GroupIdHashTable table = new GroupIdHashTable(types);
    Map<List<Value>, Integer> expected = new LinkedHashMap<>();
    List<List<Value>> first = samples.rows(types, 1 + samples.below(200));
    for (int batch = 0; batch < 8; batch++) {
      List<List<Value>> rows = batch % 3 == 0 ? first : samples.rows(types, 1 + samples.below(200));
      int[] ids = table.insert(samples.batch(types, rows));
      assertThat(Arrays.copyOf(ids, rows.size())).isEqualTo(number(rows, expected));
    }
    assertThat(
            table.keys(0, table.size(), VectorArena.HEAP).toRows(types).stream()
                .map(TestOperatorStreams::key))
        .isEqualTo(List.copyOf(expected.keySet()));
  }

  @Property(tries = 600)
  void anIndexFindsItsKeysAndNoOthers(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(3);
    List<List<Value>> rows = samples.rows(types, 1 + samples.below(700));
    Map<List<Value>, Integer> expected = new HashMap<>();
    int[] ids = new int[rows.size()];
    JoinKeyIndex.Lookup lookup = JoinKeyIndex.of(types, samples.batch(types, rows), ids).lookup();
    assertThat(ids).isEqualTo(number(rows, expected));
    for (List<List<Value>> probe : List.of(samples.rows(types, 300), rows)) {
      int[] found = new int[probe.size()];
      lookup.find(samples.batch(types, probe), found);
      assertThat(found)
          .isEqualTo(
              probe.stream()
                  .mapToInt(
                      row ->
                          expected.getOrDefault(TestOperatorStreams.key(row), JoinKeyIndex.ABSENT))
                  .toArray());
    }
  }

  @Property(tries = 1000)
  void keysAreEqualWhateverTheBasesAndStepsOfTheirCodes(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT);
    GroupIdHashTable table = new GroupIdHashTable(types);
    Map<List<Value>, Integer> expected = new HashMap<>();
    Batch built = Batch.of(4, coded(samples), coded(samples));
    int[] builtIds = new int[4];
    JoinKeyIndex.Lookup lookup =
        JoinKeyIndex.of(types.subList(0, 1), built.project(0), builtIds).lookup();
    List<Value> builtKeys = built.toRows(types).stream().map(List::getFirst).toList();
    for (int batch = 0; batch < 6; batch++) {
      Batch keys = Batch.of(4, coded(samples), coded(samples));
      List<List<Value>> rows = keys.toRows(types);
      assertThat(Arrays.copyOf(table.insert(keys), 4)).isEqualTo(number(rows, expected));
      int[] found = new int[4];
      lookup.find(keys.project(0), found);
      for (int row = 0; row < found.length; row++) {
        int match = builtKeys.indexOf(rows.get(row).getFirst());
        assertThat(found[row]).isEqualTo(match < 0 ? JoinKeyIndex.ABSENT : builtIds[match]);
      }
    }
  }

  private static LongVector coded(RandomVectors samples) {
    int[] codes = IntStream.generate(() -> samples.below(4)).limit(4).toArray();
    long step = samples.pick(List.of(1L, 6L, 10L, 1L << 53, 1L << 62));
    long top = Long.MAX_VALUE - 3 * step;
    long base = Math.min(top, samples.pick(List.of(0L, -30L, -step, Long.MIN_VALUE, top)));
    boolean[] nulls = {samples.below(4) == 0, false, false, false};
    return LongVector.coded(codes, base, step, 3, nulls, 4, VectorArena.HEAP);
  }

  @Test
  void keysMayRunOffInEitherDirectionAtAnyDensity() {
    for (long step : new long[] {1, -1, 7, -1000, Long.MAX_VALUE / 100_000}) {
      GroupIdHashTable table = new GroupIdHashTable(List.of(DataType.BIGINT));
      for (int from = 0; from < 200_000; from += 1000) {
        long[] keys = LongStream.range(from, from + 1000).map(i -> i * step).toArray();
        assertThat(table.insert(Batch.of(1000, LongVector.of(keys)))[999]).isEqualTo(from + 999);
      }
      assertThat(table.insert(Batch.of(1, LongVector.of(5 * step)))[0]).isEqualTo(5);
    }
  }

  private static int[] number(List<List<Value>> rows, Map<List<Value>, Integer> ids) {
    return rows.stream()
        .mapToInt(row -> ids.computeIfAbsent(TestOperatorStreams.key(row), _ -> ids.size()))
        .toArray();
  }
}
