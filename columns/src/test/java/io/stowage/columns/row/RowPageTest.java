package io.stowage.columns.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.RandomVectors;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RowPageTest {
  @Property(tries = 400)
  void eachBucketHasItsRowsInOrderWhateverThePages(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    Random random = new Random(seed);
    List<DataType> types = samples.types(5);
    int bits = samples.below(4);
    List<RowPage> pages = new ArrayList<>();
    RowPacker packer =
        new RowPacker(types, bits, samples.pick(List.of(1, 9000, 1 << 20)), pages::add);
    List<List<List<Value>>> expected =
        Stream.<List<List<Value>>>generate(ArrayList::new).limit(1L << bits).toList();
    for (int batch = samples.below(5); batch >= 0; batch--) {
      List<List<Value>> rows = samples.rows(types, samples.pick(List.of(0, 1, 2, 33, 500)));
      int[] buckets = random.ints(rows.size(), 0, 1 << bits).toArray();
      for (int row = 0; row < buckets.length; row++) {
        expected.get(buckets[row]).add(rows.get(row));
      }
      packer.add(samples.batch(types, rows), buckets);
    }
    packer.flush();

    RowUnpacker unpacker = new RowUnpacker(types);
    VectorArena arena = VectorArena.reusing();
    for (int bucket = 0; bucket < expected.size(); bucket++) {
      DataSize measured = DataSize.ZERO;
      for (RowPage whole : pages) {
        RowPage page =
            random.nextBoolean()
                ? whole
                : sent(whole.buckets(bucket - random.nextInt(bucket + 1), bucket + 1));
        unpacker.add(page, page.start(bucket), page.start(bucket + 1));
        measured = measured.plus(page.buckets(bucket, bucket + 1).measure());
      }
      arena.recycle();
      Batch batch = unpacker.take(arena);
      assertThat(batch.toRows(types)).isEqualTo(expected.get(bucket));
      assertThat(measured).isEqualTo(Batch.ofRows(types, expected.get(bucket)).measure(types));
    }
  }

  @Property(tries = 2000)
  void codesOfAnyBasesAndStepsKeepTheirValues(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = List.of(DataType.BIGINT);
    RowUnpacker unpacker = new RowUnpacker(types);
    RowPacker packer =
        new RowPacker(types, 0, samples.below(100), page -> unpacker.add(page, 0, page.rows()));
    List<List<Value>> expected = new ArrayList<>();
    for (int part = 0; part < 4; part++) {
      int[] codes = IntStream.generate(() -> samples.below(4)).limit(samples.below(4)).toArray();
      long step = samples.pick(List.of(1L, 6L, 10L, 60_000_000L, 1L << 61));
      long base = samples.pick(List.of(0L, -30L, 7L, Long.MIN_VALUE, Long.MAX_VALUE - 3 * step));
      boolean[] nulls = {samples.below(4) == 0, false, samples.below(4) == 0};
      Batch batch =
          Batch.of(
              codes.length,
              LongVector.coded(codes, base, step, 3, nulls, codes.length, VectorArena.HEAP));
      expected.addAll(batch.toRows(types));
      packer.add(batch);
    }
    packer.flush();
    assertThat(unpacker.take(VectorArena.HEAP).toRows(types)).isEqualTo(expected);
  }

  @Property(tries = 30)
  void pagesOfRisingOrFallingValuesSoonShareALayout(@ForAll long seed) {
    Random random = new Random(seed);
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT);
    List<RowPage> pages = new ArrayList<>();
    RowPacker packer = new RowPacker(types, 0, 1, page -> pages.add(sent(page)));
    long slope = random.nextInt(-9, 10);
    List<List<Value>> expected = new ArrayList<>();
    for (int page = 0; page < 100; page++) {
      long first = 256L * page;
      List<Value> texts = List.of(new Value.Text("a"), new Value.Text("b" + random.nextInt(2)));
      Batch batch =
          Batch.of(
              256,
              LongVector.generate(256, row -> 5000 + slope * (first + row)),
              LongVector.generate(256, _ -> random.nextLong(1000)),
              Vector.of(DataType.TEXT, texts).gather(random.ints(256, 0, 2).toArray(), 256));
      packer.add(batch);
      expected.addAll(batch.slice(3, 40).toRows(types));
    }
    RowUnpacker unpacker = new RowUnpacker(types);
    pages.forEach(page -> unpacker.add(page, 3, 40));
    assertThat(unpacker.take(VectorArena.HEAP).toRows(types)).isEqualTo(expected);
    assertThat(pages.stream().map(page -> List.of(page.range().columns())).distinct())
        .hasSizeLessThan(20);
  }

  @Property(tries = 60)
  void laterBatchesThatDoNotFitTheLayoutKeepTheirValues(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<DataType> types = samples.types(3);
    RowUnpacker unpacker = new RowUnpacker(types);
    RowPacker packer =
        new RowPacker(
            types,
            6,
            samples.pick(List.of(1 << 19, 1 << 24)),
            page -> unpacker.add(page, 0, page.rows()));
    List<List<Value>> expected = new ArrayList<>();
    for (int number = 0; number < 8; number++) {
      int[] repeated = new Random(seed).ints(samples.pick(List.of(7, 5000)), 0, 2).toArray();
      Batch batch = samples.batch(types, samples.rows(types, 2)).select(repeated, repeated.length);
      for (int times = samples.below(3); times >= 0; times--) {
        expected.addAll(batch.toRows(types));
        packer.add(batch);
      }
    }
    packer.flush();
    assertThat(unpacker.take(VectorArena.HEAP).toRows(types)).isEqualTo(expected);
  }

  @Test
  void narrowColumnsShareOneWord() {
    int rows = 4096;
    int[] codes = IntStream.range(0, rows).map(row -> row * 100).toArray();
    Vector minutes =
        LongVector.coded(codes, 1L << 50, 60_000_000, 1 << 30, null, rows, VectorArena.HEAP);
    Vector status =
        Vector.of(DataType.TEXT, List.of(new Value.Text("exception"), new Value.Text("delivered")))
            .gather(IntStream.range(0, rows).map(row -> row % 2).toArray(), rows);
    RowPage page =
        pack(
            List.of(DataType.TIMESTAMP, DataType.BIGINT, DataType.TEXT),
            Batch.of(rows, minutes, LongVector.generate(rows, row -> -1000L * row), status));
    assertThat(page.range().width()).isOne();
    assertThat(PackedRowCodec.encode(page).bytes()).isLessThan(5 * rows);
  }

  @Test
  void aViewOutlastsItsPageButNotItsOwnClose() {
    List<DataType> types = List.of(DataType.BIGINT);
    RowPage page = pack(types, Batch.of(2000, LongVector.generate(2000, row -> row)));
    RowPage view = page.slice(1500, 1501);
    page.close();
    page.close();
    assertThat(new RowUnpacker(types).unpack(view, 0, 1).row(0, types))
        .containsExactly(new Value.Whole(1500));
    view.close();
    assertThatThrownBy(view::measure).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> page.slice(0, 1)).isInstanceOf(IllegalStateException.class);
  }

  private static RowPage pack(List<DataType> types, Batch batch) {
    List<RowPage> pages = new ArrayList<>();
    new RowPacker(types, 0, 1, pages::add).add(batch);
    return pages.getFirst();
  }

  private static RowPage sent(RowPage page) {
    PackedRowCodec.Encoded encoded = PackedRowCodec.encode(page);
    ByteBuffer bytes = ByteBuffer.allocate(encoded.bytes());
    encoded.writeTo(bytes);
    RowPage received = PackedRowCodec.read(page.types(), bytes.flip());
    assertThat(bytes.position()).isEqualTo(bytes.capacity());
    return received;
  }
}
