package io.stowage.bench.reference;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares an answer with the reference's, in memory, within the {@link FloatingPointTolerance}.
 */
public final class InMemoryRowComparison {
  private final int width;
  private final List<Integer> exactColumns;
  private final List<Integer> approximateColumns;

  private InMemoryRowComparison(JdbcResultRows expected) {
    width = expected.values().isEmpty() ? 0 : expected.values().getFirst().size();
    approximateColumns =
        IntStream.range(0, width)
            .filter(
                column ->
                    expected.values().stream()
                        .anyMatch(row -> FloatingPointTolerance.isApproximate(row.get(column))))
            .boxed()
            .toList();
    exactColumns =
        IntStream.range(0, width)
            .boxed()
            .filter(column -> !approximateColumns.contains(column))
            .toList();
  }

  /** Empty if both hold the same rows, each as often. */
  public static Optional<AnswerDifference> asMultisets(
      JdbcResultRows expected, JdbcResultRows actual) {
    return new InMemoryRowComparison(expected).pairUp(expected, actual);
  }

  /** Empty if both hold the same rows in the same order. The query must leave no ties. */
  public static Optional<AnswerDifference> inOrder(JdbcResultRows expected, JdbcResultRows actual) {
    InMemoryRowComparison comparison = new InMemoryRowComparison(expected);
    return comparison
        .pairUp(expected, actual)
        .or(() -> comparison.firstOutOfPlace(expected, actual));
  }

  private Optional<AnswerDifference> firstOutOfPlace(
      JdbcResultRows expected, JdbcResultRows actual) {
    for (int index = 0; index < expected.values().size(); index++) {
      List<@Nullable Object> wanted = expected.values().get(index);
      List<@Nullable Object> found = actual.values().get(index);
      if (!exactPart(wanted).equals(exactPart(found)) || !close(wanted, found)) {
        return Optional.of(
            new AnswerDifference(
                "the right rows in the wrong order: row %s is %s, not %s"
                    .formatted(index + 1, found, wanted)));
      }
    }
    return Optional.empty();
  }

  /**
   * Rows that agree on the exact columns are candidates for each other. Sorting puts a row's
   * partner at or near the end of its candidates, but rounding can swap neighbours, so it is
   * searched for.
   */
  private Optional<AnswerDifference> pairUp(JdbcResultRows expected, JdbcResultRows actual) {
    for (List<@Nullable Object> row : actual.values()) {
      if (width > 0 && row.size() != width) {
        return Optional.of(
            new AnswerDifference("expected %s columns, but got %s".formatted(width, row)));
      }
    }
    Map<List<@Nullable Object>, List<List<@Nullable Object>>> unpaired = new LinkedHashMap<>();
    for (List<@Nullable Object> row : sorted(actual)) {
      unpaired.computeIfAbsent(exactPart(row), _ -> new ArrayList<>()).add(row);
    }
    List<List<@Nullable Object>> missing = new ArrayList<>();
    for (List<@Nullable Object> row : sorted(expected).reversed()) {
      if (!removePartner(row, unpaired.getOrDefault(exactPart(row), List.of()))) {
        missing.add(row);
      }
    }
    return AnswerDifference.of(
        missing.reversed(), unpaired.values().stream().flatMap(List::stream).toList());
  }

  /** Works from the end, where removing is cheap. */
  private boolean removePartner(
      List<@Nullable Object> row, List<List<@Nullable Object>> candidates) {
    for (int index = candidates.size() - 1; index >= 0; index--) {
      if (close(row, candidates.get(index))) {
        candidates.remove(index);
        return true;
      }
    }
    return false;
  }

  private List<List<@Nullable Object>> sorted(JdbcResultRows rows) {
    Comparator<List<@Nullable Object>> order = (_, _) -> 0;
    for (int column : approximateColumns) {
      order =
          order.thenComparingDouble(
              row -> row.get(column) instanceof Number number ? number.doubleValue() : Double.NaN);
    }
    List<List<@Nullable Object>> sorted = new ArrayList<>(rows.values());
    sorted.sort(order);
    return sorted;
  }

  private List<@Nullable Object> exactPart(List<@Nullable Object> row) {
    List<@Nullable Object> part = new ArrayList<>(exactColumns.size());
    exactColumns.forEach(column -> part.add(FloatingPointTolerance.canonical(row.get(column))));
    return part;
  }

  private boolean close(List<@Nullable Object> expected, List<@Nullable Object> actual) {
    return approximateColumns.stream()
        .allMatch(
            column ->
                (expected.get(column) instanceof Number wanted
                        && actual.get(column) instanceof Number found)
                    ? FloatingPointTolerance.close(wanted.doubleValue(), found)
                    : Objects.equals(expected.get(column), actual.get(column)));
  }
}
