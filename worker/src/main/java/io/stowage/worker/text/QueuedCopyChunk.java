package io.stowage.worker.text;

import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.worker.output.SpillableBlockStore;
import io.stowage.worker.output.TaskOutputMemoryBudget;

/**
 * A chunk of a COPY's input that waits for its turn: in memory if there is room, or else on disk.
 */
public final class QueuedCopyChunk implements CloseableResource {
  private final SpillableBlockStore bytes;
  private final long firstLine;
  private final ResultRowFormat.Copy form;

  public QueuedCopyChunk(CopyInputChunk chunk, TaskOutputMemoryBudget space) {
    bytes = new SpillableBlockStore(space);
    firstLine = chunk.firstLine();
    form = chunk.form();
    try {
      bytes.append(chunk.bytes().shared());
    } catch (RuntimeException e) {
      bytes.close();
      throw e;
    }
  }

  public CopyInputChunk read() {
    return new CopyInputChunk(ImmutableBytes.adopt(bytes.read(0)), firstLine, form);
  }

  @Override
  public void close() {
    bytes.close();
  }
}
