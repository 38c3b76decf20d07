package io.stowage.columns.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.RandomVectors;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LikePatternTest {
  @Property(tries = 2000)
  void matchesAsTheEquivalentRegularExpression(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<String> tokens =
        Stream.generate(
                () ->
                    samples.pick(
                        List.of("%", "%", "%", "_", "a", "b", "ab", "é", "😀", "ship", "!%")))
            .limit(samples.below(6))
            .toList();
    Pattern regex =
        Pattern.compile(
            tokens.stream().map(LikePatternTest::asRegex).collect(Collectors.joining()));
    List<Value> texts = Stream.generate(() -> samples.value(DataType.TEXT, 6)).limit(40).toList();
    TextVector vector = (TextVector) samples.vector(DataType.TEXT, texts);

    assertThat(new LikePattern(String.join("", tokens), "!").matchAll(vector).values())
        .as("%s", tokens)
        .isEqualTo(
            IntStream.range(0, texts.size())
                .mapToLong(row -> regex.matcher(vector.string(row)).matches() ? 1 : 0)
                .toArray());
  }

  private static String asRegex(String token) {
    return Map.of("%", ".*", "_", ".", "!%", "%").getOrDefault(token, token);
  }
}
