package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.GrantStore;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Refuses changes that would fill the members' heaps, or leave other users no room.
 *
 * <p>Every member must refuse the same commands. So sizes are computed from the state and never
 * measured, and the leader writes the capacity into the log with each command, as it does the time.
 * Entries from before cluster version 5 have none, and are applied without these limits.
 *
 * <p>An ordinary user may own seven times as much as then remains free. With a capacity of 800 MB
 * one user can get 700, which a cluster whose tables all have one owner needs. The next can still
 * get 87, and so on. A change that frees memory is never refused.
 */
public final class CatalogMemoryLimit {
  /** The capacity of a command that is applied without limits. */
  public static final long NONE = 0;

  /** A request of this size is taken however full the catalog is. */
  public static final long SMALL_REQUEST_BYTES = 4 << 20;

  private static final int REQUEST_COPIES = 16;

  /** The heap that is not for objects: the history of jobs, the log's cache, and requests. */
  private static final long OTHER_BYTES = 96 << 20;

  /** One object must fit in a reply, beside a page of others. */
  private static final long MOST_OBJECT_BYTES = 16 << 20;

  private static final int SHARE = 7;

  private final CatalogObjects objects;
  private final LongSupplier draftBytes;
  private long capacity = NONE;

  CatalogMemoryLimit(CatalogObjects objects, LongSupplier draftBytes) {
    this.objects = objects;
    this.draftBytes = draftBytes;
  }

  /** How much metadata a member with this heap can hold. */
  public static long capacityOf(long heapBytes) {
    return Math.max(heapBytes / 6, (heapBytes - OTHER_BYTES) / 3 * 2);
  }

  /** The capacity of the command that is being applied. */
  public long capacity() {
    return capacity;
  }

  /**
   * The largest request that a member can take beside so much metadata. It holds one many times
   * over: as it arrived, decoded, in its log, and on its way to each other member.
   */
  public static long largestRequest(long heapBytes, long usedBytes) {
    return Math.max(
        SMALL_REQUEST_BYTES, (heapBytes - OTHER_BYTES / 2 - usedBytes) / REQUEST_COPIES);
  }

  /** Sets the capacity for the command that is about to be applied. */
  public void setCapacity(long bytes) {
    capacity = bytes;
  }

  /** Throws unless there is room for a job's change, which turns the table into {@code next}. */
  public void requireRoomFor(String writer, String key, TableChange change, TableVersionSet next) {
    Optional<Table> old = objects.tables().table(key);
    if (capacity == NONE) {
      return;
    }
    long unshared =
        old.map(Table::fields).equals(next.current().map(version -> version.table().fields()))
            ? 0
            : objects.tables().sharedHeapBytesOf(key);
    if (old.filter(table -> onlyRemoves(change, table)).isPresent()) {
      if (unshared > 0) {
        requireReserveToCopy(List.of(key));
      }
      return;
    }
    requireSmallEnough(
        key,
        old.map(CatalogMemoryLimit::definitionBytes).orElse(0L),
        next.current()
            .map(TableVersion::table)
            .map(CatalogMemoryLimit::definitionBytes)
            .orElse(0L));
    requireRoom(
        ownerOf(key, writer),
        unshared
            + objects.tables().heapBytesOf(next)
            - objects.tables().heapBytesOf(objects.tables().versionsOf(key)));
  }

  /** Throws unless there is room for a schema, a view or comments, in place of any with its key. */
  void requireRoomFor(String writer, ObjectDefinition next) {
    ObjectDefinitionStore definitions = objects.definitions();
    definitions.requireRoomFor(next);
    if (capacity == NONE) {
      return;
    }
    String key = next.key();
    String owner = ownerOf(key, writer);
    requireSmallEnough(key, definitions.heapBytesOf(key), next.heapBytes());
    requireShare(
        owner,
        "the room for schemas, views and comments",
        ObjectDefinitionStore.MOST_BYTES,
        definitions.bytes(),
        next.bytes() - definitions.bytesOf(key),
        definitions::bytesOf);
    requireRoom(owner, next.heapBytes() - definitions.heapBytesOf(key));
  }

  /** Throws if that many more grants would leave other users too few. */
  public void requireRoomForGrants(String user, int more) {
    AccessControl access = objects.accessControl();
    if (capacity != NONE) {
      requireShare(
          user,
          "the grants that a cluster may have",
          GrantStore.MAX_GRANTS,
          access.grants().countGrants(),
          more,
          access.grants()::countGrantsOn);
    }
  }

  /** Throws unless there is room for the copies that a transaction makes of these objects. */
  void requireRoomToCopy(String user, Collection<String> keys) {
    requireRoom(user, keys.stream().mapToLong(key -> MetadataSize.OBJECT + bytesOf(key)).sum());
  }

  /**
   * Likewise, for a statement that may be about to drop the object. It can use a reserve, so that a
   * full catalog can be emptied by a client that sends everything in transactions. The copies of
   * one owner's objects get only half of the eighth that is left for others.
   */
  void requireReserveToCopy(Collection<String> keys) {
    if (capacity == NONE || keys.isEmpty()) {
      return;
    }
    String largest = Collections.max(keys, Comparator.comparingLong(this::bytesOf));
    long needed = usedBytes() + bytesOf(largest);
    if (needed > capacity + capacity / 8
        || (needed > capacity - capacity / 16 && copiedBytesOfOwner(largest) > capacity / 16)) {
      throw full("end other transactions, drop some tables or views outside a transaction");
    }
  }

  private long copiedBytesOfOwner(String key) {
    AccessControl access = objects.accessControl();
    return access
        .owners()
        .ownedBy(access.ownerOf(key))
        .filter(
            own ->
                StorageKeys.isPrivate(own)
                    && !ObjectNames.isTemporary(objects.directory().nameOf(own)))
        .mapToLong(own -> bytesOf(own) - objects.tables().sharedHeapBytesOf(own))
        .sum();
  }

  /** Throws unless the catalog and this user may grow by so many bytes. */
  void requireRoom(String user, long growth) {
    if (capacity == NONE || growth <= 0) {
      return;
    }
    long used = usedBytes();
    if (used + growth > capacity) {
      throw full("drop some tables or views");
    }
    requireShare(user, "the catalog's memory", capacity, used, growth, this::bytesOf);
  }

  private void requireShare(
      String user, String what, long most, long used, long growth, ToLongFunction<String> ofKey) {
    AccessControl access = objects.accessControl();
    long share = SHARE * (most - used - growth);
    // Nobody owns more than is used, so the user's objects are counted only when room is short.
    if (growth > 0
        && used + growth > share
        && access.find(user).filter(CatalogUser::superuser).isEmpty()
        && access.owners().ownedBy(user).mapToLong(ofKey).sum() + growth > share) {
      throw new StowageException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "user \"%s\" would leave other users too little of %s; remove some of that user's objects"
              .formatted(user, what));
    }
  }

  public long usedBytes() {
    return objects.directory().heapBytes()
        + objects.tables().heapBytes()
        + objects.definitions().heapBytes()
        + objects.history().retention().heapBytes()
        + (long) MetadataSize.ENTRY * objects.accessControl().grants().countGrants()
        + draftBytes.getAsLong();
  }

  private long bytesOf(String key) {
    return objects.directory().heapBytesOf(objects.directory().scopedNameOf(key))
        + objects.tables().heapBytesOf(objects.tables().versionsOf(key))
        + objects.definitions().heapBytesOf(key)
        + (long) MetadataSize.ENTRY * objects.accessControl().grants().countGrantsOn(key);
  }

  private String ownerOf(String key, String creator) {
    return objects.kindOf(key).isPresent() ? objects.accessControl().ownerOf(key) : creator;
  }

  private StowageException full(String advice) {
    return new StowageException(
        SqlState.CONFIGURATION_LIMIT_EXCEEDED,
        "the catalog has room for %,d MB of metadata, and is full; %s, release the files of the last backup, or give its members more memory"
            .formatted(capacity >> 20, advice));
  }

  /** Such a change may add a little, as a deletion vector does, but not again and again. */
  private boolean onlyRemoves(TableChange change, Table table) {
    return switch (change) {
      case TableChange.Drop _,
          TableChange.Truncate _,
          TableChange.DropLayout _,
          TableChange.Compact _ ->
          true;
      case TableChange.BuildLayout build ->
          build.replaces().isPresent()
              && build.files().isEmpty()
              && objects.clusterVersion().getAsInt() >= SoftwareRelease.CATALOG_ERASURE_VERSION;
      case TableChange.ChangeRows rows -> rows.added().files().isEmpty();
      case TableChange.AlterFields alter ->
          alter.fields().size() < table.fields().size()
              && bytesOf(alter.fields()) < bytesOf(table.fields());
      case TableChange.Create _,
          TableChange.Replace _,
          TableChange.Append _,
          TableChange.Rewrite _,
          TableChange.ConvertFields _,
          TableChange.ExtendLayout _ ->
          false;
    };
  }

  private static long bytesOf(List<Field> fields) {
    return fields.stream().mapToLong(MetadataSize::of).sum();
  }

  private static long definitionBytes(Table table) {
    return MetadataSize.of(table) - MetadataSize.ofStatistics(table);
  }

  private void requireSmallEnough(String key, long before, long after) {
    if (after > MOST_OBJECT_BYTES && after > before) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definition of \"%s\" would take more than %d MB; use shorter or fewer names, defaults, bounds and comments"
              .formatted(objects.directory().nameOf(key), MOST_OBJECT_BYTES >> 20));
    }
  }
}
