package io.stowage.coordinator.catalogclient;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogMember;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.function.Supplier;

/**
 * Repeats a catalog request whose reply was lost, which is safe because every request is
 * idempotent. After a few tries it throws {@link CatalogUnreachableException}.
 */
public final class RetryingCatalog implements Catalog {
  /** Few tries are needed, because the underlying client already waits out an election on each. */
  private static final int MOST_TRIES = 3;

  private final Catalog catalog;
  private volatile boolean isShutDown;
  private volatile boolean isSilent;

  public RetryingCatalog(Catalog catalog) {
    this.catalog = catalog;
  }

  @Override
  public <R> R call(CatalogRequest<R> request) {
    try {
      R reply = send(request);
      isSilent = false;
      return reply;
    } catch (StowageException e) {
      isSilent = e instanceof CatalogUnreachableException;
      throw e;
    }
  }

  /** Whether the call that ended last found the catalog unreachable. */
  public boolean isSilent() {
    return isSilent;
  }

  private <R> R send(CatalogRequest<R> request) {
    return withRetries(
        () -> {
          if (isShutDown) {
            throw CatalogUnreachableException.ofShutdown();
          }
          return catalog.call(request);
        });
  }

  @Override
  public List<CatalogMember> members() {
    return catalog.members();
  }

  static <R> R withRetries(Supplier<R> call) {
    for (int ask = 1; ; ask++) {
      try {
        return call.get();
      } catch (StowageException e) {
        if (e.state() == SqlState.CANNOT_CONNECT_NOW) {
          throw new CatalogUnreachableException(e.state(), String.valueOf(e.getMessage()));
        }
        if (e.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN
            && e.state() != SqlState.CONNECTION_FAILURE) {
          throw e;
        }
        if (ask == MOST_TRIES) {
          throw new CatalogUnreachableException(
              SqlState.STATEMENT_COMPLETION_UNKNOWN, String.valueOf(e.getMessage()));
        }
      }
    }
  }

  /**
   * Stops sending requests, so that unfinished jobs stay as they are for another coordinator to
   * take over.
   */
  public void shutDown() {
    isShutDown = true;
  }
}
