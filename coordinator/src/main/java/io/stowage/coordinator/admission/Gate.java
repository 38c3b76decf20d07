package io.stowage.coordinator.admission;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;

/**
 * A fair queue that bounds how many jobs run at once and how many wait. The next job to run belongs
 * to the user with the fewest running jobs. When the queue is full, the user with the most waiting
 * jobs loses the newest of them, so a flood from one user never displaces another's jobs. A user
 * who has jobs at n coordinators gets a turn here in every n-th round.
 */
public final class Gate {
  /** The weight of the latest job in the moving average of job durations. */
  private static final double RECENT_WEIGHT = 0.1;

  private static final double LONG_WAIT_NANOS = 1e9;

  private final int maxQueued;
  private final LongSupplier nanoClock;
  private final Map<String, Line> lines = new HashMap<>();
  private int capacity;
  private int running;
  private int queued;
  private Demand demand = Demand.NONE;
  private long turns;
  private long round;
  private double typicalNanos;

  public Gate(int capacity, int maxQueued, LongSupplier nanoClock) {
    this.capacity = capacity;
    this.maxQueued = maxQueued;
    this.nanoClock = nanoClock;
  }

  /** One user's jobs. */
  private static final class Line {
    private final String user;
    private final Deque<Place> waiting = new ArrayDeque<>();
    private int running;
    private long lastTurn;
    private long nextRound;

    Line(String user, long lastTurn, long nextRound) {
      this.user = user;
      this.nextRound = nextRound;
      this.lastTurn = lastTurn;
    }
  }

  private enum State {
    WAITING,
    RUNNING,
    GONE
  }

  /**
   * A job's position, first in the queue and then among the running jobs. Closing it frees that
   * position.
   */
  public final class Place implements AutoCloseable {
    private final Line line;
    private final CountDownLatch decided = new CountDownLatch(1);
    private State state = State.WAITING;
    private long startedAt;

    private Place(Line line) {
      this.line = line;
    }

    public boolean mayRun() {
      synchronized (Gate.this) {
        return state == State.RUNNING;
      }
    }

    /** Whether its user's other waiting jobs alone should take a second or more. */
    public boolean isFarBack() {
      synchronized (Gate.this) {
        return takeLong(line.waiting.size() - 1);
      }
    }

    /** Returns when the job may run. Throws SQLSTATE 53000 if it is pushed out of the queue. */
    public Place await() throws InterruptedException {
      decided.await();
      synchronized (Gate.this) {
        if (state != State.RUNNING) {
          throw refusal(line.user);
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
  public synchronized Place enter(String user) {
    if (isFull()) {
      Line own = lines.get(user);
      int share = own == null ? 1 : own.waiting.size() + 1;
      Line longest =
          lines.values().stream()
              .max(Comparator.comparingInt(line -> line.waiting.size()))
              .filter(line -> line.waiting.size() > share)
              .orElseThrow(() -> refusal(user));
      leave(longest.waiting.getLast());
    }
    Place place = new Place(lineOf(user));
    place.line.waiting.add(place);
    queued++;
    admit();
    return place;
  }

  /** Whether a job that came now would probably wait long, or be refused. */
  public synchronized boolean isCrowded() {
    return isFull() || takeLong(queued);
  }

  public synchronized boolean isIdle() {
    return lines.isEmpty();
  }

  private boolean isFull() {
    return running >= capacity && queued >= maxQueued;
  }

  private boolean takeLong(int jobs) {
    return typicalNanos * jobs / capacity >= LONG_WAIT_NANOS;
  }

  /** Starts a job that was already admitted by an earlier coordinator, even beyond the capacity. */
  public synchronized Place readmit(String user) {
    Place place = new Place(lineOf(user));
    start(place);
    return place;
  }

  /** Changes the capacity. If it shrinks, the jobs that are already running still finish. */
  public synchronized void resize(int jobsAtOnce, Demand everywhere) {
    capacity = jobsAtOnce;
    demand = everywhere;
    admit();
  }

  private Line lineOf(String user) {
    return lines.computeIfAbsent(user, _ -> new Line(user, turns++, round + 1));
  }

  private void admit() {
    while (running < capacity && queued > 0) {
      Line next =
          lines.values().stream()
              .filter(line -> !line.waiting.isEmpty())
              .min(
                  Comparator.<Line>comparingInt(line -> line.running * demand.linesOf(line.user))
                      .thenComparingLong(line -> line.nextRound)
                      .thenComparingLong(line -> line.lastTurn))
              .orElseThrow();
      queued--;
      start(next.waiting.remove());
    }
  }

  private void start(Place place) {
    running++;
    place.line.running++;
    place.line.lastTurn = turns++;
    round = Math.max(round, place.line.nextRound);
    place.line.nextRound = round + demand.linesOf(place.line.user);
    place.state = State.RUNNING;
    place.startedAt = nanoClock.getAsLong();
    place.decided.countDown();
  }

  private synchronized void leave(Place place) {
    Line line = place.line;
    switch (place.state) {
      case WAITING -> {
        line.waiting.removeLastOccurrence(place);
        queued--;
      }
      case RUNNING -> {
        running--;
        line.running--;
        typicalNanos += RECENT_WEIGHT * (nanoClock.getAsLong() - place.startedAt - typicalNanos);
      }
      case GONE -> {}
    }
    place.state = State.GONE;
    place.decided.countDown();
    if (line.running == 0 && line.waiting.isEmpty()) {
      lines.remove(line.user, line);
    }
    admit();
  }

  /** The error suggests retrying when half of the jobs that are now waiting should have run. */
  private StowageException refusal(String user) {
    Line own = lines.get(user);
    long seconds = Math.max(1, Math.round(typicalNanos * (queued / 2.0 + 1) / capacity / 1e9));
    return new StowageException(
        SqlState.INSUFFICIENT_RESOURCES,
        "the queue is full: %d jobs are running and %d are waiting, %d of them %s's; retry in about %d s"
            .formatted(running, queued, own == null ? 0 : own.waiting.size(), user, seconds));
  }
}
