package io.stowage.bench.kernels;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.model.type.DataType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;

/** Blocks of seven numeric columns and of two text columns, and LZ4 alone as the obvious rival. */
@State(Scope.Thread)
@OperationsPerInvocation(LineItemSampleBatches.ROWS)
public class CodecBenchmark {
  private static final int NUMBERS = LineItemSampleBatches.MODE.id();

  private final LineItemSampleBatches items = new LineItemSampleBatches();
  private final LineItemSampleBatches numbers =
      items.map(batch -> batch.project(IntStream.range(0, NUMBERS).toArray()));
  private final LineItemSampleBatches texts =
      items.map(batch -> batch.project(NUMBERS, NUMBERS + 1));
  private final BlockCodec numberCodec =
      new BlockCodec(LineItemSampleBatches.TYPES.subList(0, NUMBERS));
  private final BlockCodec textCodec = new BlockCodec(List.of(DataType.TEXT, DataType.TEXT));
  private final List<byte[]> numberBlocks =
      numbers.batches.stream().map(numberCodec::encode).toList();
  private final List<byte[]> textBlocks = texts.batches.stream().map(textCodec::encode).toList();
  private final ByteBuffer plain =
      ByteBuffer.allocate(NUMBERS * LineItemSampleBatches.ROWS * Long.BYTES)
          .order(ByteOrder.LITTLE_ENDIAN);

  @Benchmark
  public byte[] encodeNumbers() {
    return numberCodec.encode(numbers.next());
  }

  @Benchmark
  public byte[] encodeNumbersWithLz4Alone() {
    for (int c = 0, batch = numbers.nextIndex(); c < NUMBERS; c++) {
      long[] values =
          ((LongVector) NumericOrder.withoutCommonScale(numbers.batches.get(batch).column(c)))
              .values();
      plain.asLongBuffer().put(c * LineItemSampleBatches.ROWS, values);
    }
    return LZ4Factory.fastestInstance().fastCompressor().compress(plain.array());
  }

  @Benchmark
  public Batch decodeNumbers() {
    return numberCodec.decode(numberBlocks.get(numbers.nextIndex()));
  }

  @Benchmark
  public byte[] encodeTexts() {
    return textCodec.encode(texts.next());
  }

  @Benchmark
  public Batch decodeTexts() {
    return textCodec.decode(textBlocks.get(texts.nextIndex()));
  }
}
