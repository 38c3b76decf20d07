package io.stowage.storage.read;

import io.stowage.model.table.FileId;
import io.stowage.model.type.Value;
import io.stowage.storage.encoding.ByteSource;
import io.stowage.storage.encoding.LittleEndianBytes;
import io.stowage.storage.format.DataFileIndex;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.RowGroupDescriptor;
import io.stowage.storage.store.LocalFileReader;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** A least-recently-used cache of file indexes, limited by their size in memory. */
final class FileIndexCache {
  /** Guesses the length of a file's tail, so that one read mostly finds all of it. */
  private static final int TAIL_BYTES = 1 << 13;

  /** The approximate heap size of one field's statistics in one row group. */
  private static final int BOUNDS_BYTES = 128;

  private static final int STRING_BYTES = 40;

  private final long capacity;
  private final SequencedMap<Key, DataFileIndex> indexes = new LinkedHashMap<>(16, 0.75f, true);
  private long weight;

  private record Key(FileId id, int checksum) {}

  FileIndexCache(long capacity) {
    this.capacity = capacity;
  }

  DataFileIndex indexOf(LocalFileReader file, FileReadBuffer buffer) {
    Key key = new Key(file.file().id(), file.file().checksum());
    DataFileIndex index = cached(key);
    if (index == null) {
      index = load(file, buffer);
      remember(key, index);
    }
    return index;
  }

  private synchronized @Nullable DataFileIndex cached(Key key) {
    return indexes.get(key);
  }

  private synchronized void remember(Key key, DataFileIndex index) {
    if (indexes.putIfAbsent(key, index) == null) {
      weight += weightOf(index);
    }
    while (weight > capacity) {
      weight -= weightOf(indexes.pollFirstEntry().getValue());
    }
  }

  /** The approximate heap size of an index. */
  static long weightOf(DataFileIndex index) {
    long bytes = (index.groups().size() + 1L) * (index.stamp().types().size() + 2) * BOUNDS_BYTES;
    for (RowGroupDescriptor group : index.groups()) {
      for (MinMaxStatistics bounds : group.fields()) {
        bytes += weightOf(bounds.min()) + weightOf(bounds.max());
      }
    }
    return bytes;
  }

  private static long weightOf(Value bound) {
    return Value.characters(bound) == 0 ? 0 : STRING_BYTES + Value.characters(bound);
  }

  /** Throws unless the file ends with an intact index that names it. */
  static DataFileIndex load(LocalFileReader file, FileReadBuffer buffer) {
    long size = file.file().size();
    int guess = (int) Math.min(size, TAIL_BYTES);
    buffer.fetch(size - guess, guess, size);
    long magic = size - Integer.BYTES;
    boolean isParquet =
        magic < 0 || buffer.fetch(magic, Integer.BYTES, size).takeInt() != DataFileIndex.MAGIC;
    long footer = isParquet ? startOfPart(file, buffer, size) : magic;
    long index = startOfPart(file, buffer, footer);
    ByteSource tail = buffer.fetch(index, (int) (size - index), size);
    int from = tail.position();
    int hole = from + (int) (footer - index) - Integer.BYTES;
    if (LittleEndianBytes.getInt(tail.array(), hole)
        != DataFileIndex.checksumOf(tail.array(), from, hole, from + (int) (size - index))) {
      throw file.corrupt("its footer fails its checksum");
    }
    DataFileIndex parsed = DataFileIndex.read(file.file().id(), tail);
    if (!parsed.stamp().file().equals(file.file().id().toString())) {
      throw file.corrupt("it holds the bytes of file " + parsed.stamp().file());
    }
    return parsed;
  }

  /**
   * Finds the start of the footer or index whose trailer ends at {@code end}. The stored length has
   * not passed a checksum yet, so it is validated.
   */
  private static long startOfPart(LocalFileReader file, FileReadBuffer buffer, long end) {
    long seal = end - DataFileIndex.TRAILER_BYTES;
    int length = seal < 0 ? -1 : buffer.fetch(seal, Integer.BYTES, end).takeInt();
    if (length < 0 || length > Math.min(seal, DataFileIndex.MAX_PART_BYTES)) {
      throw file.corrupt("its footer has an impossible length");
    }
    return seal - length;
  }
}
