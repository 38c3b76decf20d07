package io.stowage.columns.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.hash.RowHashes;
import io.stowage.model.layout.HashFunction;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Routing;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class NumericVectorTest {
  private static final DataType PLAIN = NumericType.PLAIN;

  @Test
  void itTakesTheCheapestFormThatHoldsItsRows() {
    NumericVector all = numbers("1.50", "2.25", "1.5", "9223372036854775808", "NaN");
    assertThat(all.slice(0, 2).compact().isNarrow()).isTrue();
    assertThat(all.slice(0, 3).hasOneScale()).isFalse();
    assertThat(all.slice(0, 3).compact().high()).isNull();
    assertThat(all.slice(3, 4).high()).isNotNull();
    assertThat(all.slice(0, 4).mayHaveExceptions()).isFalse();
    assertThat(all.mayHaveExceptions()).isTrue();
  }

  @Test
  void nullsDoNotCostItsOneScale() {
    Vector both = Vector.concat(List.of(Vector.allNull(PLAIN, 3), numbers("1.50", "2.25")));
    assertThat(((NumericVector) both).isNarrow()).isTrue();
  }

  @Property(tries = 300)
  void theMeasureDoesNotDependOnBatching(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<Value> values = samples.values(PLAIN, 40);
    Batch whole = Batch.of(values.size(), samples.vector(PLAIN, values));
    long oneByOne =
        values.stream().mapToLong(v -> Vector.of(PLAIN, List.of(v)).weight(PLAIN)).sum();

    assertThat(whole.column(0).weight(PLAIN)).isEqualTo(oneByOne);
    assertThat(whole.select(IntStream.range(0, 40).toArray(), 40).measure(List.of(PLAIN)))
        .isEqualTo(whole.measure(List.of(PLAIN)));
  }

  @Property(tries = 500)
  void keysAndHashesFollowTheNumbers(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<Value> values = new ArrayList<>(samples.values(PLAIN, 20));
    values.addAll(values.stream().map(Value::canonical).toList());
    values.removeIf(Value.NULL::equals);
    NumericVector numbers = (NumericVector) samples.vector(PLAIN, values);
    Batch keys = Batch.of(values.size(), numbers);
    List<DataType> scaled = List.of(DataType.decimal(38, 2));
    long[] hashes = RowHashes.of(keys);
    long[] scaledHashes = RowHashes.of(keys, scaled);

    for (int i = 0; i < values.size(); i++) {
      assertThat(scaledHashes[i]).isEqualTo(KeyHash.of(List.of(values.get(i)), scaled));
      for (int j = 0; j < values.size(); j++) {
        int order = Integer.signum(Value.compare(values.get(i), values.get(j)));
        int byKey =
            Arrays.compareUnsigned(NumericOrder.key(numbers, i), NumericOrder.key(numbers, j));
        assertThat(Integer.signum(byKey)).isEqualTo(order);
        if (order == 0) {
          assertThat(hashes[i]).isEqualTo(hashes[j]);
          assertThat(scaledHashes[i]).isEqualTo(scaledHashes[j]);
        }
      }
    }
  }

  /** Stored tables depend on these. */
  @Test
  void theWordsAreFixed() {
    NumericVector numbers = numbers("1.5", "-7.00", "18446744073709551616");
    // Three halves, minus seven and 2^64, modulo 2^61 - 1.
    assertThat(RowHashes.words(numbers)).containsExactly((1L << 60) + 1, (1L << 61) - 8, 8);
    assertThat(RowHashes.words(numbers.slice(0, 2), DataType.decimal(38, 2)))
        .containsExactly(150, -700);
  }

  @Test
  void aRoutingOfUnscaledValuesIsOneOfItsOwn() {
    List<DataType> declared = List.of(DataType.decimal(12, 2));
    Routing stored = new Routing.Hash(HashFunction.NATIVE, declared);
    assertThat(Routing.hash(declared)).isEqualTo(Routing.hash(List.of(PLAIN))).isNotEqualTo(stored);
    assertThat(stored.accepts(List.of(PLAIN))).isTrue();
  }

  private static NumericVector numbers(String... texts) {
    return (NumericVector)
        Vector.of(PLAIN, Stream.of(texts).map(NumericVector::parseException).toList());
  }
}
