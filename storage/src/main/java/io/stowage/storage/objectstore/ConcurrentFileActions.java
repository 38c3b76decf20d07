package io.stowage.storage.objectstore;

import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Lists, publishes and deletes many external files at once. */
public final class ConcurrentFileActions {
  private static final System.Logger LOGGER =
      System.getLogger(ConcurrentFileActions.class.getName());
  private static final int FILES_AT_ONCE = 32;

  private ConcurrentFileActions() {}

  /** What cannot be freed now is invisible, and only takes space. */
  public static void cleanUp(Runnable freeing) {
    try {
      freeing.run();
    } catch (StowageException e) {
      LOGGER.log(System.Logger.Level.WARNING, "unpublished files remain: " + e.getMessage());
    }
  }

  /** Acts on several items at once, and throws the first failure only when all have ended. */
  public static <T> void forEach(List<T> items, Consumer<T> action) {
    List<RuntimeException> failures =
        items.stream()
            .gather(
                Gatherers.mapConcurrent(
                    FILES_AT_ONCE, item -> failureOf(() -> action.accept(item))))
            .flatMap(Optional::stream)
            .toList();
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  private static Optional<RuntimeException> failureOf(Runnable action) {
    try {
      action.run();
      return Optional.empty();
    } catch (RuntimeException e) {
      return Optional.of(e);
    }
  }

  /** Waits for I/O on another thread, until it ends or the job is cancelled. */
  public static <T> T await(Future<T> work) {
    try {
      while (true) {
        try {
          return work.get(100, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          RowSizeAndCancellationGuard.checkCancelled();
        }
      }
    } catch (InterruptedException e) {
      throw ObjectStoreErrors.interrupted(e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
