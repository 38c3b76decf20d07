package io.stowage.coordinator.catalogclient;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.ManifestReader;
import io.stowage.catalog.reply.ManifestPosition;
import io.stowage.catalog.reply.UnlistedFiles;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.table.FileSelection;
import io.stowage.model.table.TableManifest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The lists of files that a coordinator's jobs have read lately. Jobs that want the same files of
 * the same version share one decoded list, for as long as those have the same holders.
 */
public final class SharedFileLists {
  private static final int SHARE_OF_HEAP = 8;
  private static final int BYTES_PER_WEIGHT = 64;
  private static final Duration UNUSED_LIFETIME = Duration.ofMinutes(10);

  private record Key(ManifestPosition first, long holdersDigest) {}

  private final Catalog catalog;
  private final Map<Key, CompletableFuture<Optional<TableManifest>>> beingRead =
      new ConcurrentHashMap<>();
  private final Cache<Key, TableManifest> lists =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterAccess(UNUSED_LIFETIME)
          .maximumWeight(Runtime.getRuntime().maxMemory() / SHARE_OF_HEAP / BYTES_PER_WEIGHT)
          .weigher(SharedFileLists::weightOf)
          .build();

  public SharedFileLists(Catalog catalog) {
    this.catalog = catalog;
  }

  /** As {@link ManifestReader#pinned}. */
  Optional<TableManifest> read(
      TableManifest pinned, UnlistedFiles unlisted, FileSelection selection) {
    var key = new Key(unlisted.first().selecting(selection), unlisted.holdersDigest());
    var own = new CompletableFuture<Optional<TableManifest>>();
    Optional<TableManifest> shared =
        Optional.ofNullable(lists.getIfPresent(key))
            .or(
                () ->
                    Optional.ofNullable(beingRead.putIfAbsent(key, own))
                        .flatMap(CompletableFuture::join));
    if (shared.isPresent()) {
      return shared.map(list -> new TableManifest(pinned.table(), list.files(), list.layouts()));
    }
    try {
      var listing = ManifestReader.pinned(catalog, pinned, unlisted, selection);
      if (listing.isPresent() && listing.get().holdersDigest().isPresent()) {
        lists.put(key, listing.get().manifest());
        own.complete(Optional.of(listing.get().manifest()));
      }
      return listing.map(ManifestReader.Listing::manifest);
    } finally {
      own.complete(Optional.empty());
      beingRead.remove(key, own);
    }
  }

  private static int weightOf(Key key, TableManifest list) {
    long bytes =
        MetadataSize.of(list.table())
            + list.allFiles().mapToLong(MetadataSize::of).sum()
            + bytesOf(key.first().selection());
    return Ints.saturatedCast(1 + bytes / BYTES_PER_WEIGHT);
  }

  /** Each job has its own copy of these values. */
  static long bytesOf(FileSelection selection) {
    List<RoutingPoint> ends =
        selection.intervals().stream()
            .flatMap(interval -> Stream.concat(interval.from().stream(), interval.to().stream()))
            .toList();
    return (long) BYTES_PER_WEIGHT * selection.intervals().size()
        + MetadataSize.ofBounds(ends)
        + selection.subpartitions().stream()
            .flatMap(Set::stream)
            .mapToLong(value -> BYTES_PER_WEIGHT + MetadataSize.of(value))
            .sum();
  }
}
