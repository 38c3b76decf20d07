package io.stowage.worker.scheduler;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.CancellationToken;
import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.storage.disk.DiskWaitObserver;
import io.stowage.worker.thread.PriorityThreadPool;
import io.stowage.worker.thread.ThreadPriority;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs all of a worker's tasks. Each started task has a thread, and only as many of them compute as
 * there are cores. A task gives its core up at a checkpoint when it is another's turn, and loses it
 * while it waits for a disk, a link or a lock. {@link CoreAllocator} makes the decisions. The queue
 * is unbounded, so whoever submits work must limit it.
 *
 * <p>The kernel prefers all other threads to those of tasks, and short jobs to long ones ({@link
 * ThreadPriority}). The threads are never interrupted, because that would close files that other
 * tasks are reading.
 */
public final class TaskScheduler implements IdleCoreLender, AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(TaskScheduler.class.getName());
  private static final long CLOSING_SECONDS = 10;

  /**
   * Enough for the deepest plan and the largest regular expression. Only what is used takes memory.
   */
  private static final long STACK_BYTES = 16 << 20;

  /** Beyond this share of the pool, no more tasks start than the cores need. */
  private static final double SHORT_OF_MEMORY = 0.95;

  private final int cores;
  private final Map<ThreadPriority, PriorityThreadPool> pools = new EnumMap<>(ThreadPriority.class);
  private final CoreAllocator allocator;
  private final Set<Task<?>> onThreads = new LinkedHashSet<>();
  private final AtomicInteger lentCores = new AtomicInteger();
  private final ProcessorDemand demand = new ProcessorDemand();
  private List<Task<?>> toStart = new ArrayList<>();
  private boolean ticking;
  private boolean closed;
  private volatile int runningTasks;
  private volatile boolean hasBacklog;
  private final DecayingAverage diskWaiters =
      new DecayingAverage(Duration.ofSeconds(10), System.nanoTime());
  private final DecayingAverage busyShare =
      new DecayingAverage(Duration.ofSeconds(3), System.nanoTime());
  private final DecayingAverage lastingBusyShare =
      new DecayingAverage(Duration.ofSeconds(10), System.nanoTime());

  public TaskScheduler(String name, int cores, MemoryPool memory) {
    this.cores = cores;
    for (ThreadPriority priority : ThreadPriority.values()) {
      pools.put(priority, new PriorityThreadPool(name, priority, STACK_BYTES));
    }
    allocator =
        new CoreAllocator(
            cores,
            () -> memory.used() > SHORT_OF_MEMORY * memory.capacity(),
            new Decisions(),
            InstantSource.system(),
            System.nanoTime());
  }

  /**
   * Queues work, which must call its checkpoint often. If it is evicted there, it is later run
   * again from its start, so it must leave nothing behind when it throws.
   */
  public <T> CompletableFuture<T> submit(
      JobShare job, CancellationToken cancellation, Function<TaskCheckpoint, T> work) {
    Task<T> task = new Task<>(job, cancellation, work);
    startAll(
        decide(
            () -> {
              if (closed) {
                throw new StowageException(SqlState.CONNECTION_FAILURE, "the worker is stopping");
              }
              allocator.submitted(task);
            }));
    return task.result;
  }

  /** Whether a task is waiting for a core. */
  public boolean hasBacklog() {
    return hasBacklog;
  }

  /** The share of the cores that tasks have computed on in about the last three seconds. */
  public synchronized double busyShare() {
    long now = System.nanoTime();
    double share = Math.min(1, (double) runningTasks / cores);
    // Neither a short burst of tasks counts in full, nor a long one that has ended.
    return Math.min(busyShare.advance(now, share), lastingBusyShare.advance(now, share));
  }

  /** How many tasks for each core have waited for a disk in about the last ten seconds. */
  public synchronized double diskWaitShare() {
    return diskWaiters.advance(System.nanoTime(), 0) / cores;
  }

  private synchronized void noteDiskWait(long nanos) {
    var _ = diskWaitShare();
    diskWaiters.addPulse(nanos);
  }

  /** What tasks have wanted and got of the processors since the previous call. */
  public ProcessorDemand.Times takeDemand() {
    startAll(decide(() -> {})); // A task that runs alone is charged at no other time.
    List<ProcessorDemand.Account> running;
    synchronized (this) {
      running = onThreads.stream().flatMap(task -> task.account.stream()).toList();
    }
    running.forEach(ProcessorDemand.Account::count);
    return demand.take();
  }

  /** The tasks that compute or wait for their disks, up to the number of cores. */
  public synchronized int busyCores() {
    return Math.min(cores, allocator.activeTasks() + lentCores.get());
  }

  /**
   * The tokens of tasks that have not computed since the previous call although it was their turn,
   * as when their disk hangs.
   *
   * @param holdUpAll whether those tasks keep the others from starting
   */
  public record Stalls(Set<CancellationToken> tokens, boolean holdUpAll) {
    public boolean affect(CancellationToken token) {
      return holdUpAll || tokens.contains(token);
    }
  }

  /** While one task computes, others with its token may just be waiting for it. */
  public synchronized Stalls findStalls() {
    Set<CancellationToken> stalled = new HashSet<>();
    Set<CancellationToken> computing = new HashSet<>();
    int started = 0;
    for (Task<?> task : onThreads) {
      if (task.state != ScheduledTask.State.STOPPING) {
        (task.hasStalled() ? stalled : computing).add(task.cancellation);
        started++;
      }
    }
    stalled.removeAll(computing);
    return new Stalls(stalled, allocator.isClogged() || (computing.isEmpty() && started >= cores));
  }

  @Override
  public int count() {
    return Math.max(0, cores - runningTasks - lentCores.get());
  }

  /** Such work is brief, so a task that comes meanwhile starts beside it. */
  @Override
  public void offer(Runnable work) {
    if (count() > 0) {
      LongConsumer account = accountOfThisThread();
      lentCores.incrementAndGet();
      threads(ThreadPriority.current())
          .execute(
              () -> {
                try {
                  var _ =
                      ThreadActivity.charging(
                          account,
                          () -> {
                            work.run();
                            return true;
                          });
                } finally {
                  lentCores.decrementAndGet();
                }
              });
    }
  }

  private synchronized LongConsumer accountOfThisThread() {
    return onThreads.stream()
        .filter(task -> task.thread == Thread.currentThread())
        .findAny()
        .map(task -> task.job.cpuAccount)
        .orElse(_ -> {});
  }

  /** Takes no more work, and waits a little for what it has. */
  @Override
  public void close() {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(CLOSING_SECONDS);
    while (!closeIfIdle() && System.nanoTime() < deadline) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
    }
  }

  /** Threads stay available until then, since a queued task may still have to clean up. */
  private synchronized boolean closeIfIdle() {
    closed = true;
    boolean idle = !ticking && allocator.activeTasks() == 0 && onThreads.isEmpty();
    if (idle) {
      pools.values().forEach(PriorityThreadPool::close);
    }
    return idle;
  }

  /** Tells the allocator of an event, and returns the tasks that the caller must start. */
  private synchronized List<Task<?>> decide(Runnable event) {
    try {
      allocator.advanceTo(System.nanoTime());
      event.run();
    } catch (Error e) {
      // A decision that was cut short could strand a task, so this must end the worker.
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), e);
      throw e;
    }
    var _ = busyShare();
    runningTasks = allocator.runningTasks();
    hasBacklog = allocator.hasBacklog();
    if (!ticking && allocator.needsTicks()) {
      ticking = true;
      threads(ThreadPriority.SERVING).execute(this::tickWhileNeeded);
    }
    List<Task<?>> decided = toStart;
    toStart = new ArrayList<>();
    return decided;
  }

  private void tickWhileNeeded() {
    do {
      LockSupport.parkNanos(FairShareOrder.MARGIN_NANOS);
      long now = System.nanoTime();
      startAll(decide(() -> allocator.tick(task -> ((Task<?>) task).isBlocked(now))));
    } while (keepsTicking());
  }

  private synchronized boolean keepsTicking() {
    ticking = allocator.needsTicks();
    return ticking;
  }

  private void startAll(List<Task<?>> tasks) {
    tasks.forEach(task -> threads(task.job.priority()).execute(() -> runFrom(task)));
  }

  private Executor threads(ThreadPriority priority) {
    return Objects.requireNonNull(pools.get(priority));
  }

  /** A thread whose task has ended takes the next itself, which spares waking another. */
  private void runFrom(Task<?> first) {
    List<Task<?>> next = first.run();
    while (!next.isEmpty() && next.getFirst().job.priority() == ThreadPriority.current()) {
      startAll(next.subList(1, next.size()));
      next = next.getFirst().run();
    }
    startAll(next);
  }

  private final class Decisions implements CoreAllocator.Actions {
    @Override
    public void start(ScheduledTask task) {
      toStart.add((Task<?>) task);
    }

    @Override
    public void wake(ScheduledTask task) {
      ((Task<?>) task).turn.release();
    }

    @Override
    public void drop(List<ScheduledTask> tasks) {
      threads(ThreadPriority.SERVING)
          .execute(
              () ->
                  tasks.forEach(
                      task ->
                          ((Task<?>) task)
                              .result.completeExceptionally(CancellationToken.cancelled())));
    }
  }

  private final class Task<T> extends ScheduledTask implements TaskCheckpoint {
    private final Function<TaskCheckpoint, T> work;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Semaphore turn = new Semaphore(0);
    private volatile @Nullable Thread thread;
    private Optional<ThreadActivity> activity = Optional.empty();
    private volatile Optional<ProcessorDemand.Account> account = Optional.empty();
    private ThreadPriority priority = ThreadPriority.SHORT_WORK;
    private boolean evicted;
    private long suspendedNanos;
    private final DiskWaits diskWaits = new DiskWaits();

    private final class DiskWaits extends DiskWaitObserver {
      final AtomicLong nanos = new AtomicLong();
      volatile boolean waiting;

      @Override
      protected void await(Runnable wait) {
        setWaiting(true);
        try {
          wait.run();
        } finally {
          setWaiting(false);
        }
      }

      private void setWaiting(boolean now) {
        waiting = now;
        startAll(decide(() -> allocator.setBlocked(Task.this, now)));
      }

      @Override
      protected void waited(long more) {
        nanos.addAndGet(more);
        noteDiskWait(more);
      }
    }

    Task(JobShare job, CancellationToken cancellation, Function<TaskCheckpoint, T> work) {
      super(job, cancellation);
      this.work = work;
    }

    /** Returns the tasks that start now that this one has ended. */
    List<Task<?>> run() {
      boolean again = false;
      try {
        attach();
        cancellation.check();
        result.complete(
            ThreadActivity.charging(
                job.cpuAccount, () -> diskWaits.observe(() -> work.apply(this))));
      } catch (RuntimeException | Error e) {
        evicted |= e instanceof TaskEvictedException;
        // A task that could not clean up must not run again.
        again = evicted && e.getSuppressed().length == 0;
        if (!again) {
          result.completeExceptionally(evicted ? e.getSuppressed()[0] : e);
        }
      }
      account.ifPresent(ProcessorDemand.Account::end);
      return detach(again);
    }

    private void attach() {
      priority = ThreadPriority.current();
      account = demand.accountOfThisThread();
      account.ifPresent(ProcessorDemand.Account::begin);
      synchronized (TaskScheduler.this) {
        thread = Thread.currentThread();
        activity =
            Optional.of(
                new ThreadActivity(
                    Thread.currentThread(),
                    () -> account.filter(ProcessorDemand.Account::isRunnable).isPresent()));
        evicted = false;
        onThreads.add(this);
      }
    }

    private List<Task<?>> detach(boolean again) {
      return decide(
          () -> {
            thread = null;
            activity = Optional.empty();
            onThreads.remove(this);
            allocator.ended(this, again);
          });
    }

    /** Work that the task has lent to an idle core comes here too, and only obeys cancellation. */
    @Override
    public void check() {
      cancellation.check();
      if (thread == Thread.currentThread()) {
        if (job.priority() != priority) {
          priority = job.priority();
          priority.lowerThisThread();
        }
        if (mustYield) {
          giveWay();
        }
      }
    }

    private void giveWay() {
      long start = System.nanoTime();
      startAll(
          decide(
              () -> {
                if (state == State.STOPPING) {
                  turn.release();
                }
                allocator.yielded(this);
              }));
      turn.acquireUninterruptibly();
      suspendedNanos += System.nanoTime() - start;
      cancellation.check();
      synchronized (TaskScheduler.this) {
        evicted = state == State.STOPPING;
      }
      if (evicted) {
        LOGGER.log(
            System.Logger.Level.INFO,
            "a task of attempt %d makes room for others, and runs again later"
                .formatted(job.attempt));
        throw new TaskEvictedException();
      }
    }

    @Override
    public long suspendedNanos() {
      return suspendedNanos;
    }

    @Override
    public long diskWaitNanos() {
      return diskWaits.nanos.get();
    }

    boolean isBlocked(long now) {
      return diskWaits.waiting || activity.filter(it -> it.isBlocked(now)).isPresent();
    }

    boolean hasStalled() {
      return activity.filter(ThreadActivity::hasStalled).isPresent() && state != State.SUSPENDED;
    }
  }
}
