package io.stowage.catalog.state;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.GrantedLocation;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.paging.PageKey;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.RestoreCatalogCommand;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Applies the commands of a restore. Its progress is stored outside the heap, beside the history.
 *
 * @param continuing is told the backup after which this cluster may add its own to the folder
 */
record ClusterRestorer(CatalogStores stores, ReplicaTracker replicas, Consumer<String> continuing) {
  private static final PageKey ORIGIN = PageKey.section('R').and("origin");
  private static final PageKey SOURCE = PageKey.section('R').and("source");
  private static final PageKey RUNNING = PageKey.section('R').and("running");
  private static final PageKey FINISHED = PageKey.section('R').and("finished");
  private static final PageKey PARTS = PageKey.section('R').and("parts");

  boolean apply(RestoreCatalogCommand command, CatalogTime now) {
    switch (command) {
      case RestoreCatalogCommand.BeginRestore begin -> {
        if (!has(RUNNING.and(begin.restore()))) {
          begin(begin, now);
        }
      }
      case RestoreCatalogCommand.StageRestore(long restore, long part, ByteString bytes) -> {
        requireRunning(restore);
        pages().put(PARTS.and(part), bytes.toByteArray());
      }
      case RestoreCatalogCommand.FinishRestore finish -> {
        if (!has(FINISHED.and(finish.restore()))) {
          finish(finish, now);
        }
      }
    }
    return true;
  }

  /**
   * The files of any earlier write, even of one that failed, could have the names of restored ones.
   */
  private void begin(RestoreCatalogCommand.BeginRestore begin, CatalogTime now) {
    if (!has(SOURCE.and(begin.source())) && !isNewFor(begin.origin())) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a backup can be restored only into a new cluster, in which no table, schema or user has been created; start one");
    }
    clear(RUNNING, PARTS);
    pages().add(SOURCE.and(begin.source()));
    begin.origin().map(ORIGIN::and).ifPresent(pages()::add);
    pages().add(RUNNING.and(begin.restore()));
    stores.sequence().adoptUpTo(begin.lastNumber(), now.millis());
    stores.directory().reserveIdsUpTo(begin.lastObjectId() + 1);
    stores.jobStore().reserveIdsUpTo(begin.lastJob());
    replicas.keepFilesForRestore(begin.lastNumber());
  }

  /** A restore that broke off has reserved ids, and has left files of its own origin on workers. */
  private boolean isNewFor(Optional<String> origin) {
    ObjectDirectory.Image directory = stores.directory().image();
    return !stores.nodes().hasPlacement()
        && (directory.lastId() <= 0
            || (directory.ids().isEmpty()
                && origin.map(ORIGIN::and).filter(this::has).isPresent()));
  }

  private void finish(RestoreCatalogCommand.FinishRestore finish, CatalogTime now) {
    long restore = finish.restore();
    requireRunning(restore);
    CatalogImage image = stagedImage();
    AccessControl access = stores.accessControl();
    List<CatalogUser> users =
        image.head.users().stream()
            .filter(user -> !user.name().equals(BuiltInUsers.ADMIN))
            .toList();
    Map<String, Long> ids =
        Maps.filterKeys(image.schemas.directory().ids(), ClusterRestorer::isPublished);
    Optional<String> taken =
        Stream.concat(
                ids.keySet().stream().filter(stores.directory()::has),
                users.stream().map(CatalogUser::name).filter(name -> access.find(name).isPresent()))
            .findFirst();
    if (taken.isPresent()) {
      throw new StowageException(
          SqlState.DUPLICATE_OBJECT,
          "the backup has a \"%s\", and so has this cluster; drop that and restore again"
              .formatted(taken.get()));
    }
    stores.nodes().fixPlacement();
    ids.forEach(stores.directory()::put);
    image.lineages.forEach(stores.tables()::publish);
    image.schemas.definitions().stream()
        .filter(definition -> isPublished(definition.key()))
        .forEach(stores.objects().definitions()::put);
    image.head.users().stream()
        .filter(user -> user.name().equals(BuiltInUsers.ADMIN))
        .forEach(access.editor()::adoptAdmin);
    access
        .editor()
        .adopt(
            users,
            image.head.owners().stream().filter(owner -> isPublished(owner.table())).toList(),
            image.head.grants().stream().filter(grant -> isPublished(grant.table())).toList());
    if (stores.objects().hasDatedGrants()) {
      access.editor().closeToLaterUsers();
    }
    image.head.expectedNames().forEach(access.claims()::expect);
    access.pools().restore(image.head.pools());
    List<GrantedLocation> own = access.locations().all();
    access.locations().restore(image.head.locations());
    access.locations().restore(own);
    // The commands of earlier releases staged no jobs.
    if (image.history.hasJobs()) {
      stores
          .jobStore()
          .adopt(image.history, image.head.lastJob(), image.head.privateWrites().keySet());
      stores.objects().history().adoptRowChanges(image.tableHistory, image.lineages.keySet());
    }
    stores.nights().store().adopt(image.schemas.nights());
    stores.audit().log().adopt(image.schemas.audit());
    stores.audit().noteBackup(finish.url().orElse(""), "restore", now);
    stores.objects().history().begin(now);
    stores.objects().history().dateAllObjects();
    replicas.apply(new ReplicaCatalogCommand.SuspendGarbageCollection(false), now.millis());
    finish.url().ifPresent(url -> noteCopies(image, url, restore, now));
    finish.latestBackup().ifPresent(continuing);
    clear(SOURCE, ORIGIN, RUNNING, PARTS);
    pages().add(FINISHED.and(restore));
  }

  /** The other cluster's folders have the restored rows too. */
  private void noteCopies(CatalogImage image, String url, long restore, CatalogTime now) {
    replicas.noteCopyAt(url, restore, new BackedUpCluster(image).takenAt().orElse(now.millis()));
    image.head.replicas().backups().stream()
        .filter(BackupPins.PinnedBackup::isCopyElsewhere)
        .forEach(
            copy -> replicas.noteCopyAt(copy.name().orElseThrow(), copy.backup(), copy.takenAt()));
  }

  private CatalogImage stagedImage() {
    Iterator<InputStream> parts =
        pages().under(PARTS).map(part -> part.value().newInput()).iterator();
    try (InputStream whole = new SequenceInputStream(Iterators.asEnumeration(parts))) {
      return CatalogImage.readFrom(whole);
    } catch (IOException e) {
      throw new StowageException(
          SqlState.DATA_CORRUPTED,
          "the backup's catalog did not arrive whole; restore it again",
          e);
    }
  }

  /** Workers that may collect garbage again may have deleted the files. */
  private void requireRunning(long restore) {
    if (!has(RUNNING.and(restore)) || !replicas.keepsFilesForRestore()) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "another restore, or `catalog resume`, has come in between; restore again");
    }
  }

  private static boolean isPublished(String key) {
    return !StorageKeys.isPrivate(key);
  }

  private boolean has(PageKey key) {
    return pages().get(key).isPresent();
  }

  private void clear(PageKey... prefixes) {
    for (PageKey prefix : prefixes) {
      pages().under(prefix).forEach(entry -> pages().remove(entry.key()));
    }
  }

  private PagedSortedMap pages() {
    return stores.tables().historyPages();
  }
}
