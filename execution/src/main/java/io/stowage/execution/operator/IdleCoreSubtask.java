package io.stowage.execution.operator;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A short piece of a task's work that has been offered to an {@linkplain IdleCoreLender idle core}.
 * If none has started it by the time that its result is needed, the task does it itself. So a task
 * never waits for a core, only for work that is already running.
 */
public final class IdleCoreSubtask<T> implements CloseableResource {
  private final Supplier<T> work;
  private final RowSizeAndCancellationGuard limits = RowSizeAndCancellationGuard.current();
  private final AtomicBoolean claimed = new AtomicBoolean();
  private final CompletableFuture<T> result = new CompletableFuture<>();

  private IdleCoreSubtask(Supplier<T> work) {
    this.work = work;
  }

  /**
   * The work runs under the caller's {@link RowSizeAndCancellationGuard}, and must not use its
   * {@link TaskContext}.
   */
  public static <T> IdleCoreSubtask<T> start(IdleCoreLender cores, Supplier<T> work) {
    IdleCoreSubtask<T> forked = new IdleCoreSubtask<>(work);
    cores.offer(forked::runUnlessClaimed);
    return forked;
  }

  /** Does the parts from 0 up to {@code count}, on this thread and on every idle core. */
  public static void forEachPart(IdleCoreLender cores, int count, IntConsumer part) {
    AtomicInteger next = new AtomicInteger();
    Supplier<Boolean> remainingParts =
        () -> {
          for (int index = next.getAndIncrement(); index < count; index = next.getAndIncrement()) {
            part.accept(index);
          }
          return true;
        };
    List<IdleCoreSubtask<Boolean>> helpers =
        Stream.generate(() -> start(cores, remainingParts)).limit(cores.count()).toList();
    try {
      var _ = remainingParts.get();
      helpers.forEach(IdleCoreSubtask::join);
    } finally {
      CloseableResource.closeAll(helpers);
    }
  }

  /** Returns the work's result, or throws what it threw. */
  public T join() {
    runUnlessClaimed();
    try {
      return result.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Withdraws the work, or waits for its end if it has started. Its outcome is ignored. */
  @Override
  public void close() {
    if (claimed.compareAndSet(false, true)) {
      result.cancel(false);
    }
    result.handle((_, _) -> true).join();
  }

  private void runUnlessClaimed() {
    if (claimed.compareAndSet(false, true)) {
      try {
        result.complete(limits.apply(work));
      } catch (RuntimeException | Error e) {
        result.completeExceptionally(e);
      }
    }
  }
}
