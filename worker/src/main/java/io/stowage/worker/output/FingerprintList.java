package io.stowage.worker.output;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.model.type.DataType;
import java.io.ByteArrayOutputStream;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Fingerprints in ascending order, which may repeat. They are sent as differences: 30,000 of them
 * below 32 million take under 12 bits each.
 */
public final class FingerprintList {
  private static final BlockCodec CODEC = new BlockCodec(List.of(DataType.INTEGER));
  private static final int SIEVE_BITS_PER_ENTRY = 32;

  private final int[] values;

  private FingerprintList(int[] values) {
    this.values = values;
  }

  /** Sorts the array, and keeps it. */
  public static FingerprintList of(int[] values) {
    Arrays.sort(values);
    return new FingerprintList(values);
  }

  public static FingerprintList decode(byte[] blocks) {
    int[] values = new int[0];
    for (int at = 0; at < blocks.length; at += BlockCodec.length(blocks, at)) {
      var part = (LongVector) CODEC.decode(blocks, at, BlockCodec.length(blocks, at)).column(0);
      values = Arrays.copyOf(values, values.length + part.size());
      System.arraycopy(part.ints(), 0, values, values.length - part.size(), part.size());
    }
    return new FingerprintList(values);
  }

  public byte[] encode(CodingLevel level) {
    ByteArrayOutputStream blocks = new ByteArrayOutputStream();
    for (int from = 0; from < values.length; from += BlockCodec.MAX_ROWS) {
      int first = from;
      int count = Math.min(BlockCodec.MAX_ROWS, values.length - from);
      blocks.writeBytes(
          CODEC.encode(Batch.of(count, LongVector.generate(count, i -> values[first + i])), level));
    }
    return blocks.toByteArray();
  }

  public int size() {
    return values.length;
  }

  public static FingerprintList union(List<FingerprintList> lists) {
    IntBuffer all = IntBuffer.allocate(lists.stream().mapToInt(FingerprintList::size).sum());
    lists.forEach(list -> all.put(list.values));
    return of(all.array());
  }

  /** The fingerprints that occur more than once. */
  public FingerprintList repeated() {
    IntStream.Builder repeated = IntStream.builder();
    for (int i = 1; i < values.length; i++) {
      if (values[i] == values[i - 1]) {
        repeated.add(values[i]);
      }
    }
    return new FingerprintList(repeated.build().toArray());
  }

  public FingerprintList filter(IntPredicate isKept) {
    return new FingerprintList(Arrays.stream(values).filter(isKept).toArray());
  }

  /** An exact test for this list's fingerprints, which is quickest for those that it lacks. */
  public IntPredicate membership() {
    int mask =
        Integer.highestOneBit(Math.clamp((long) SIEVE_BITS_PER_ENTRY * values.length, 1, 1 << 27))
            - 1;
    BitSet sieve = new BitSet(mask + 1);
    for (int value : values) {
      sieve.set(value & mask);
    }
    return value -> sieve.get(value & mask) && Arrays.binarySearch(values, value) >= 0;
  }
}
