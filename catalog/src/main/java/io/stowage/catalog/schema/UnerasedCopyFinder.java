package io.stowage.catalog.schema;

import com.google.common.base.Suppliers;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeMultimap;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.reply.UnerasedCopy;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds what an erasure does not reach: the tables that share an origin with an erased one, those
 * that had its name before, and backups.
 */
public final class UnerasedCopyFinder {
  /**
   * The files of a backup. It has the versions with these numbers. It may also have any rows of the
   * tables with ids up to {@code lastTable}, apart from those erased by data version {@code since}.
   */
  public record KeptFiles(String holder, Set<Long> versions, long since, long lastTable) {}

  private final CatalogObjects objects;
  private final UserIdentity user;
  private final List<KeptFiles> backups;
  private final SetMultimap<Long, Long> clonesByOrigin = TreeMultimap.create();
  private final Supplier<SetMultimap<String, String>> layoutsWithKeys =
      Suppliers.memoize(this::findLayoutsWithKeys);
  private final List<ObjectDefinition> privateClones = new ArrayList<>();

  public UnerasedCopyFinder(CatalogObjects objects, UserIdentity user, List<KeptFiles> backups) {
    this.objects = objects;
    this.user = user;
    this.backups = backups;
    for (ObjectDefinition definition : objects.definitions().all().values()) {
      if (StorageKeys.isPrivate(definition.key()) && !definition.history().origins().isEmpty()) {
        privateClones.add(definition);
      }
      for (HistorySettings.Origin origin : definition.history().origins()) {
        StorageKeys.publishedId(definition.key())
            .ifPresent(id -> clonesByOrigin.put(origin.table(), id));
      }
    }
  }

  /**
   * For one table or all, as far as the user owns them and they have been erased.
   *
   * @param emptied the drained workers whose disks are known to have no replicas
   */
  public List<UnerasedCopy> find(
      Optional<String> table, ClusterTopology topology, Set<WorkerId> emptied) {
    return table
        .map(name -> Stream.of(objects.keyOf(name)))
        .orElseGet(() -> objects.tables().versionSets().keySet().stream())
        .filter(
            key ->
                StorageKeys.publishedId(key).isPresent()
                    && objects.tables().versionsOf(key).goals().erasedThrough() > 0)
        .filter(
            key ->
                objects
                    .accessControl()
                    .allows(user, new RequiredPrivilege(key, RequiredPrivilege.Right.OWNERSHIP)))
        .flatMap(
            key ->
                Streams.concat(
                    keptVersionsOf(key),
                    tablesBeside(key),
                    privateClonesOf(key),
                    backupsOf(key),
                    boundsOf(key),
                    layoutsOf(key),
                    disksOutOfReach(key, topology, emptied)))
        .distinct()
        .toList();
  }

  /**
   * The catalog forgets who held a file that it has given up, so any worker that is away may have
   * one, and so may any disk that a worker no longer uses.
   */
  private Stream<UnerasedCopy> disksOutOfReach(
      String key, ClusterTopology topology, Set<WorkerId> emptied) {
    return topology.workers().values().stream()
        .filter(
            worker ->
                worker.serves() ? worker.spec().lostDisks() > 0 : !emptied.contains(worker.id()))
        .map(
            worker ->
                new UnerasedCopy(
                    objects.directory().nameOf(key),
                    worker.serves() ? "failed disk" : "absent worker",
                    worker.id().name()));
  }

  private Stream<UnerasedCopy> layoutsOf(String key) {
    String name = objects.directory().nameOf(key);
    return layoutsWithKeys.get().get(name).stream()
        .map(layout -> new UnerasedCopy(name, "layout", layout));
  }

  /**
   * By table, the second layouts whose definitions have its frequent keys or, in a join, bounds.
   */
  private SetMultimap<String, String> findLayoutsWithKeys() {
    SetMultimap<String, String> found = TreeMultimap.create();
    for (String key : objects.tables().versionSets().keySet()) {
      Optional<Table> table = objects.tables().table(key).filter(_ -> !StorageKeys.isPrivate(key));
      for (SecondLayout layout : table.map(Table::secondLayouts).orElse(List.of())) {
        if (layout.omittedKeys().stream().allMatch(Value.NULL::equals)
            && !(layout.isJoin() && layout.layout().ranges().isPresent())) {
          continue;
        }
        String name = objects.directory().nameOf(key);
        String holder =
            objects.accessControl().mayRead(user, key)
                ? layout.name() + " of " + name
                : "one of another user";
        found.put(name, holder);
        if (layout.isJoin()) {
          found.put(new NamedStoredJoin(table.orElseThrow(), layout).partnerName(), holder);
        }
      }
    }
    return found;
  }

  private Stream<UnerasedCopy> boundsOf(String key) {
    String name = objects.directory().nameOf(key);
    return objects.tables().table(key).stream()
        .filter(Table::hasRangeBounds)
        .map(_ -> new UnerasedCopy(name, "range bounds", name));
  }

  /** Those that were replaced before the erasure had rewritten their files. */
  private Stream<UnerasedCopy> keptVersionsOf(String key) {
    return index()
        .keptOf(StorageKeys.publishedId(key).orElseThrow())
        .filter(kept -> kept.ending().orElseThrow().erasingThrough() > 0)
        .map(
            kept ->
                new UnerasedCopy(
                    objects.directory().nameOf(key),
                    "kept version",
                    Long.toString(kept.version())));
  }

  /** The ids of the other tables that may have got the same rows, even if they have been purged. */
  private Stream<Long> relativesOf(String key) {
    String name = objects.directory().nameOf(key);
    long id = StorageKeys.publishedId(key).orElseThrow();
    long erasedThrough = objects.tables().versionsOf(key).goals().erasedThrough();
    Stream<Long> sources =
        originsOf(id)
            .map(HistorySettings.Origin::table)
            .flatMap(source -> Stream.concat(Stream.of(source), clonesOf(source)));
    Stream<Long> clones =
        clonesOf(id)
            .filter(
                clone ->
                    originsOf(clone)
                        .anyMatch(
                            origin ->
                                origin.table() == id && origin.erasedThrough() < erasedThrough));
    Stream<Long> namesakes =
        index()
            .newestFirst(name)
            .map(HistoryEntry::tableId)
            .distinct()
            .filter(other -> index().dropped(other).isPresent());
    return Streams.concat(sources, clones, namesakes).filter(other -> other != id).distinct();
  }

  private Stream<UnerasedCopy> tablesBeside(String key) {
    String name = objects.directory().nameOf(key);
    return relativesOf(key)
        .flatMap(other -> index().newestFirst(other).findFirst().stream())
        .map(
            last ->
                new UnerasedCopy(
                    name,
                    last.ending().isPresent() ? "dropped table" : "clone",
                    new PastTableReader(objects, user).mayRead(last)
                        ? last.name()
                        : "one of another user"));
  }

  private Stream<UnerasedCopy> backupsOf(String key) {
    TableVersionSet table = objects.tables().versionsOf(key);
    Stream<TableVersion> own =
        table.versions().stream()
            .filter(
                version ->
                    version.table().dataVersion() < table.goals().erasedThrough()
                        || version.hasErasableData(table.goals()));
    Stream<TableVersion> others =
        relativesOf(key)
            .flatMap(id -> objects.tables().versionsOf(StorageKeys.of(0, id)).versions().stream());
    List<Long> unerased = Stream.concat(own, others).map(TableVersion::number).toList();
    long oldest = relativesOf(key).reduce(StorageKeys.publishedId(key).orElseThrow(), Math::min);
    return backups.stream()
        .filter(
            backup ->
                (oldest <= backup.lastTable() && table.goals().erasedThrough() > backup.since())
                    || !Collections.disjoint(backup.versions(), unerased))
        .map(
            backup -> new UnerasedCopy(objects.directory().nameOf(key), "backup", backup.holder()));
  }

  /** Temporary clones, and those that open transactions have made, have no entry in the history. */
  private Stream<UnerasedCopy> privateClonesOf(String key) {
    long id = StorageKeys.publishedId(key).orElseThrow();
    long erasedThrough = objects.tables().versionsOf(key).goals().erasedThrough();
    Set<Long> sources =
        originsOf(id).map(HistorySettings.Origin::table).collect(Collectors.toSet());
    return privateClones.stream()
        .filter(clone -> !clone.key().equals(StorageKeys.of(clone.key(), id)))
        .flatMap(clone -> clone.history().origins().stream())
        .filter(
            origin ->
                sources.contains(origin.table())
                    || (origin.table() == id && origin.erasedThrough() < erasedThrough))
        .map(
            _ ->
                new UnerasedCopy(
                    objects.directory().nameOf(key), "clone", "a temporary or uncommitted table"));
  }

  private Stream<Long> clonesOf(long origin) {
    return Stream.concat(clonesByOrigin.get(origin).stream(), index().droppedClonesOf(origin));
  }

  private Stream<HistorySettings.Origin> originsOf(long id) {
    return objects.history().settingsOf(id).origins().stream();
  }

  private HistoryIndex index() {
    return objects.history().index();
  }
}
