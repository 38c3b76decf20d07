package io.stowage.worker.exchange;

import io.stowage.protocol.link.SilentWorkerException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides how long a stage's receivers wait for a sender that has fallen silent. Giving up costs
 * what they have done so far, so they wait for as long as that took. A silence then costs at most
 * twice what the better choice would have. Between its tries a call holds no part of the link.
 */
final class SilencePatience {
  private static final long RETRY_MILLIS = 200;

  /** Longer than a pause of the garbage collector. By then the output has been made again. */
  private static final Duration LONGEST = Duration.ofSeconds(15);

  private final LongSupplier nanoClock;
  private final long startedAt;

  /** The receivers start now. */
  SilencePatience(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.startedAt = nanoClock.getAsLong();
  }

  /** Cancelling the result cancels the call. */
  <R> CompletableFuture<R> call(Supplier<CompletableFuture<R>> call) {
    long now = nanoClock.getAsLong();
    CompletableFuture<R> result = new CompletableFuture<>();
    attempt(call, now + Math.min(now - startedAt, LONGEST.toNanos()), result);
    return result;
  }

  private <R> void attempt(
      Supplier<CompletableFuture<R>> call, long until, CompletableFuture<R> result) {
    CompletableFuture<R> answer = call.get();
    var _ = result.whenComplete((_, _) -> answer.cancel(false));
    var _ =
        answer.whenComplete(
            (value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else if (SilentWorkerException.isCauseOf(failure)
                  && until - nanoClock.getAsLong() > TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS)) {
                attemptLater(call, until, result);
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  private <R> void attemptLater(
      Supplier<CompletableFuture<R>> call, long until, CompletableFuture<R> result) {
    var _ =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, RETRY_MILLIS, TimeUnit.MILLISECONDS)
            .thenRunAsync(
                () -> {
                  if (!result.isDone()) {
                    attempt(call, until, result);
                  }
                },
                Thread::startVirtualThread)
            .exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
  }
}
