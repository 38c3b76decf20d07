package io.stowage.model.stage;

import io.stowage.model.type.DataSize;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The output size of each node of a stage, as a sparse list that stores only non-zero sizes. In a
 * UNION ALL of a thousand queries each task runs only one branch, so dense lists would take
 * quadratic space.
 */
public final class OperatorOutputSizes extends AbstractList<DataSize> {
  private final int size;
  private final int[] numbers;
  private final List<DataSize> measures;

  /** The nodes with these ascending numbers have these measures, and the others zero. */
  public OperatorOutputSizes(int size, List<Integer> numbers, List<DataSize> measures) {
    this.size = size;
    this.numbers = numbers.stream().mapToInt(Integer::intValue).toArray();
    this.measures = List.copyOf(measures);
  }

  public static OperatorOutputSizes copyOf(List<DataSize> all) {
    if (all instanceof OperatorOutputSizes sparse) {
      return sparse;
    }
    List<Integer> numbers =
        IntStream.range(0, all.size())
            .filter(node -> !all.get(node).equals(DataSize.ZERO))
            .boxed()
            .toList();
    return new OperatorOutputSizes(all.size(), numbers, numbers.stream().map(all::get).toList());
  }

  /** The nodes that have returned anything, ascending. */
  public List<Integer> numbers() {
    return Arrays.stream(numbers).boxed().toList();
  }

  @Override
  public DataSize get(int node) {
    int at = Arrays.binarySearch(numbers, Objects.checkIndex(node, size));
    return at < 0 ? DataSize.ZERO : measures.get(at);
  }

  @Override
  public int size() {
    return size;
  }
}
