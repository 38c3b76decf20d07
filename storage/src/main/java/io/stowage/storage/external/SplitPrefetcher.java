package io.stowage.storage.external;

import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Opens the files of one task's splits. With each it starts to fetch the first bytes of the next
 * few, so that small files do not cost a round trip each. For one thread.
 */
public final class SplitPrefetcher implements AutoCloseable {
  private static final int FILES_AHEAD = 64;
  private static final long BYTES_AHEAD = 16 << 20;

  private final ExternalSource source;
  private final List<ExternalSplit> splits;
  private final boolean readsColumns;
  private final Map<Integer, ObjectReader> ahead = new HashMap<>();
  private long bytesAhead;
  private int next;

  public SplitPrefetcher(ExternalSource source, List<ExternalSplit> splits, boolean readsColumns) {
    this.source = source;
    this.splits = splits;
    this.readsColumns = readsColumns;
  }

  /** The file of the split at a position, which the caller closes. */
  public ObjectReader open(int position) {
    ObjectStore store = ObjectStore.of(source.location());
    ObjectReader wanted = ahead.remove(position);
    bytesAhead -= wanted == null ? 0 : splits.get(position).length();
    for (next = Math.max(next, position + 1);
        next < splits.size() && ahead.size() < FILES_AHEAD && bytesAhead < BYTES_AHEAD;
        next++) {
      ObjectReader file = store.open(splits.get(next).file().object());
      ahead.put(next, file);
      bytesAhead += splits.get(next).length();
      file.expect(List.of(List.of(firstBytesOf(file.object().size()))));
    }
    return wanted == null ? store.open(splits.get(position).file().object()) : wanted;
  }

  private ObjectReader.ByteRange firstBytesOf(long size) {
    return source.format() instanceof ExternalFileFormat.Parquet
        ? new ObjectReader.ByteRange(size - ParquetFileColumns.tailLength(size, readsColumns), size)
        : new ObjectReader.ByteRange(0, CsvObjectText.headLength(size));
  }

  @Override
  public void close() {
    ahead.values().forEach(ObjectReader::close);
    ahead.clear();
  }
}
