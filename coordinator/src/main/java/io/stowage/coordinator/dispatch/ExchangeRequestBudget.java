package io.stowage.coordinator.dispatch;

/**
 * Counts the requests that the exchanges of all a coordinator's jobs make of each worker. A worker
 * keeps each until its task has run, so behind a slow link those of all jobs pile up. An exchange
 * that finds no room goes through relays, and so nobody waits for this. Safe for many threads.
 */
public final class ExchangeRequestBudget {
  private long claimed;

  /** The requests of the stages that one job runs at a time. Closing it frees them. */
  public final class Claim implements AutoCloseable {
    private final long limit;
    private long requests;

    private Claim(long limit) {
      this.limit = limit;
    }

    /** Adds requests, unless all claims together would then exceed the limit. */
    public boolean tryAdd(long more) {
      synchronized (ExchangeRequestBudget.this) {
        if (more > limit - claimed) {
          return false;
        }
        claimed += more;
        requests += more;
        return true;
      }
    }

    @Override
    public void close() {
      synchronized (ExchangeRequestBudget.this) {
        claimed -= requests;
        requests = 0;
      }
    }
  }

  /** An empty claim. The limit comes with it, since workers and coordinators come and go. */
  public Claim claim(long limit) {
    return new Claim(limit);
  }
}
