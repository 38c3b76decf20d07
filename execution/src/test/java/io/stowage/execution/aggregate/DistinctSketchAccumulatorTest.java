package io.stowage.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.type.DataType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctSketchAccumulatorTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 700, 1023, 1024, 1400, 200_000})
  void mergedStatesOfOverlappingPartsGiveTheEstimateOfTheWhole(int count) {
    LongVector hashes = LongVector.generate(count, row -> KeyHash.combine(KeyHash.SEED, row));
    var sketches = new DistinctSketchAccumulator();
    sketches.grow(5);
    sketches.addRange(hashes, 0, count, 0);
    sketches.addRange(hashes, count / 4, count, 1);
    sketches.addRange(hashes, 0, count / 2, 2);
    Vector states = sketches.states(1, 4);
    assertThat(sketches.states(0, 4).weight(DataType.BYTES))
        .isLessThanOrEqualTo(sketches.weightBound(4));
    sketches.merge(states, new int[] {4, 4, 4});
    sketches.combine(2, 1);

    var results = (LongVector) sketches.results(0, 5);
    assertThat(results.get(0))
        .isCloseTo(count, withinPercentage(count < 1024 ? 0 : 5))
        .isEqualTo(results.get(2))
        .isEqualTo(results.get(4));
    assertThat(results.isNull(3)).isTrue();
  }
}
