package io.stowage.coordinator.node;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.LoginAccount;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.UserLimit;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/**
 * Looks up the passwords of created users. Nothing is cached, so a change holds everywhere as soon
 * as its statement returns.
 */
public final class LoginAccountLookup {
  /**
   * These callers are not authenticated yet, and would pile up while the catalog is unreachable.
   */
  private static final int MOST_AT_ONCE = 1024;

  private final Catalog catalog;
  private final Semaphore asking = new Semaphore(MOST_AT_ONCE);

  public LoginAccountLookup(Catalog catalog) {
    this.catalog = catalog;
  }

  public Optional<LoginAccount> accountOf(String name) {
    if (!asking.tryAcquire()) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW, "too many users are logging in; try again shortly");
    }
    try {
      return catalog
          .call(new CatalogQuery.ReadUser(name))
          .flatMap(
              user ->
                  user.loginPassword()
                      .map(
                          password ->
                              new LoginAccount(
                                  user.principal(),
                                  password,
                                  user.superuser(),
                                  user.limit(UserLimit.MAX_SESSIONS))));
    } catch (StowageException e) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "the catalog, which keeps the users, does not answer; try again shortly",
          e);
    } finally {
      asking.release();
    }
  }
}
