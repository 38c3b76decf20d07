package io.stowage.execution.memory;

/**
 * The memory that one operator has reserved from the {@link MemoryPool}. It is used by one thread
 * at a time.
 */
public final class MemoryReservation implements AutoCloseable {
  private final MemoryPool pool;
  private long bytes;

  public MemoryReservation(MemoryPool pool) {
    this.pool = pool;
  }

  public long bytes() {
    return bytes;
  }

  /** The size to which this could grow now. Others may take that memory first. */
  public long allowance() {
    return pool.allowance(bytes);
  }

  /** Asks for more. If refused, nothing changes, and the caller should spill. */
  public boolean tryGrow(long more) {
    if (more > 0 && !pool.tryGrow(bytes, more)) {
      return false;
    }
    bytes += Math.max(more, 0);
    return true;
  }

  /** Asks for a new total. Shrinking is never refused. */
  public boolean tryResize(long total) {
    if (total > bytes) {
      return tryGrow(total - bytes);
    }
    resize(total);
    return true;
  }

  /**
   * Sets the total even if the pool is full. This is for memory without which the operator cannot
   * make progress, such as its current batch.
   */
  public void resize(long total) {
    if (total != bytes) {
      pool.add(total - bytes);
      bytes = total;
    }
  }

  /** Gives everything back. The reservation may grow again. */
  @Override
  public void close() {
    resize(0);
  }
}
