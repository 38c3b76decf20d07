package io.stowage.worker.slot;

import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.engine.ExecutionEngine;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * A worker's execution slots: a fixed number of threads that run the oldest attempt's work first,
 * so that a job which has started frees its memory before a later one takes more. Idle threads
 * exit. The queue is unbounded, so whoever submits work must limit it.
 *
 * <p>Work is never preempted, and an attempt may hold all slots for hours. So one that has waited
 * for some seconds gets an extra thread, which shares the cores with the others. There are only as
 * many of those as slots, since every task needs some memory. One user's attempts may take them
 * all, so a few more are spared for users who have no thread at all.
 *
 * <p>Side queries have extra threads, so that the system tables can be read however long the jobs'
 * tasks and their queue are. Each uses one at a time, so that a long one does not stop the others.
 *
 * <p>The threads are never interrupted, because that would close files that other tasks are
 * reading.
 */
public final class TaskSlotPool implements AutoCloseable {
  private static final long IDLE_SECONDS = 20;
  private static final long CLOSING_SECONDS = 10;

  /**
   * Enough for the deepest plan and the largest regular expression. Only what is used takes memory.
   */
  private static final long STACK_BYTES = 16 << 20;

  /** More than two coordinators admit. Only those that are used take memory. */
  private static final int SIDE_QUERIES = 96;

  private static final int SPARE_THREADS = 4;

  /** Each keeps its stack and its task's memory. */
  private static final int MOST_REPLACED_THREADS = 256;

  private final int slots;
  private final ThreadPoolExecutor jobs;
  private final ThreadPoolExecutor sideQueries;
  private final ThreadPoolExecutor extraThreads;
  private final ThreadPoolExecutor spareThreads;

  /** How much work of each is running, plus one if it has been given a thread of its own. */
  private final Map<Owner, Integer> served = new ConcurrentHashMap<>();

  /** The end of each side query's latest work, while it has any. */
  private final Map<Long, CompletableFuture<?>> latestSideWork = new ConcurrentHashMap<>();

  private final Set<StalledThreadDetector> abandoned = ConcurrentHashMap.newKeySet();
  private final AtomicLong arrivals = new AtomicLong();
  private long arrivalsAtLastLook;

  public TaskSlotPool(String name, int count) {
    slots = count;
    jobs = pool(name, count);
    sideQueries = pool(name + "-side", SIDE_QUERIES);
    extraThreads = pool(name + "-extra", count);
    spareThreads = pool(name + "-spare", SPARE_THREADS);
  }

  private static ThreadPoolExecutor pool(String name, int count) {
    ThreadPoolExecutor threads =
        new ThreadPoolExecutor(
            count,
            count,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            Thread.ofPlatform().name(name + "-", 0).stackSize(STACK_BYTES).daemon().factory(),
            (_, _) -> {
              throw new StowageException(SqlState.CONNECTION_FAILURE, "the worker is stopping");
            });
    threads.allowCoreThreadTimeOut(true);
    return threads;
  }

  /** Runs one attempt's work in the order that it comes, for no user in particular. */
  public Executor of(long attempt) {
    return of(attempt, "");
  }

  /** Runs the work of one of a user's attempts in the order that it comes. */
  public Executor of(long attempt, String user) {
    if (attempt >= ExecutionEngine.FIRST_UNLISTED_ATTEMPT) {
      return work -> runAside(attempt, work);
    }
    List<Owner> owners = List.of(new Owner.User(user), new Owner.Attempt(attempt));
    return work ->
        jobs.execute(
            new QueuedWork(attempt, arrivals.getAndIncrement(), owners, () -> serve(owners, work)));
  }

  private void serve(List<Owner> owners, Runnable work) {
    owners.forEach(owner -> served.merge(owner, 1, Integer::sum));
    try {
      work.run();
    } finally {
      owners.forEach(this::endServing);
    }
  }

  /**
   * Gives a thread to each waiting user who has none, and to each attempt that has none and has
   * waited since the last call.
   */
  public synchronized void relieveStarvedAttempts() {
    for (QueuedWork work : queued().toList()) {
      for (Owner owner : work.owners()) {
        boolean isUser = owner instanceof Owner.User;
        boolean isDue = isUser || work.arrival() < arrivalsAtLastLook;
        if (isDue && served.putIfAbsent(owner, 1) == null) {
          inOrder(isUser ? spareThreads : extraThreads, work.attempt())
              .execute(() -> runUntilServed(owner));
        }
      }
    }
    arrivalsAtLastLook = arrivals.get();
  }

  /** Runs an owner's queued work, until there is none or the owner has got another thread. */
  private void runUntilServed(Owner owner) {
    try {
      while (served.getOrDefault(owner, 0) == 1) {
        Optional<QueuedWork> next =
            queued().filter(work -> work.owners().contains(owner)).min(Comparator.naturalOrder());
        if (next.isEmpty()) {
          return;
        }
        next.filter(jobs::remove).ifPresent(QueuedWork::run);
      }
    } finally {
      endServing(owner);
    }
  }

  private void endServing(Owner owner) {
    served.computeIfPresent(owner, (_, count) -> count > 1 ? count - 1 : null);
  }

  private Stream<QueuedWork> queued() {
    return jobs.getQueue().stream().map(QueuedWork.class::cast);
  }

  private void runAside(long attempt, Runnable work) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    Runnable thenNext =
        () -> {
          try {
            work.run();
          } finally {
            latestSideWork.remove(attempt, done);
            done.complete(true);
          }
        };
    Executor threads = inOrder(sideQueries, attempt);
    CompletableFuture<?> earlier = latestSideWork.put(attempt, done);
    if (earlier == null) {
      threads.execute(thenNext);
    } else {
      var _ = earlier.thenRunAsync(thenNext, threads);
    }
  }

  private Executor inOrder(Executor threads, long attempt) {
    return work ->
        threads.execute(new QueuedWork(attempt, arrivals.getAndIncrement(), List.of(), work));
  }

  /** The threads that have nothing to do. Work that is offered to them goes after all tasks. */
  public IdleCoreLender idleCores() {
    return new IdleCoreLender() {
      @Override
      public int count() {
        return hasQueue() ? 0 : jobs.getMaximumPoolSize() - jobs.getActiveCount();
      }

      @Override
      public void offer(Runnable work) {
        if (count() > 0) {
          jobs.execute(new QueuedWork(Long.MAX_VALUE, arrivals.getAndIncrement(), List.of(), work));
        }
      }
    };
  }

  /** Takes note that nobody waits for the work of these threads any more, until it has stopped. */
  public void abandon(long attempt, StalledThreadDetector threads, CompletableFuture<?> stopped) {
    if (attempt < ExecutionEngine.FIRST_UNLISTED_ATTEMPT) {
      abandoned.add(threads);
      var _ = stopped.whenComplete((_, _) -> abandoned.remove(threads));
    }
  }

  /**
   * Runs another thread for each abandoned one that has not computed since the previous call, as
   * when its disk hangs. Returns how many are too many for that, and still cost a slot.
   */
  public synchronized int replaceHungThreads() {
    int hung = abandoned.stream().mapToInt(StalledThreadDetector::countStalled).sum();
    int replaced = Math.min(hung, MOST_REPLACED_THREADS);
    // The executor insists that its core size never exceeds its maximum.
    jobs.setMaximumPoolSize(Math.max(jobs.getCorePoolSize(), slots + replaced));
    jobs.setCorePoolSize(slots + replaced);
    jobs.setMaximumPoolSize(slots + replaced);
    return hung - replaced;
  }

  /** Hung threads that have been replaced do not count. */
  public int busyThreads() {
    return Math.max(0, jobs.getActiveCount() - (jobs.getCorePoolSize() - slots));
  }

  /** Whether work is waiting for a thread. */
  public boolean hasQueue() {
    return !jobs.getQueue().isEmpty();
  }

  /** Takes no more work, and waits a little for what it has. */
  @Override
  public void close() {
    List<ThreadPoolExecutor> pools = List.of(jobs, sideQueries, extraThreads, spareThreads);
    pools.forEach(ThreadPoolExecutor::shutdown);
    try {
      for (ThreadPoolExecutor pool : pools) {
        pool.awaitTermination(CLOSING_SECONDS, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Whom work is done for. */
  private sealed interface Owner {
    record Attempt(long number) implements Owner {}

    record User(String name) implements Owner {}
  }

  private record QueuedWork(long attempt, long arrival, List<Owner> owners, Runnable work)
      implements Runnable, Comparable<QueuedWork> {
    @Override
    public void run() {
      work.run();
    }

    @Override
    public int compareTo(QueuedWork other) {
      return attempt == other.attempt
          ? Long.compare(arrival, other.arrival)
          : Long.compare(attempt, other.attempt);
    }
  }
}
