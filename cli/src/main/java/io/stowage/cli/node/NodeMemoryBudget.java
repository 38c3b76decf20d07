package io.stowage.cli.node;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * Divides a node's memory. Besides the heap, a process needs memory for code, classes, stacks and
 * buffers.
 */
public record NodeMemoryBudget(MemorySize process) {
  /** The least memory in which a node can run. */
  public static final MemorySize LEAST = new MemorySize(170);

  /**
   * A process with less memory than this is taken to be one of many on its machine, and is tuned
   * for a small footprint.
   */
  static final MemorySize SMALL_PROCESS_LIMIT = new MemorySize(512);

  /** What a small, busy worker was measured to need beside its heap. Larger ones need more. */
  private static final long FIXED_MEGABYTES = 100;

  public NodeMemoryBudget {
    if (process.megabytes() < LEAST.megabytes()) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a node cannot run in %s of memory; give it at least %s".formatted(process, LEAST));
    }
  }

  boolean isSmall() {
    return process.megabytes() < SMALL_PROCESS_LIMIT.megabytes();
  }

  /** Compressed pointers reach just under 32 GB. */
  boolean needsWidePointers() {
    return heap().megabytes() > 32_000;
  }

  MemorySize heap() {
    return new MemorySize((process.megabytes() - FIXED_MEGABYTES) * 7 / 8);
  }

  /**
   * The memory for operators. It is half the heap, so that it fits in the old generation, which is
   * two thirds.
   */
  MemorySize operators() {
    return new MemorySize(heap().megabytes() / 2);
  }
}
