package io.stowage.storage.write;

import io.stowage.columns.vector.Batch;
import io.stowage.storage.format.DataFileIndex;
import io.stowage.storage.format.RowGroupDescriptor;
import io.stowage.storage.format.VerifiedFileLayout;
import io.stowage.storage.statistics.ColumnStatisticsCollector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches as one stored file, holding one row group in memory at a time. The bytes depend
 * only on the stamp, the rows and the {@link FileRecipe}.
 */
final class DataFileWriter {
  /** The approximate heap size of the index's entry for one column chunk. */
  private static final int CHUNK_METADATA_BYTES = 384;

  private final VerifiedFileLayout stamp;
  private final RowGroupPolicy policy;
  private final List<ColumnStatisticsCollector> statistics;
  private final EncodeBuffers buffers;
  private final BufferedFileOutput out;
  private final List<RowGroupDescriptor> groups = new ArrayList<>();
  private final List<FileRecipe.RowGroup> recipe = new ArrayList<>();
  private @Nullable RowGroupWriter open;
  private long bufferedBytes;

  /** The {@code file} takes the bytes in order, and may not keep a buffer. */
  DataFileWriter(
      VerifiedFileLayout stamp,
      RowGroupPolicy policy,
      List<ColumnStatisticsCollector> statistics,
      EncodeBuffers buffers,
      Consumer<ByteBuffer> file) {
    this.stamp = stamp;
    this.policy = policy;
    this.statistics = statistics;
    this.buffers = buffers;
    this.out = new BufferedFileOutput(file, buffers.output);
  }

  /** Keeps nothing of the batch, so its arrays may be lent. */
  void write(Batch batch) {
    for (int from = 0; from < batch.rows(); ) {
      if (open == null) {
        open = new RowGroupWriter(stamp.types(), policy.next(), statistics, buffers);
      }
      from = open.append(batch, from);
      bufferedBytes = open.retainedBytes();
      if (open.isFull() || (open.isBetweenPages() && policy.endsAt(bufferedBytes))) {
        flush();
      }
    }
  }

  /** Writes the rest of the rows and the index. */
  FileRecipe finish() {
    writeRowGroup();
    out.write(DataFileIndex.encode(stamp, groups));
    out.flush();
    return new FileRecipe(List.copyOf(recipe));
  }

  /** Ends the row group, which frees all of {@link #bufferedBytes}. */
  void flush() {
    writeRowGroup();
    out.flush();
  }

  long bufferedBytes() {
    return bufferedBytes;
  }

  /** The memory that only finishing the file frees. */
  long metadataBytes() {
    return (long) groups.size() * stamp.types().size() * CHUNK_METADATA_BYTES;
  }

  private void writeRowGroup() {
    if (open != null) {
      groups.add(open.writeTo(out));
      recipe.add(open.recipe());
      open = null;
      bufferedBytes = 0;
    }
  }
}
