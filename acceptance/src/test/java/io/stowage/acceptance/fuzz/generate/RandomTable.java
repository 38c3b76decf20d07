package io.stowage.acceptance.fuzz.generate;

import static java.util.stream.Collectors.joining;

import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table before it is loaded.
 *
 * @param loads its rows as CSV, in the portions that become the runs of each partition
 * @param uniqueKeys what may be declared unique
 */
public record RandomTable(List<Field> fields, List<String> loads, List<List<Integer>> uniqueKeys) {
  /** Equal to a small number in its low 32 bits. */
  private static final String WIDE_NUMBER = Long.toString((1L << 32) + 1);

  /** 2^70, which needs 128 bits and is also exactly a DOUBLE. */
  private static final String HUGE_NUMBER = "1180591620717411303424.0";

  /** A table with a column of the {@code common} family, which the others have too. */
  public static RandomTable draw(SeededRandom random, TypeFamily common) {
    List<Field> fields =
        List.of(
            new Field("id", TypeFamily.WHOLE.anyType(random)),
            new Field("a", TypeFamily.WHOLE.anyType(random)),
            new Field("b", TypeFamily.WHOLE.anyType(random)),
            new Field("c", common.anyType(random)),
            new Field("d", random.among(List.of(TypeFamily.values())).anyType(random)));
    int rows = random.between(0, random.oneOf(0, 3, 10, 10, 40, 40, 150, 150, 150, 600, 600, 2500));
    List<List<String>> columns = new ArrayList<>(List.of(uniqueValues(random, rows)));
    fields.stream().skip(1).forEach(field -> columns.add(values(random, field.type(), rows)));
    boolean unique = random.percent(70);
    List<StringBuilder> loads =
        Stream.generate(StringBuilder::new).limit(random.oneOf(1, 1, 2, 3)).toList();
    for (int row = 0; row < rows; row++) {
      int index = row;
      String line =
          columns.stream().map(column -> column.get(index)).collect(joining(",", "", "\n"));
      random.among(loads).append(line.repeat(!unique && random.percent(20) ? 2 : 1));
    }
    return new RandomTable(
        fields,
        loads.stream().map(StringBuilder::toString).toList(),
        unique ? List.of(random.percent(80) ? List.of(0) : List.of(0, 1)) : List.of());
  }

  /** One NULL is still unique, but looks like an outer join's padding. */
  private static List<String> uniqueValues(SeededRandom random, int rows) {
    boolean oneNull = random.percent(40);
    return random.shuffled(
        IntStream.range(0, rows)
            .mapToObj(n -> oneNull && n == 0 ? "" : TypeFamily.WHOLE.text(n))
            .toList());
  }

  private static List<String> values(SeededRandom random, DataType type, int rows) {
    int distinct = random.oneOf(2, 5, 10, 10, 30, 30, rows + 1);
    int nulls = random.oneOf(0, 0, 5, 5, 20, 20, 60, random.percent(20) ? 100 : 0);
    int hot = random.oneOf(0, 0, 0, 50, 85);
    int hotValue = random.between(0, 6);
    int mostZeros = type.equals(NumericType.PLAIN) ? random.oneOf(0, 2, 2, 25, 45, 150) : 0;
    boolean isWide = type.equals(NumericType.PLAIN) || type.precision() == 30;
    List<String> values = new ArrayList<>();
    for (int row = 0; row < rows; row++) {
      String text =
          type.equals(DataType.BIGINT) && random.percent(1)
              ? WIDE_NUMBER
              : TypeFamily.of(type)
                  .text(random.percent(hot) ? hotValue : random.between(0, distinct - 1));
      if (isWide && random.percent(1)) {
        text = HUGE_NUMBER;
      }
      if (mostZeros > 0 && random.percent(50)) {
        text += "0".repeat(random.between(1, mostZeros));
      }
      values.add(random.percent(nulls) ? "" : '"' + text.replace("\"", "\"\"") + '"');
    }
    return values;
  }
}
