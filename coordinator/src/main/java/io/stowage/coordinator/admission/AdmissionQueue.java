package io.stowage.coordinator.admission;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.scheduling.JobUrgency;
import io.stowage.model.scheduling.ResourcePool;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A fair queue that bounds how many jobs run at once and how many wait. The next job to run belongs
 * to the pool that runs the fewest for its share. Within that pool it is one that might miss its
 * deadline, or else belongs to the user with the fewest running jobs. A user's own jobs go by
 * priority. When the queue is full, the user with the most waiting jobs loses the newest of them,
 * so a flood from one user never displaces another's jobs. A user who has jobs at n coordinators
 * gets a turn here in every n-th round.
 *
 * <p>A job whose plan shows it to be large goes back into the queue if large jobs hold three
 * quarters of the places, unless its user has none of them.
 *
 * <p>Estimates can be wrong, so long jobs may still hold every place for hours. So in a queue
 * {@linkplain #ofJobs of jobs}, a job whose user runs none that is as urgent starts beyond the
 * capacity while few of the running jobs are short. The workers then let that job pass the long
 * ones. If it is long too, the next must wait a little longer, so the surplus grows ever more
 * slowly.
 */
public final class AdmissionQueue {
  /** The weight of the latest job in the moving average of job durations. */
  private static final double RECENT_WEIGHT = 0.1;

  private static final double LONG_WAIT_NANOS = 1e9;

  /** A job counts as short for this long, and for a quarter more for each job beyond capacity. */
  private static final long SHORT_NANOS = 1_000_000_000L;

  private static final int PLACES_PER_SHORT_JOB = 8;
  private static final int FEWEST_SHORT_JOBS = 2;
  private static final int MOST_BEYOND_CAPACITY = 128;

  /** So many jobs in a row may go first for their deadlines, so that the others never starve. */
  private static final int MOST_OVERTAKINGS = 15;

  private static final Comparator<Ticket> BY_DEADLINE =
      Comparator.comparing((Ticket ticket) -> ticket.urgency.deadline().orElse(Instant.MAX))
          .thenComparingLong(ticket -> ticket.number);

  private static final Comparator<Ticket> BY_PRIORITY =
      Comparator.comparing((Ticket ticket) -> ticket.urgency.priority())
          .thenComparingLong(ticket -> ticket.number);

  /** The waiting jobs that have deadlines. */
  private final NavigableSet<Ticket> withDeadlines = new TreeSet<>(BY_DEADLINE);

  private PoolDirectory pools = new PoolDirectory(List.of(), "", false, Set.of());
  private int overtakings;
  private int largeJobs;
  private final int maxQueued;
  private final PlaceRule placeRule;
  private final LongSupplier nanoClock;
  private final Map<String, UserQueue> userQueues = new HashMap<>();

  /** In the order in which they started. */
  private final SequencedSet<Ticket> started = new LinkedHashSet<>();

  private final boolean makesRoomForShortJobs;
  private int capacity;
  private int running;
  private int queued;
  private ClusterJobCounts demand = ClusterJobCounts.NONE;
  private long turns;
  private long round;
  private double typicalNanos;

  public AdmissionQueue(int capacity, int maxQueued, LongSupplier nanoClock) {
    this(capacity, (_, _) -> true, maxQueued, nanoClock);
  }

  /** A queue in which no user can take all places, however long that user's work runs. */
  public AdmissionQueue(int capacity, PlaceRule placeRule, int maxQueued, LongSupplier nanoClock) {
    this(capacity, placeRule, maxQueued, nanoClock, false);
  }

  /** A queue that always has room for short jobs. */
  public static AdmissionQueue ofJobs(int capacity, int maxQueued, LongSupplier nanoClock) {
    return new AdmissionQueue(capacity, (_, _) -> true, maxQueued, nanoClock, true);
  }

  private AdmissionQueue(
      int capacity,
      PlaceRule placeRule,
      int maxQueued,
      LongSupplier nanoClock,
      boolean makesRoomForShortJobs) {
    this.makesRoomForShortJobs = makesRoomForShortJobs;
    this.placeRule = placeRule;
    this.capacity = capacity;
    this.maxQueued = maxQueued;
    this.nanoClock = nanoClock;
  }

  /** Whether a user may take a free place, given the places that are taken. */
  public interface PlaceRule {
    boolean mayTake(int takenByUser, int takenByAll);
  }

  /** One user's jobs. */
  private static final class UserQueue {
    private final String user;
    private final NavigableSet<Ticket> waiting = new TreeSet<>(BY_PRIORITY);
    private final Set<Ticket> started = new HashSet<>();
    private long lastTurn;
    private long nextRound;

    UserQueue(String user, long lastTurn, long nextRound) {
      this.user = user;
      this.nextRound = nextRound;
      this.lastTurn = lastTurn;
    }
  }

  private enum TicketState {
    WAITING,
    RUNNING,
    GONE
  }

  /**
   * A job's position, first in the queue and then among the running jobs. Closing it frees that
   * position.
   */
  public final class Ticket implements AutoCloseable {
    private final UserQueue userQueue;
    private Optional<String> keptPool = Optional.empty();
    private boolean isLarge;
    private boolean standsAside;
    private volatile CountDownLatch decided = new CountDownLatch(1);
    private final JobUrgency urgency;
    private final Instant arrival;
    private final long enteredAt = nanoClock.getAsLong();
    private final long number = turns++;
    private TicketState state = TicketState.WAITING;
    private long startedAt;

    private Ticket(UserQueue userQueue, JobUrgency urgency, Instant arrival) {
      this.userQueue = userQueue;
      this.urgency = urgency;
      this.arrival = arrival;
    }

    public ResourcePool pool() {
      synchronized (AdmissionQueue.this) {
        return keptPool.map(pools::named).orElseGet(() -> pools.poolOf(userQueue.user));
      }
    }

    /** Ties the job to the pool in which the catalog has recorded it, wherever its user goes. */
    public void keepPool(String name) {
      synchronized (AdmissionQueue.this) {
        boolean changes = !pool().name().equals(name);
        keptPool = Optional.of(name);
        if (changes) {
          admit();
        }
      }
    }

    /** Says that the running job is large. Returns false if it must now wait again. */
    public boolean tryRunAsLarge() {
      synchronized (AdmissionQueue.this) {
        boolean runs = isLarge || queued >= maxQueued || mayStartLarge(userQueue);
        if (!runs) {
          stopRunning(this);
          decided = new CountDownLatch(1);
        }
        largeJobs += runs && !isLarge ? 1 : 0;
        isLarge = true;
        if (!runs) {
          startWaiting(this);
        }
        return runs;
      }
    }

    /**
     * Leaves the running job's place to others, if the queue has room for it. It gets none again
     * before it calls {@link #stepBackIn}.
     */
    public void stepAside() {
      synchronized (AdmissionQueue.this) {
        if (state == TicketState.RUNNING && queued < maxQueued) {
          stopRunning(this);
          decided = new CountDownLatch(1);
          standsAside = true;
          startWaiting(this);
        }
      }
    }

    public void stepBackIn() {
      synchronized (AdmissionQueue.this) {
        if (standsAside) {
          standsAside = false;
          admit();
        }
      }
    }

    private boolean isAtRisk() {
      return urgency.isAtRisk(arrival, arrival.plusNanos(nanoClock.getAsLong() - enteredAt));
    }

    /** Whether it may start beyond the capacity, if there is room for short jobs. */
    private boolean outranksOwnJobs() {
      return userQueue.started.stream()
          .allMatch(
              other ->
                  urgency.priority().compareTo(other.urgency.priority()) < 0
                      || (isAtRisk() && !other.isAtRisk()));
    }

    public boolean mayRun() {
      synchronized (AdmissionQueue.this) {
        return state == TicketState.RUNNING;
      }
    }

    /** Whether its user's other waiting jobs alone should take a second or more. */
    public boolean isFarBack() {
      synchronized (AdmissionQueue.this) {
        return takeLong(userQueue.waiting.size() - 1);
      }
    }

    /** Says why the job has not started, as the end of "it is waiting for". */
    public String describeWait() {
      synchronized (AdmissionQueue.this) {
        ResourcePool pool = pool();
        if (runningByPool().getOrDefault(pool, 0) >= pools.placesOf(pool)) {
          return "a place in pool %s, which runs %d jobs at a time"
              .formatted(pool.name(), pool.maxJobs());
        }
        return "its turn: the coordinator runs %d jobs at a time, and %s has %d running and %d of the %d in the queue"
            .formatted(
                capacity,
                userQueue.user,
                userQueue.started.size(),
                userQueue.waiting.size(),
                queued);
      }
    }

    /** Returns when the job may run. Throws SQLSTATE 53000 if it is pushed out of the queue. */
    public Ticket await() throws InterruptedException {
      decided.await();
      synchronized (AdmissionQueue.this) {
        if (state != TicketState.RUNNING) {
          throw refusal(userQueue.user);
        }
      }
      return this;
    }

    @Override
    public void close() {
      leave(this);
    }
  }

  /**
   * Queues a job. Throws SQLSTATE 53000 if the queue is full and this user has a fair share of it.
   */
  public synchronized Ticket enter(String user, JobUrgency urgency, Instant now) {
    if (isFull() || (queued >= maxQueued && !mayTakePlace(user))) {
      UserQueue own = userQueues.get(user);
      int share = own == null ? 1 : own.waiting.size() + 1;
      UserQueue longest =
          userQueues.values().stream()
              .max(Comparator.comparingInt(userQueue -> userQueue.waiting.size()))
              .filter(userQueue -> userQueue.waiting.size() > share)
              .orElseThrow(() -> refusal(user));
      leave(longest.waiting.getLast());
    }
    Ticket ticket = new Ticket(queueOf(user), urgency, now);
    startWaiting(ticket);
    return ticket;
  }

  /** Likewise, for a job of normal priority without a deadline. */
  public Ticket enter(String user) {
    return enter(user, JobUrgency.NORMAL, Instant.EPOCH);
  }

  /** Whether a job that came now would probably wait long, or be refused. */
  public synchronized boolean isCrowded() {
    return isFull() || takeLong(queued);
  }

  public synchronized boolean isIdle() {
    return userQueues.isEmpty();
  }

  public synchronized int runningJobs() {
    return running;
  }

  public synchronized int queuedJobs() {
    return queued;
  }

  private boolean mayTakePlace(String user) {
    UserQueue own = userQueues.get(user);
    return placeRule.mayTake(own == null ? 0 : own.started.size(), running)
        && runningByPool().getOrDefault(pools.poolOf(user), 0) < pools.placesOf(pools.poolOf(user));
  }

  private boolean isFull() {
    return running >= capacity && queued >= maxQueued;
  }

  private boolean takeLong(int jobs) {
    return typicalNanos * jobs / capacity >= LONG_WAIT_NANOS;
  }

  /** Starts a job that was already admitted by an earlier coordinator, even beyond the capacity. */
  public synchronized Ticket readmit(String user, String pool) {
    Ticket ticket = new Ticket(queueOf(user), JobUrgency.NORMAL, Instant.EPOCH);
    ticket.keptPool = Optional.of(pool);
    start(ticket);
    return ticket;
  }

  /** Whether a pool limits how many jobs run at once. */
  public synchronized boolean limitsJobsOf(String pool) {
    return pools.named(pool).limitsJobs();
  }

  /** Queues a job that had been waiting at an earlier coordinator, even if this queue is full. */
  public synchronized Ticket reenter(
      String user, String pool, JobUrgency urgency, Instant submitted) {
    Ticket ticket = new Ticket(queueOf(user), urgency, submitted);
    ticket.keptPool = Optional.of(pool);
    startWaiting(ticket);
    return ticket;
  }

  /**
   * Changes the capacity. If it shrinks, the jobs that are already running still finish. It also
   * notices that running jobs have become long, so it should be called often.
   */
  public synchronized void resize(int jobsAtOnce, ClusterJobCounts everywhere) {
    capacity = jobsAtOnce;
    demand = everywhere;
    admit();
  }

  public synchronized void setPools(PoolDirectory latest) {
    pools = latest;
    admit();
  }

  private boolean hasRoomForShortJob() {
    int surplus = running - capacity;
    if (!makesRoomForShortJobs || surplus >= MOST_BEYOND_CAPACITY) {
      return false;
    }
    long now = nanoClock.getAsLong();
    long shortNanos = SHORT_NANOS + SHORT_NANOS * surplus / 4;
    long shortJobs =
        started.reversed().stream().takeWhile(job -> now - job.startedAt < shortNanos).count();
    return shortJobs < Math.max(FEWEST_SHORT_JOBS, capacity / PLACES_PER_SHORT_JOB);
  }

  private UserQueue queueOf(String user) {
    return userQueues.computeIfAbsent(user, _ -> new UserQueue(user, turns++, round + 1));
  }

  private void admit() {
    while (queued > 0 && (running < capacity || hasRoomForShortJob())) {
      Optional<Ticket> next = next();
      if (next.isEmpty()) {
        return;
      }
      stopWaiting(next.get());
      start(next.get());
    }
  }

  private Optional<Ticket> next() {
    Map<ResourcePool, Integer> busy = runningByPool();
    Predicate<ResourcePool> hasPlace = pool -> busy.getOrDefault(pool, 0) < pools.placesOf(pool);
    Predicate<Ticket> mayStart =
        ticket ->
            !ticket.standsAside
                && hasPlace.test(ticket.pool())
                && (!ticket.isLarge || mayStartLarge(ticket.userQueue))
                && placeRule.mayTake(ticket.userQueue.started.size(), running)
                && (running < capacity || ticket.outranksOwnJobs());
    Comparator<Ticket> byPool =
        Comparator.comparingDouble(
            ticket -> (double) busy.getOrDefault(ticket.pool(), 0) / ticket.pool().share());
    Comparator<UserQueue> byUser =
        Comparator.<UserQueue>comparingInt(
                own -> own.started.size() * demand.coordinatorsUsedBy(own.user))
            .thenComparingLong(own -> own.nextRound)
            .thenComparingLong(own -> own.lastTurn);
    Optional<Ticket> inTurn =
        userQueues.values().stream()
            .flatMap(own -> firstWaitingOf(own, hasPlace))
            .filter(mayStart)
            .min(byPool.thenComparing(ticket -> ticket.userQueue, byUser));
    Optional<Ticket> atRisk =
        withDeadlines.stream()
            .filter(Ticket::isAtRisk)
            .filter(mayStart)
            .min(byPool.thenComparing(BY_DEADLINE))
            .filter(
                ticket ->
                    inTurn.isEmpty()
                        || (overtakings < MOST_OVERTAKINGS
                            && byPool.compare(ticket, inTurn.get()) <= 0));
    if (inTurn.isPresent()) {
      overtakings = atRisk.isPresent() ? overtakings + 1 : 0;
    }
    return atRisk.or(() -> inTurn);
  }

  private Map<ResourcePool, Integer> runningByPool() {
    Map<ResourcePool, Integer> busy = new HashMap<>();
    started.forEach(ticket -> busy.merge(ticket.pool(), 1, Integer::sum));
    return busy;
  }

  private boolean mayStartLarge(UserQueue own) {
    return largeJobs < capacity - capacity / 4
        || own.started.stream().noneMatch(job -> job.isLarge);
  }

  private Stream<Ticket> firstWaitingOf(UserQueue own, Predicate<ResourcePool> hasPlace) {
    boolean anySize = own.waiting.isEmpty() || mayStartLarge(own);
    return own.waiting.stream()
        .filter(ticket -> !ticket.standsAside)
        .filter(ticket -> (anySize || !ticket.isLarge) && hasPlace.test(ticket.pool()))
        .limit(1);
  }

  private void startWaiting(Ticket ticket) {
    ticket.state = TicketState.WAITING;
    ticket.userQueue.waiting.add(ticket);
    if (ticket.urgency.deadline().isPresent()) {
      withDeadlines.add(ticket);
    }
    queued++;
    admit();
  }

  private void stopRunning(Ticket ticket) {
    running--;
    largeJobs -= ticket.isLarge ? 1 : 0;
    ticket.userQueue.started.remove(ticket);
    started.remove(ticket);
  }

  private void stopWaiting(Ticket ticket) {
    ticket.userQueue.waiting.remove(ticket);
    withDeadlines.remove(ticket);
    queued--;
  }

  private void start(Ticket ticket) {
    ticket.keptPool = ticket.keptPool.or(() -> Optional.of(ticket.pool().name()));
    running++;
    largeJobs += ticket.isLarge ? 1 : 0;
    ticket.userQueue.started.add(ticket);
    ticket.userQueue.lastTurn = turns++;
    round = Math.max(round, ticket.userQueue.nextRound);
    ticket.userQueue.nextRound = round + demand.coordinatorsUsedBy(ticket.userQueue.user);
    ticket.state = TicketState.RUNNING;
    ticket.startedAt = nanoClock.getAsLong();
    started.add(ticket);
    ticket.decided.countDown();
  }

  private synchronized void leave(Ticket ticket) {
    UserQueue userQueue = ticket.userQueue;
    switch (ticket.state) {
      case WAITING -> stopWaiting(ticket);
      case RUNNING -> {
        stopRunning(ticket);
        pools.jobEnded(ticket.pool());
        typicalNanos += RECENT_WEIGHT * (nanoClock.getAsLong() - ticket.startedAt - typicalNanos);
      }
      case GONE -> {}
    }
    ticket.state = TicketState.GONE;
    ticket.decided.countDown();
    if (userQueue.started.isEmpty() && userQueue.waiting.isEmpty()) {
      userQueues.remove(userQueue.user, userQueue);
    }
    admit();
  }

  /** The error suggests retrying when half of the jobs that are now waiting should have run. */
  private StowageException refusal(String user) {
    UserQueue own = userQueues.get(user);
    long seconds = Math.max(1, Math.round(typicalNanos * (queued / 2.0 + 1) / capacity / 1e9));
    return new StowageException(
        SqlState.INSUFFICIENT_RESOURCES,
        "the queue is full: %d jobs are running and %d are waiting, %d of them %s's; retry in about %d s"
            .formatted(running, queued, own == null ? 0 : own.waiting.size(), user, seconds));
  }
}
