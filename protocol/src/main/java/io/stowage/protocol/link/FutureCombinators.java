package io.stowage.protocol.link;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/** Ways to combine futures that the JDK lacks. */
public final class FutureCombinators {
  private FutureCombinators() {}

  /** Completes when all futures have completed, normally or not. */
  public static CompletableFuture<Void> allOf(Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Done when all have succeeded, or one has failed. */
  public static CompletableFuture<Void> allOrFirstFailure(
      Collection<? extends CompletableFuture<?>> futures) {
    CompletableFuture<Void> all = allOf(futures);
    for (CompletableFuture<?> future : futures) {
      var _ =
          future.whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  all.completeExceptionally(failure);
                }
              });
    }
    return all;
  }

  /** Ends {@code to} in whichever way {@code from} ends. */
  public static <T> void forward(CompletableFuture<T> from, CompletableFuture<T> to) {
    var _ =
        from.whenComplete(
            (value, failure) -> {
              if (failure == null) {
                to.complete(value);
              } else {
                to.completeExceptionally(failure);
              }
            });
  }
}
