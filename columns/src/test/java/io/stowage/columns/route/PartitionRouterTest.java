package io.stowage.columns.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.RandomVectors;
import io.stowage.columns.vector.Vector;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PartitionRouterTest {
  @Example
  void evenHashesAreCutExactlyAtTheirBounds() {
    for (int partitions : List.of(2, 3, 7, 600, 4096, 1_000_003)) {
      List<RoutingPoint> bounds = Scheme.evenHashBounds(partitions);
      for (int i = 0; i < bounds.size(); i += 1 + partitions / 1000) {
        long bound = bounds.get(i).hash();
        long[] hashes = {Long.MIN_VALUE, bound - 1, bound, Long.MAX_VALUE};
        assertThat(
                HashPartitionRouter.evenly(
                    hashes, hashes.length, partitions, new int[hashes.length]))
            .containsExactly(0, i, i + 1, partitions - 1);
      }
    }
  }

  @Example
  void aDictionaryTiesWithBoundsOfAnyLength() {
    List<DataType> types = List.of(DataType.TEXT, DataType.BIGINT);
    List<Value> texts =
        List.of(
            Value.NULL,
            new Value.Text("a"),
            new Value.Text("long text 1"),
            new Value.Text("long text 2"),
            new Value.Text("z"));
    int[] codes = IntStream.range(0, 35).map(row -> row % 5).toArray();
    Batch keys =
        Batch.of(
            35,
            Vector.of(DataType.TEXT, texts).gather(codes, 35),
            LongVector.generate(35, row -> row % 7));
    List<List<Value>> rows = keys.toRows(types);
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      var routing =
          new Routing.Range(
              types,
              List.of(
                  new SortDirection(random.nextBoolean(), random.nextBoolean()),
                  SortDirection.ASC));
      Scheme scheme =
          Scheme.through(
              routing,
              random
                  .ints(6, 0, 35)
                  .mapToObj(row -> new RoutingPoint(rows.get(row).subList(0, random.nextInt(3)))));

      assertThat(PartitionRouter.of(scheme).partitions(keys))
          .containsExactly(
              rows.stream().map(routing::pointOf).mapToInt(scheme::partitionOf).toArray());
    }
  }

  @Property(tries = 300)
  void hashesAgreeWithTheModel(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(3);
    List<List<Value>> rows = samples.rows(types, samples.below(60));
    assertThat(RowHashes.of(samples.batch(types, rows)))
        .isEqualTo(rows.stream().mapToLong(KeyHash::of).toArray());
  }

  @Property(tries = 600)
  void routesAsTheSchemeDoes(@ForAll long seed, @ForAll boolean byHash) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(3);
    List<List<Value>> rows = samples.rows(types, 1 + samples.below(60));
    Routing routing =
        byHash ? Routing.hash(types) : new Routing.Range(types, samples.directions(types.size()));
    TreeSet<RoutingPoint> bounds = new TreeSet<>(routing::compare);
    if (byHash) {
      bounds.addAll(Scheme.evenHashBounds(1 + samples.below(40)));
    }
    for (int i = samples.below(12); i > 0; i--) {
      List<Value> keys = samples.pick(rows);
      bounds.add(routing.pointOf(byHash ? keys : keys.subList(0, samples.below(keys.size() + 1))));
    }
    Scheme scheme = Scheme.of(routing, List.copyOf(bounds));
    Batch batch = samples.batch(types, rows);

    int[] expected = rows.stream().map(routing::pointOf).mapToInt(scheme::partitionOf).toArray();
    assertThat(PartitionRouter.of(scheme).partitions(batch)).isEqualTo(expected);

    int partition = expected[0];
    List<List<Value>> inside =
        IntStream.range(0, rows.size())
            .filter(row -> expected[row] == partition)
            .mapToObj(rows::get)
            .toList();
    KeyIntervalFilter filter = new KeyIntervalFilter(routing, scheme.interval(partition));
    assertThat(filter.apply(batch, batch).toRows(types)).isEqualTo(inside);
    assertThat(filter.containsAll(batch)).isEqualTo(inside.size() == rows.size());
    assertThat(
            RowsByPartition.of(expected, scheme.partitions())
                .select(batch, partition)
                .toRows(types))
        .isEqualTo(inside);
  }
}
