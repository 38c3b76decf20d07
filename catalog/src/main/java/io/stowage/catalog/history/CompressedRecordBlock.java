package io.stowage.catalog.history;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.catalog.codec.ImageProto;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A block of records that are compressed together. It is immutable, and is copied into a snapshot
 * as it is.
 */
final class CompressedRecordBlock {
  private final long[] ranks;

  /** All the tags of the first record, then those of the second, and so on. */
  private final int[] tags;

  private final byte[] compressed;
  private final long minRank;
  private final long maxRank;

  private CompressedRecordBlock(long[] ranks, int[] tags, byte[] compressed) {
    this.ranks = ranks;
    this.tags = tags;
    this.compressed = compressed;
    minRank = Longs.min(ranks);
    maxRank = Longs.max(ranks);
  }

  static <T> CompressedRecordBlock of(List<T> records, RecordLogSchema<T> schema) {
    return new CompressedRecordBlock(
        records.stream().mapToLong(schema.rank()).toArray(),
        records.stream()
            .flatMapToInt(each -> schema.tags().stream().mapToInt(tag -> tag.applyAsInt(each)))
            .toArray(),
        Zstd.compress(schema.codec().encodeAll(records)));
  }

  static CompressedRecordBlock fromMessage(ImageProto.CompressedRecordBlock message) {
    return new CompressedRecordBlock(
        Longs.toArray(message.getRanksList()),
        Ints.toArray(message.getTagsList()),
        message.getRecords().toByteArray());
  }

  ImageProto.CompressedRecordBlock.Builder toMessage() {
    return ImageProto.CompressedRecordBlock.newBuilder()
        .addAllRanks(Longs.asList(ranks))
        .addAllTags(Ints.asList(tags))
        .setRecords(UnsafeByteOperations.unsafeWrap(compressed));
  }

  int size() {
    return ranks.length;
  }

  long bytes() {
    return compressed.length
        + (long) Long.BYTES * ranks.length
        + (long) Integer.BYTES * tags.length;
  }

  long minRank() {
    return minRank;
  }

  long maxRank() {
    return maxRank;
  }

  long rank(int position) {
    return ranks[position];
  }

  /** A column that was added after the block was written reads as 0. */
  int tag(int position, int column) {
    int columns = tags.length / ranks.length;
    return column < columns ? tags[position * columns + column] : 0;
  }

  /** Decodes the records at the wanted positions, in the order in which they were appended. */
  <T> List<T> read(RecordLogSchema<T> schema, IntPredicate wanted) {
    CodedInputStream in = CodedInputStream.newInstance(Zstd.decompress(compressed));
    List<T> records = new ArrayList<>();
    try {
      for (int position = 0; position < ranks.length; position++) {
        if (wanted.test(position)) {
          records.add(schema.codec().decode(in.readByteArray()));
        } else {
          in.skipRawBytes(in.readRawVarint32());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return records;
  }
}
