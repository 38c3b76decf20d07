package io.stowage.acceptance.simulation.shim;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A pool of simulated threads, which are never retired. */
public final class ThreadPoolShim extends ThreadPoolExecutor {
  public ThreadPoolShim(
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
