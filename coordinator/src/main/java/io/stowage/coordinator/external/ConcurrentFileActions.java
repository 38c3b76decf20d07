package io.stowage.coordinator.external;

import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Publishes and deletes many external files at once. */
final class ConcurrentFileActions {
  private static final System.Logger LOGGER =
      System.getLogger(ConcurrentFileActions.class.getName());
  private static final int FILES_AT_ONCE = 32;

  private ConcurrentFileActions() {}

  /** What cannot be freed now is invisible, and only takes space. */
  static void cleanUp(Runnable freeing) {
    try {
      freeing.run();
    } catch (StowageException e) {
      LOGGER.log(System.Logger.Level.WARNING, "unpublished files remain: " + e.getMessage());
    }
  }

  /** Acts on several items at once, and throws the first failure only when all have ended. */
  static <T> void forEach(List<T> items, Consumer<T> action) {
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
}
