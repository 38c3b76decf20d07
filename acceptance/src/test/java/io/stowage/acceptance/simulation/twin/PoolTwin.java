package io.stowage.acceptance.simulation.twin;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A pool of simulated threads, which are never retired. */
public final class PoolTwin extends ThreadPoolExecutor {
  public PoolTwin(
      int least,
      int most,
      long idleTime,
      TimeUnit unit,
      BlockingQueue<Runnable> queue,
      ThreadFactory real,
      RejectedExecutionHandler whenFull) {
    super(most, most, idleTime, unit, queue, Thread.ofVirtual().factory(), whenFull);
  }

  @Override
  public void allowCoreThreadTimeOut(boolean allowed) {}
}
