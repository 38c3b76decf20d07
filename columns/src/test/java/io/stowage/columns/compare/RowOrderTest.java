package io.stowage.columns.compare;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.RandomVectors;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowOrderTest {
  @Property(tries = 500)
  void comparesAcrossBatchesAsTheModelDoes(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(3);
    List<SortDirection> directions = samples.directions(types.size());
    List<List<Value>> a = samples.rows(types, 12);
    List<List<Value>> b = Stream.concat(a.stream(), samples.rows(types, 6).stream()).toList();
    Batch left = samples.batch(types, a);
    Batch right = samples.batch(types, b);
    RowComparator comparator = new RowOrder(directions).between(left, right);
    SortKeyPrefixes prefixes = new SortKeyPrefixes(directions.getFirst());
    long[] leftPrefixes = prefixes.of(left.column(0));
    long[] rightPrefixes = prefixes.of(right.column(0));

    for (int i = 0; i < a.size(); i++) {
      for (int j = 0; j < b.size(); j++) {
        int expected = Integer.signum(reference(types, directions).compare(a.get(i), b.get(j)));
        assertThat(Integer.signum(comparator.compare(i, j))).isEqualTo(expected);
        assertThat(KeyEquality.equal(left, i, right, j)).isEqualTo(expected == 0);
        if (leftPrefixes[i] != rightPrefixes[j]) {
          int byFirst = directions.getFirst().compare(a.get(i).getFirst(), b.get(j).getFirst());
          assertThat(Long.compare(leftPrefixes[i], rightPrefixes[j]))
              .isEqualTo(Integer.signum(byFirst));
        }
      }
    }
  }

  @Property(tries = 600)
  void findsRunsAndDisorder(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(3);
    List<SortDirection> directions = samples.directions(types.size());
    Comparator<List<Value>> order = reference(types, directions);
    List<List<Value>> rows = new ArrayList<>(samples.rows(types, 2 + samples.below(20)));
    rows.sort(order);
    int swapped = 1 + samples.below(rows.size() - 1);
    if (samples.below(2) == 0) {
      Collections.swap(rows, swapped - 1, swapped);
    }

    EqualKeyRuns runs = new EqualKeyRuns();
    runs.find(samples.batch(types, rows));
    assertThat(Arrays.copyOf(runs.starts(), runs.count()))
        .isEqualTo(
            IntStream.range(0, rows.size())
                .filter(i -> i == 0 || order.compare(rows.get(i - 1), rows.get(i)) != 0)
                .toArray());

    int cut = samples.below(2) == 0 ? swapped : samples.below(rows.size());
    SortOrderVerifier check = new SortOrderVerifier(directions);
    boolean accepted =
        check.accepts(samples.batch(types, rows.subList(0, cut)))
            && check.accepts(samples.batch(types, rows.subList(cut, rows.size())));
    assertThat(accepted).isEqualTo(order.compare(rows.get(swapped - 1), rows.get(swapped)) <= 0);
  }

  private static Comparator<List<Value>> reference(
      List<DataType> types, List<SortDirection> directions) {
    return Comparator.comparing(RoutingPoint::new, new Routing.Range(types, directions)::compare);
  }
}
