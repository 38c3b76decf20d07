package io.stowage.coordinator.job;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogMember;
import io.stowage.catalog.request.Request;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.function.Supplier;

/**
 * Repeats a catalog request whose reply was lost, which is safe because every request is
 * idempotent. After a few tries it throws {@link Silence}.
 */
public final class InsistentCatalog implements Catalog {
  /** Few tries are needed, because the underlying client already waits out an election on each. */
  private static final int ASKS = 3;

  private final Catalog catalog;
  private volatile boolean hungUp;

  public InsistentCatalog(Catalog catalog) {
    this.catalog = catalog;
  }

  @Override
  public <R> R call(Request<R> request) {
    return insist(
        () -> {
          if (hungUp) {
            throw Silence.ofShutdown();
          }
          return catalog.call(request);
        });
  }

  @Override
  public List<CatalogMember> members() {
    return catalog.members();
  }

  static <R> R insist(Supplier<R> call) {
    for (int ask = 1; ; ask++) {
      try {
        return call.get();
      } catch (StowageException e) {
        if (e.state() == SqlState.CANNOT_CONNECT_NOW) {
          throw new Silence(e.state(), String.valueOf(e.getMessage()));
        }
        if (e.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN
            && e.state() != SqlState.CONNECTION_FAILURE) {
          throw e;
        }
        if (ask == ASKS) {
          throw new Silence(SqlState.STATEMENT_COMPLETION_UNKNOWN, String.valueOf(e.getMessage()));
        }
      }
    }
  }

  /**
   * Stops sending requests, so that unfinished jobs stay as they are for another coordinator to
   * take over.
   */
  public void hangUp() {
    hungUp = true;
  }
}
