package io.stowage.catalog.client;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.SnapshotQuery;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * Answers every listing of one statement as of one moment, that of its first. Otherwise a table
 * that is renamed between two pages, or between the lists of rights and of tables, would be listed
 * twice or not at all. Changes never make a reader start again; only a lost snapshot does. For one
 * thread.
 */
public final class SnapshotCatalog implements Catalog, AutoCloseable {
  private static final int MOST_ATTEMPTS = 10;

  private final Catalog catalog;
  private final UserIdentity user;
  private OptionalLong snapshot = OptionalLong.empty();
  private boolean hasListed;
  private boolean failed;
  private boolean lost;

  private SnapshotCatalog(Catalog catalog, UserIdentity user) {
    this.catalog = catalog;
    this.user = user;
  }

  /** Does work that only reads, perhaps more than once. Its result must not read any later. */
  public static <T> T read(Catalog catalog, UserIdentity user, Function<Catalog, T> work) {
    if (catalog instanceof SnapshotCatalog) {
      return work.apply(catalog);
    }
    for (int attempt = 1; ; attempt++) {
      var frozen = new SnapshotCatalog(catalog, user);
      try {
        return work.apply(frozen);
      } catch (StowageException e) {
        if (!frozen.lost || attempt == MOST_ATTEMPTS) {
          throw e;
        }
      } finally {
        frozen.close();
      }
    }
  }

  /**
   * Answers as of the moment at which the job with this token next begins. Until then, and if the
   * leader changes, the snapshot counts as {@linkplain #isLost lost}.
   */
  public static SnapshotCatalog atBegin(Catalog catalog, UserIdentity user, String token) {
    var frozen = new SnapshotCatalog(catalog, user);
    frozen.snapshot =
        OptionalLong.of(catalog.call(new CatalogQuery.OpenListingSnapshotAtBegin(token)));
    return frozen;
  }

  /** Whether a call has failed because the leader does not have the snapshot. */
  public boolean isLost() {
    return lost;
  }

  /** Whether more than the user's own rights has been read from a snapshot through this catalog. */
  public static boolean hasListed(Catalog catalog) {
    return catalog instanceof SnapshotCatalog frozen && frozen.hasListed;
  }

  @Override
  public <R> R call(CatalogRequest<R> request) {
    if (!(request instanceof CatalogQuery<R> query && SnapshotQuery.covers(query))) {
      return catalog.call(request);
    }
    long id = snapshot.orElseGet(() -> catalog.call(new CatalogQuery.OpenListingSnapshot(user)));
    snapshot = OptionalLong.of(id);
    hasListed |= !(query instanceof CatalogQuery.ReadVisibility);
    try {
      return catalog.call(new SnapshotQuery<>(id, query));
    } catch (StowageException e) {
      lost = e.state() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;
      failed = true;
      throw e;
    }
  }

  @Override
  public List<CatalogMember> members() {
    return catalog.members();
  }

  /** After a call that may have gone unanswered, it is not worth waiting as long again. */
  @Override
  public void close() {
    if (failed) {
      return;
    }
    try {
      snapshot.ifPresent(id -> catalog.call(new CatalogQuery.CloseListingSnapshot(id)));
    } catch (StowageException _) {
      // The member forgets it by itself.
    }
    snapshot = OptionalLong.empty();
  }
}
