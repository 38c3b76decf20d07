package io.stowage.acceptance.fuzz.generate;

import static java.util.stream.Collectors.joining;

import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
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

  /** A table with a column of the {@code common} family, which the others have too. */
  public static RandomTable draw(Dice dice, Family common) {
    List<Field> fields =
        List.of(
            new Field("id", Family.WHOLE.anyType(dice)),
            new Field("a", Family.WHOLE.anyType(dice)),
            new Field("b", Family.WHOLE.anyType(dice)),
            new Field("c", common.anyType(dice)),
            new Field("d", dice.among(List.of(Family.values())).anyType(dice)));
    int rows = dice.between(0, dice.oneOf(0, 3, 10, 10, 40, 40, 150, 150, 150, 600, 600, 2500));
    List<List<String>> columns = new ArrayList<>(List.of(uniqueValues(dice, rows)));
    fields.stream().skip(1).forEach(field -> columns.add(values(dice, field.type(), rows)));
    boolean unique = dice.percent(70);
    List<StringBuilder> loads =
        Stream.generate(StringBuilder::new).limit(dice.oneOf(1, 1, 2, 3)).toList();
    for (int row = 0; row < rows; row++) {
      int index = row;
      String line =
          columns.stream().map(column -> column.get(index)).collect(joining(",", "", "\n"));
      dice.among(loads).append(line.repeat(!unique && dice.percent(20) ? 2 : 1));
    }
    return new RandomTable(
        fields,
        loads.stream().map(StringBuilder::toString).toList(),
        unique ? List.of(dice.percent(80) ? List.of(0) : List.of(0, 1)) : List.of());
  }

  /** One NULL is still unique, but looks like an outer join's padding. */
  private static List<String> uniqueValues(Dice dice, int rows) {
    boolean oneNull = dice.percent(40);
    return dice.shuffled(
        IntStream.range(0, rows)
            .mapToObj(n -> oneNull && n == 0 ? "" : Family.WHOLE.text(n))
            .toList());
  }

  private static List<String> values(Dice dice, DataType type, int rows) {
    int distinct = dice.oneOf(2, 5, 10, 10, 30, 30, rows + 1);
    int nulls = dice.oneOf(0, 0, 5, 5, 20, 20, 60, dice.percent(20) ? 100 : 0);
    int hot = dice.oneOf(0, 0, 0, 50, 85);
    int hotValue = dice.between(0, 6);
    List<String> values = new ArrayList<>();
    for (int row = 0; row < rows; row++) {
      String text =
          type.equals(DataType.BIGINT) && dice.percent(1)
              ? WIDE_NUMBER
              : Family.of(type).text(dice.percent(hot) ? hotValue : dice.between(0, distinct - 1));
      values.add(dice.percent(nulls) ? "" : '"' + text.replace("\"", "\"\"") + '"');
    }
    return values;
  }
}
