package io.stowage.execution.spill;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.storage.disk.ByteRange;
import io.stowage.storage.disk.DiskErrors;
import io.stowage.storage.disk.TempFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Batches in a scratch file, one block each unless they exceed a block's rows. It can be read any
 * number of times, also between appends and, once it is complete, by several threads. The file is
 * made by the first append, and is gone when this is closed, its task ends or the process dies.
 */
public final class SpillFile implements CloseableResource {
  private final TaskContext context;
  private final List<Column> columns;
  private final BlockCodec codec;
  private @Nullable TempFile channel;
  private long[] starts = new long[8];
  private int batches;
  private long rows;
  private long charged;

  public SpillFile(TaskContext context, List<Column> columns) {
    this.context = context;
    this.columns = columns;
    this.codec = new BlockCodec(ColumnPositions.types(columns));
  }

  public void append(Batch batch) {
    for (int from = 0; from < batch.rows(); from += BlockCodec.MAX_ROWS) {
      appendBlock(batch.slice(from, Math.min(from + BlockCodec.MAX_ROWS, batch.rows())));
    }
  }

  private void appendBlock(Batch batch) {
    context.checkCancelled();
    ByteBuffer block = ByteBuffer.wrap(codec.encode(batch));
    try {
      TempFile file = channel == null ? create() : channel;
      context.tempAccount().charge(block.limit());
      charged += block.limit();
      file.append(block);
    } catch (IOException e) {
      throw failure("write", e);
    }
    if (batches + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    starts[batches + 1] = starts[batches] + block.limit();
    batches++;
    rows += batch.rows();
    context.countSpilled(block.limit());
  }

  public int batches() {
    return batches;
  }

  public long rows() {
    return rows;
  }

  /** The size on disk. */
  public long bytes() {
    return starts[batches];
  }

  /** The batch that was appended {@code index}-th, not counting empty ones. */
  public Batch batch(int index) {
    return batch(index, VectorArena.HEAP);
  }

  /** As {@link #batch(int)}, in an arena's arrays. */
  Batch batch(int index, VectorArena arena) {
    Objects.checkIndex(index, batches);
    context.checkCancelled();
    ByteBuffer block = ByteBuffer.allocate((int) (starts[index + 1] - starts[index]));
    try {
      Objects.requireNonNull(channel).read(starts[index], block);
    } catch (IOException e) {
      throw failure("read", e);
    }
    return codec.decode(block.array(), 0, block.capacity(), arena);
  }

  /** Announces that these batches will be read in order, between reads of others. */
  void willRead(int from, int to) {
    Objects.requireNonNull(channel)
        .willRead(List.of(new ByteRange(starts[from], starts[to] - starts[from])));
  }

  /** The batches so far, from the first. Closing the reader leaves the file as it is. */
  public BatchOperator read() {
    return new BufferedBatchReader(columns, batches, this::batch, () -> {});
  }

  /** As {@link #read}, for the last time: the file is closed with the reader, or at its end. */
  public BatchOperator drain() {
    return new BufferedBatchReader(columns, batches, this::batch, this);
  }

  @Override
  public void close() {
    TempFile file = channel;
    if (file == null) {
      return;
    }
    channel = null;
    batches = 0;
    rows = 0;
    context.tempAccount().release(charged);
    charged = 0;
    context.disown(this);
    try {
      file.close();
    } catch (IOException e) {
      throw failure("close", e);
    }
  }

  private TempFile create() throws IOException {
    TempFile file = context.tempFolders().create(".spill");
    channel = file;
    context.own(this);
    return file;
  }

  private StowageException failure(String verb, IOException cause) {
    context.checkCancelled();
    boolean full = DiskErrors.isFull(cause);
    return new StowageException(
        full ? SqlState.DISK_FULL : SqlState.IO_ERROR,
        "could not %s a spill file in %s (%s); %s, or give the worker more memory"
            .formatted(
                verb,
                context.tempFolders(),
                cause,
                full ? DiskErrors.HOW_TO_FREE_ROOM : "check that disk"),
        cause);
  }
}
