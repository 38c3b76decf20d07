package io.stowage.cli.node;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * How a process's memory is divided. Beside the heap it needs code, classes, stacks and buffers.
 */
public record Budget(Size process) {
  /** The least in which a node runs. */
  public static final Size LEAST = new Size(170);

  /** With less than this a process is one of many, and is tuned to be small. */
  private static final Size ROOMY = new Size(512);

  /** What a small, busy worker was measured to need beside its heap. Larger ones need more. */
  private static final long FIXED_MEGABYTES = 100;

  public Budget {
    if (process.megabytes() < LEAST.megabytes()) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a node cannot run in %s of memory; give it at least %s".formatted(process, LEAST));
    }
  }

  boolean isSmall() {
    return process.megabytes() < ROOMY.megabytes();
  }

  Size heap() {
    return new Size((process.megabytes() - FIXED_MEGABYTES) * 7 / 8);
  }

  /** Half the heap, so that all of it fits the old generation, which is two thirds. */
  Size operators() {
    return new Size(heap().megabytes() / 2);
  }
}
