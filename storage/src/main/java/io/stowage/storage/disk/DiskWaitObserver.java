package io.stowage.storage.disk;

import java.util.function.Supplier;

/** Is told when the current thread waits for a disk, however deep in a scan or a spill that is. */
public abstract class DiskWaitObserver {
  private static final ScopedValue<DiskWaitObserver> CURRENT = ScopedValue.newInstance();

  private static final DiskWaitObserver NONE =
      new DiskWaitObserver() {
        @Override
        protected void await(Runnable wait) {
          wait.run();
        }

        @Override
        protected void waited(long nanos) {}
      };

  static DiskWaitObserver current() {
    return CURRENT.orElse(NONE);
  }

  /** Does some work on this thread, and observes its waits. */
  public final <T> T observe(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  /** Runs a wait that is known beforehand, and for which the thread needs no core. */
  protected abstract void await(Runnable wait);

  /** Notes any wait once it has ended. */
  protected abstract void waited(long nanos);
}
