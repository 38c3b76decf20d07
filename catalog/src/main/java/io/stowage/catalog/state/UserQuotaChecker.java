package io.stowage.catalog.state;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.schema.CatalogMemoryLimit;
import io.stowage.catalog.schema.TableHistory;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.UserLimit;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Table;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * Enforces the users' limits on what the catalog itself counts: idempotency keys and stored bytes.
 */
record UserQuotaChecker(
    ObjectDirectory directory,
    AccessControl accessControl,
    TableMetadataStore tables,
    JobRecordStore jobStore,
    TableHistory history,
    IntSupplier clusterVersion) {
  /**
   * Beyond this many keys in total, only users who have few keys get more, so that a few users
   * cannot lock out the rest.
   */
  private static final int CROWDED_KEYS = 1_000_000;

  private static final int FEW_KEYS = 2_000;
  private static final int MAX_KEYS = 1_500_000;

  /**
   * The row counts and types that keys keep get this much room, as a part of the catalog's
   * capacity.
   */
  private static final int CAPACITY_PER_EXTRA_BYTE = 4;

  private static final long MOST_EXTRA_BYTES = 1 << 30;

  /** Returns the reason to refuse a keyed job that has just been added, if there is one. */
  Optional<JobFailure> refusalOfKey(CatalogUser user, SubmissionFingerprint kept, long capacity) {
    int own = jobStore.keysOf(user.since());
    long limit = user.limit(UserLimit.MAX_JOB_KEYS);
    if (own > limit) {
      return refusal(
          "user \"%s\" has used %,d job keys in 24 hours; wait, or send the job without a key; %s"
              .formatted(user.name(), limit, UserLimit.MAX_JOB_KEYS.advice(user.name())));
    }
    // One user can take half of the room, the next a quarter, and so on.
    if (kept.extraBytes() > 0
        && capacity != CatalogMemoryLimit.NONE
        && jobStore.keysExceedShareOf(
            Math.min(capacity / CAPACITY_PER_EXTRA_BYTE, MOST_EXTRA_BYTES), user.since())) {
      return refusal(
          "the catalog has no more room for the row counts and parameter types that the job keys of user \"%s\" keep; wait, send the job without a key, or give its members more memory"
              .formatted(user.name()));
    }
    if (jobStore.keys() > (own <= FEW_KEYS ? MAX_KEYS : CROWDED_KEYS)) {
      return refusal(
          "the catalog is full, with %,d job keys; wait, or send the job without a key"
              .formatted(jobStore.keys() - 1));
    }
    return Optional.empty();
  }

  /**
   * Throws if a change would take the table's owner beyond the limit. One that adds no rows, or
   * makes the table no larger, is always allowed, and so is the refresh of a second layout. Files
   * that a retention keeps still count.
   */
  void requireRoom(String writer, String table, TableChange change) {
    String name = tables.table(table).isPresent() ? accessControl.ownerOf(table) : writer;
    if (table.equals(Privilege.AUDIT)
        || accessControl.find(name).orElseThrow().limit(UserLimit.MAX_STORED_BYTES)
            == UserLimit.UNLIMITED) {
      return;
    }
    long written = change.files().stream().mapToLong(DataFile::size).sum();
    long growth =
        switch (change) {
          case TableChange.Create _, TableChange.Append _ -> written;
          case TableChange.Replace _, TableChange.ConvertFields _ ->
              written - (history.isGuaranteed(table) ? 0 : tables.bytes(table));
          case TableChange.BuildLayout build ->
              build.automatic() || build.replaces().isPresent() ? 0 : written;
          case TableChange.ChangeRows rows ->
              rows.added().files().stream().mapToLong(DataFile::size).sum();
          case TableChange.Rewrite _ -> keepsOldLayout(writer, table) ? written : 0;
          case TableChange.AlterFields _,
              TableChange.Truncate _,
              TableChange.Drop _,
              TableChange.Compact _,
              TableChange.ExtendLayout _,
              TableChange.DropLayout _ ->
              0;
        };
    requireRoom(name, growth, "table \"%s\"".formatted(directory.nameOf(table)));
  }

  private boolean keepsOldLayout(String writer, String table) {
    return clusterVersion.getAsInt() >= SoftwareRelease.OWNED_HISTORY_VERSION
        && history.isGuaranteed(table)
        && !writer.equals(UserIdentity.SYSTEM.name());
  }

  /** Likewise, for files that a table takes over. A clone counts in full, as its source may go. */
  void requireRoomToShare(String owner, long growth) {
    requireRoom(owner, growth, "this table");
  }

  /** Likewise, for the object with this key and the versions that its retention keeps. */
  void requireRoomToOwn(String owner, String key) {
    if (clusterVersion.getAsInt() >= SoftwareRelease.LIMITED_GIFTS_VERSION
        && tables.table(key).isPresent()) {
      String name = directory.nameOf(key);
      requireRoom(
          owner,
          tables.bytes(key) + history.retention().bytesPaidFor(directory.idOf(name)),
          "table \"%s\"".formatted(name));
    }
  }

  private void requireRoom(String name, long growth, String cause) {
    CatalogUser owner = accessControl.find(name).orElseThrow();
    long limit = owner.limit(UserLimit.MAX_STORED_BYTES);
    long retained = history.retention().bytesPaidBy(owner.principal());
    if (growth > 0 && limit != UserLimit.UNLIMITED && exceeds(name, limit - growth - retained)) {
      throw new StowageException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "with %s, user \"%s\" would own more than %,d bytes; drop some tables%s; %s"
              .formatted(
                  cause,
                  name,
                  limit,
                  retained > 0 ? " with PURGE, or shorten their retention" : "",
                  UserLimit.MAX_STORED_BYTES.advice(name)));
    }
  }

  private boolean exceeds(String user, long bytes) {
    if (clusterVersion.getAsInt() < SoftwareRelease.STRICT_RIGHTS_VERSION) {
      return bytesByName(user) > bytes;
    }
    // The plain sum counts shared files twice, but is cheap, and mostly settles the question.
    return accessControl.owners().ownedBy(user).mapToLong(tables::bytes).sum() > bytes
        && accessControl.owners().ownedBy(user).mapToLong(this::countedBytes).sum() > bytes;
  }

  /** A transaction's copy shares files with its table, and counts as what its COMMIT would add. */
  private long countedBytes(String key) {
    String name = directory.nameOf(key);
    Optional<Table> copy = tables.table(key);
    if (!StorageKeys.isPrivate(key) || ObjectNames.isTemporary(name) || copy.isEmpty()) {
      return tables.bytes(key);
    }
    String original = StorageKeys.of(0, directory.idOf(directory.scopedNameOf(key)));
    if (clusterVersion.getAsInt() >= SoftwareRelease.LIMITED_GIFTS_VERSION
        && tables.table(original).isPresent()
        && !accessControl.ownerOf(original).equals(accessControl.ownerOf(key))) {
      return tables.bytes(key);
    }
    long written =
        tables
            .manifest(key)
            .orElseThrow()
            .allFiles()
            .filter(file -> file.id().attempt() > StorageKeys.workspaceOf(key))
            .filter(file -> tables.replicas().tablesOf(file.id()).allMatch(StorageKeys::isPrivate))
            .mapToLong(DataFile::size)
            .sum();
    String published = directory.keyOf(name);
    boolean replaces =
        tables
            .table(published)
            .filter(old -> old.layoutVersion() != copy.get().layoutVersion())
            .isPresent();
    boolean isExact = clusterVersion.getAsInt() >= SoftwareRelease.OWNED_HISTORY_VERSION;
    String namesake = StorageKeys.of(StorageKeys.workspaceOf(key), directory.idOf(name));
    boolean livesOn = !namesake.equals(key) && tables.table(namesake).isPresent();
    long growth = tables.bytes(key) - (livesOn && isExact ? 0 : tables.bytes(published));
    long counted = replaces ? Math.clamp(growth, 0, written) : written;
    if (!isExact) {
      return counted;
    }
    // CLONE, RESTORE and UNDROP give a table files without writing any. A rename gives it none.
    return tables
            .table(original)
            .filter(old -> old.layoutVersion() == copy.get().layoutVersion())
            .isPresent()
        ? counted
        : Math.max(counted, Math.min(growth, tables.bytes(key) - tables.bytes(original)));
  }

  /** As older logs were applied: of all the tables and copies of one name, the largest counts. */
  private long bytesByName(String user) {
    Map<String, Long> bytes = new HashMap<>();
    accessControl
        .owners()
        .ownedBy(user)
        .forEach(
            key -> {
              String name = directory.nameOf(key);
              bytes.merge(ObjectNames.isTemporary(name) ? key : name, tables.bytes(key), Math::max);
            });
    return bytes.values().stream().mapToLong(Long::longValue).sum();
  }

  private static Optional<JobFailure> refusal(String message) {
    return Optional.of(new JobFailure(SqlState.INSUFFICIENT_RESOURCES, message));
  }
}
