package io.stowage.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.codec.CodingLevel;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FingerprintListTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 700, 3_000_000, Integer.MAX_VALUE})
  void findsExactlyTheFingerprintsThatRepeat(int range) {
    Random random = new Random(range);
    List<int[]> senders =
        List.of(
            new int[0],
            new int[] {range - 1, 0, range - 1},
            random.ints(300, 0, range).toArray(),
            random.ints(70_000, 0, range).toArray());
    Map<Integer, Integer> counts = new HashMap<>();
    senders.stream()
        .flatMapToInt(Arrays::stream)
        .forEach(value -> counts.merge(value, 1, Integer::sum));

    List<FingerprintList> repeated =
        FingerprintList.repeatedOfEach(
            senders.stream()
                .map(
                    it ->
                        FingerprintList.decode(
                            FingerprintList.of(it.clone()).encode(CodingLevel.ENTROPY)))
                .toList());

    for (int i = 0; i < senders.size(); i++) {
      int[] expected =
          Arrays.stream(senders.get(i))
              .filter(value -> counts.getOrDefault(value, 0) > 1)
              .toArray();
      assertThat(Arrays.stream(senders.get(i)).filter(repeated.get(i).membership()).toArray())
          .isEqualTo(expected)
          .hasSize(repeated.get(i).size());
    }
  }
}
