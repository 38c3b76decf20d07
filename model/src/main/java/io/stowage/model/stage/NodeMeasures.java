package io.stowage.model.stage;

import io.stowage.model.type.Measure;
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
public final class NodeMeasures extends AbstractList<Measure> {
  private final int size;
  private final int[] numbers;
  private final List<Measure> measures;

  /** The nodes with these ascending numbers have these measures, and the others zero. */
  public NodeMeasures(int size, List<Integer> numbers, List<Measure> measures) {
    this.size = size;
    this.numbers = numbers.stream().mapToInt(Integer::intValue).toArray();
    this.measures = List.copyOf(measures);
  }

  public static NodeMeasures copyOf(List<Measure> all) {
    if (all instanceof NodeMeasures sparse) {
      return sparse;
    }
    List<Integer> numbers =
        IntStream.range(0, all.size())
            .filter(node -> !all.get(node).equals(Measure.ZERO))
            .boxed()
            .toList();
    return new NodeMeasures(all.size(), numbers, numbers.stream().map(all::get).toList());
  }

  /** The nodes that have returned anything, ascending. */
  public List<Integer> numbers() {
    return Arrays.stream(numbers).boxed().toList();
  }

  @Override
  public Measure get(int node) {
    int at = Arrays.binarySearch(numbers, Objects.checkIndex(node, size));
    return at < 0 ? Measure.ZERO : measures.get(at);
  }

  @Override
  public int size() {
    return size;
  }
}
