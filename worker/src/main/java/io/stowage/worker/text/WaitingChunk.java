package io.stowage.worker.text;

import io.stowage.execution.operator.Resource;
import io.stowage.model.stage.Bytes;
import io.stowage.protocol.engine.InputChunk;
import io.stowage.protocol.engine.RowForm;
import io.stowage.worker.held.BlockStore;
import io.stowage.worker.held.HoldingSpace;

/**
 * A chunk of a COPY's input that waits for a task slot: in memory if there is room, or else on
 * disk.
 */
public final class WaitingChunk implements Resource {
  private final BlockStore bytes;
  private final long firstLine;
  private final RowForm.Copy form;

  public WaitingChunk(InputChunk chunk, HoldingSpace space) {
    bytes = new BlockStore(space);
    firstLine = chunk.firstLine();
    form = chunk.form();
    try {
      bytes.append(chunk.bytes().shared());
    } catch (RuntimeException e) {
      bytes.close();
      throw e;
    }
  }

  public InputChunk read() {
    return new InputChunk(Bytes.adopt(bytes.read(0)), firstLine, form);
  }

  @Override
  public void close() {
    bytes.close();
  }
}
