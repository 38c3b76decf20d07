package io.stowage.catalog.state;

import io.stowage.catalog.access.Rights;
import io.stowage.catalog.access.User;
import io.stowage.catalog.job.Change;
import io.stowage.catalog.job.Failure;
import io.stowage.catalog.table.TableStore;
import io.stowage.model.access.UserLimit;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import java.util.Optional;

/**
 * Enforces the users' limits on what the catalog itself counts: idempotency keys and stored bytes.
 */
record Quotas(Rights rights, TableStore tables, JobBook book) {
  /**
   * Beyond this many keys in total, only users who have few keys get more, so that a few users
   * cannot lock out the rest.
   */
  private static final int CROWDED_KEYS = 1_000_000;

  private static final int FEW_KEYS = 2_000;
  private static final int MAX_KEYS = 1_500_000;

  /** Returns the reason to refuse a keyed job that has just been added, if there is one. */
  Optional<Failure> refusalOfKey(User user) {
    int own = book.keysOf(user.since());
    long limit = user.limit(UserLimit.MAX_JOB_KEYS);
    if (own > limit) {
      return refusal(
          "user \"%s\" has used %,d job keys in 24 hours; wait, or send the job without a key; %s"
              .formatted(user.name(), limit, UserLimit.MAX_JOB_KEYS.advice(user.name())));
    }
    if (book.keys() > (own <= FEW_KEYS ? MAX_KEYS : CROWDED_KEYS)) {
      return refusal(
          "the catalog is full, with %,d job keys; wait, or send the job without a key"
              .formatted(book.keys() - 1));
    }
    return Optional.empty();
  }

  /**
   * Throws if a change would take the table's owner beyond the limit. One that adds no rows, or
   * makes the table no larger, is always allowed.
   */
  void requireRoom(String writer, String table, Change change) {
    String name = tables.table(table).isPresent() ? rights.ownerOf(table) : writer;
    long limit = rights.find(name).orElseThrow().limit(UserLimit.MAX_STORED_BYTES);
    if (limit == UserLimit.UNLIMITED) {
      return;
    }
    long written = change.files().stream().mapToLong(DataFile::size).sum();
    long growth =
        switch (change) {
          case Change.Create _, Change.Append _ -> written;
          case Change.Replace _ -> written - tables.bytes(table);
          case Change.Rewrite _, Change.Drop _ -> 0;
        };
    if (growth > 0 && growth > limit - rights.ownedBy(name).mapToLong(tables::bytes).sum()) {
      throw new StowageException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "with table \"%s\", user \"%s\" would own more than %,d bytes; drop some tables; %s"
              .formatted(table, name, limit, UserLimit.MAX_STORED_BYTES.advice(name)));
    }
  }

  private static Optional<Failure> refusal(String message) {
    return Optional.of(new Failure(SqlState.INSUFFICIENT_RESOURCES, message));
  }
}
