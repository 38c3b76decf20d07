package io.stowage.worker.exchange;

import io.stowage.model.error.SqlState;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Redirection;
import io.stowage.protocol.link.SilentWorkerException;
import io.stowage.protocol.rpc.FailureUnwrapper;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The calls that the tasks of one message make to their senders. A sender that is slow, silent or
 * gone fails no task: heartbeats name it, the coordinator has its outputs made again, and a {@link
 * Redirection} says where they are. Meanwhile a failed call is tried again, and between its tries
 * it holds no part of the link.
 *
 * <p>A call fails in the end if the coordinator does not know of its trouble, as when only this
 * link is broken. Giving up costs what the tasks have done so far, so they wait for about as long
 * as that took.
 */
public final class SenderCalls {
  private static final long RETRY_MILLIS = 200;

  /** A heartbeat names a few of the senders that have been awaited for so long. */
  private static final long NOTEWORTHY_WAIT = Duration.ofMillis(250).toNanos();

  private static final int MOST_NAMED_SENDERS = 8;

  /** Within this a heartbeat reaches the coordinator, and its answer comes back. */
  private static final long TIME_FOR_NEWS = Duration.ofSeconds(3).toNanos();

  /** Longer than a pause of the garbage collector. */
  private static final long LONGEST_SILENCE = Duration.ofSeconds(15).toNanos();

  private static final long LIFE_OF_NEWS = Duration.ofSeconds(10).toNanos();

  /** Whatever the news, since a waiting task holds memory that the repeat may need. */
  private static final long LONGEST_WAIT = Duration.ofMinutes(2).toNanos();

  private final LongSupplier nanoClock;
  private final long startedAt;
  private final Map<Long, Call<?>> calls = new ConcurrentHashMap<>();
  private final AtomicLong callCount = new AtomicLong();
  private final Map<WorkerId, Long> knownAbsentAt = new ConcurrentHashMap<>();
  private final Map<Integer, Redirection.Move> moves = new HashMap<>();
  private volatile boolean hasMoves;

  /** The tasks start now. */
  public SenderCalls(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.startedAt = nanoClock.getAsLong();
  }

  public void redirect(Redirection news) {
    news.absentSenders().forEach(sender -> knownAbsentAt.put(sender, nanoClock.getAsLong()));
    if (!news.moves().isEmpty()) {
      add(news.moves());
      calls.values().forEach(Call::endIfMoved);
    }
  }

  /** An output to which another has moved is in its place, so moves form no circle. */
  private synchronized void add(List<Redirection.Move> latest) {
    for (Redirection.Move move : latest) {
      moves.put(move.from(), move);
      moves.remove(move.to());
    }
    hasMoves = true;
  }

  /** Where the rows of an output should be read now. */
  TaskOutput placeOf(TaskOutput output) {
    return hasMoves ? follow(output) : output;
  }

  private synchronized TaskOutput follow(TaskOutput output) {
    Redirection.Move move = moves.get(output.task());
    return move == null
        ? output
        : follow(new TaskOutput(move.to(), move.worker(), output.interval(), output.measure()));
  }

  boolean hasMoved(TaskOutput output) {
    return placeOf(output).task() != output.task();
  }

  public List<WorkerId> awaitedSenders() {
    long now = nanoClock.getAsLong();
    return calls.values().stream()
        .filter(call -> call.isSent && now - call.sentAt >= NOTEWORTHY_WAIT)
        .sorted(Comparator.comparingLong(call -> call.sentAt - now))
        .map(Call::sender)
        .distinct()
        .limit(MOST_NAMED_SENDERS)
        .toList();
  }

  /**
   * Calls the sender of some outputs. The result is empty if one of them moves first, and
   * cancelling it cancels the call.
   *
   * @param call runs what it is given when its turn on the link has come
   */
  <R> CompletableFuture<Optional<R>> callUnlessMoved(
      List<TaskOutput> outputs, Function<Runnable, CompletableFuture<R>> call) {
    return new Call<>(outputs, true, call).start();
  }

  /** Likewise, for a task that has used part of the output, whose blocks no repeat would match. */
  <R> CompletableFuture<R> call(TaskOutput output, Function<Runnable, CompletableFuture<R>> call) {
    CompletableFuture<Optional<R>> answer = new Call<>(List.of(output), false, call).start();
    CompletableFuture<R> result = answer.thenApply(Optional::orElseThrow);
    var _ = result.whenComplete((_, _) -> answer.cancel(false));
    return result;
  }

  /** Completes when some calls for an output have ended, or when it has moved. */
  CompletableFuture<?> endOrMove(TaskOutput output, CompletableFuture<?> underWay) {
    return callUnlessMoved(List.of(output), _ -> underWay.handle((_, _) -> true));
  }

  private final class Call<R> {
    private final List<TaskOutput> outputs;
    private final boolean followsMoves;
    private final Function<Runnable, CompletableFuture<R>> call;
    private final CompletableFuture<Optional<R>> result = new CompletableFuture<>();
    private volatile long sentAt = nanoClock.getAsLong();
    private volatile boolean isSent;

    Call(
        List<TaskOutput> outputs,
        boolean followsMoves,
        Function<Runnable, CompletableFuture<R>> call) {
      this.outputs = outputs;
      this.followsMoves = followsMoves;
      this.call = call;
    }

    WorkerId sender() {
      return outputs.getFirst().worker();
    }

    CompletableFuture<Optional<R>> start() {
      Long number = callCount.incrementAndGet();
      calls.put(number, this);
      var _ = result.whenComplete((_, _) -> calls.remove(number));
      endIfMoved();
      attempt();
      return result;
    }

    void endIfMoved() {
      if (followsMoves && hasAnyMoved()) {
        result.complete(Optional.empty());
      }
    }

    private boolean hasAnyMoved() {
      return hasMoves && outputs.stream().anyMatch(SenderCalls.this::hasMoved);
    }

    private void noteSent() {
      if (!isSent) {
        sentAt = nanoClock.getAsLong();
        isSent = true;
      }
    }

    private void attempt() {
      if (result.isDone()) {
        return;
      }
      CompletableFuture<R> answer;
      try {
        answer = call.apply(this::noteSent);
      } catch (RuntimeException e) {
        answer = CompletableFuture.failedFuture(e);
      }
      follow(answer);
    }

    private void follow(CompletableFuture<R> answer) {
      var _ = result.whenComplete((_, _) -> answer.cancel(false));
      var _ =
          answer.whenComplete(
              (value, failure) -> {
                if (failure == null) {
                  result.complete(Optional.of(value));
                } else if (!result.isDone() && isWorthWaitingAfter(failure)) {
                  var _ =
                      new CompletableFuture<Boolean>()
                          .completeOnTimeout(true, RETRY_MILLIS, TimeUnit.MILLISECONDS)
                          .thenRunAsync(this::attempt, Thread::startVirtualThread);
                } else {
                  result.completeExceptionally(failure);
                }
              });
    }

    private boolean isWorthWaitingAfter(Throwable failure) {
      if (FailureUnwrapper.unwrap(failure).state() != SqlState.CONNECTION_FAILURE) {
        return false;
      }
      long now = nanoClock.getAsLong();
      long worked = sentAt - startedAt;
      Long knownAt = knownAbsentAt.get(sender());
      long patience;
      if (knownAt != null && now - knownAt < LIFE_OF_NEWS && !hasAnyMoved()) {
        patience = LONGEST_WAIT;
      } else if (SilentWorkerException.isCauseOf(failure)) {
        patience = Math.clamp(worked, TIME_FOR_NEWS, LONGEST_SILENCE);
      } else {
        patience = hasAnyMoved() ? 0 : Math.min(worked, TIME_FOR_NEWS);
      }
      return now - sentAt + TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS) < patience;
    }
  }
}
