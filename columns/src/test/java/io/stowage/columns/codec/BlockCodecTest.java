package io.stowage.columns.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Samples;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BlockCodecTest {
  @Property(tries = 400)
  void decodesWhatItEncoded(@ForAll long seed, @ForAll boolean sorted) {
    Samples samples = new Samples(seed);
    List<DataType> types = samples.types(4);
    List<List<Value>> rows =
        new ArrayList<>(samples.rows(types, samples.pick(List.of(0, 1, 2, 33, 100, 600))));
    if (sorted) {
      rows.sort(Comparator.comparing(List::getFirst, Value::compare));
    }
    BlockCodec codec = new BlockCodec(types);
    byte[] block = codec.encode(samples.batch(types, rows));
    assertThat(codec.decode(block).toRows(types)).isEqualTo(rows);

    byte[] embedded = new byte[block.length + 20];
    Arrays.fill(embedded, (byte) -1);
    System.arraycopy(block, 0, embedded, 7, block.length);
    assertThat(BlockCodec.rows(embedded, 7)).isEqualTo(rows.size());
    assertThat(codec.decode(embedded, 7, BlockCodec.length(embedded, 7)).toRows(types))
        .isEqualTo(rows);
  }

  @Property(tries = 400)
  void anyDamageIsAnError(@ForAll long seed) {
    Samples samples = new Samples(seed);
    List<DataType> types = samples.types(3);
    BlockCodec codec = new BlockCodec(types);
    byte[] block = codec.encode(samples.batch(types, samples.rows(types, 50)));
    byte[] cut = Arrays.copyOf(block, samples.below(block.length));
    block[samples.below(block.length)] ^= (byte) (1 + samples.below(255));
    assertThatThrownBy(() -> codec.decode(cut)).hasMessageContaining("damaged");
    assertThatThrownBy(() -> codec.decode(block)).hasMessageContaining("damaged");
  }

  @Property(tries = 2000)
  void aForgedBlockIsRefusedOrSafeToRead(@ForAll long seed) {
    Samples samples = new Samples(seed);
    List<DataType> types = samples.types(2);
    BlockCodec codec = new BlockCodec(types);
    byte[] block = codec.encode(samples.batch(types, samples.rows(types, 40)));
    int reach = samples.below(2) == 0 ? block.length : Math.min(block.length, 24);
    block[8 + samples.below(reach - 8)] = (byte) samples.below(256);
    CRC32C crc = new CRC32C();
    crc.update(block, 4, block.length - 4);
    ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN).putInt((int) crc.getValue());
    try {
      assertThat(RowHashes.of(codec.decode(block))).hasSize(BlockCodec.rows(block, 0));
    } catch (StowageException refused) {
      assertThat(refused.state()).isEqualTo(SqlState.DATA_CORRUPTED);
    }
  }

  @Test
  void sortedKeysAndRepeatedTextTakeAFewBitsARow() {
    List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT);
    List<List<Value>> rows =
        LongStream.range(0, 4000)
            .<List<Value>>mapToObj(
                i ->
                    List.of(
                        new Value.Whole((1L << 50) + i / 3), new Value.Text("depot " + i * i % 7)))
            .toList();
    assertThat(new BlockCodec(types).encode(Batch.ofRows(types, rows))).hasSizeLessThan(1600);
  }

  @Test
  void rowsWithoutColumnsAreCounted() {
    BlockCodec codec = new BlockCodec(List.of());
    assertThat(codec.decode(codec.encode(Batch.of(123))).rows()).isEqualTo(123);
  }
}
