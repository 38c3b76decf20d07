package io.stowage.catalog.client;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Maps;
import io.stowage.catalog.reply.ManifestPage;
import io.stowage.catalog.reply.ManifestPosition;
import io.stowage.catalog.reply.UnlistedFiles;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileSelection;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Reads the pages of a table's files, and puts them together. */
public final class ManifestReader {
  private final List<DataFile> files = new ArrayList<>();
  private final Map<String, List<DataFile>> layoutFiles = new HashMap<>();
  private final Map<String, Set<FileId>> remainders = new HashMap<>();

  /** Many files have equal bounds and holders, which would take most of the memory. */
  private final Interner<RoutingInterval> intervals = Interners.newStrongInterner();

  private final Interner<List<WorkerId>> holders = Interners.newStrongInterner();

  private ManifestReader() {}

  /** A table as it is now. Empty if there is none, or if it changed while it was being read. */
  public static Optional<TableManifest> current(Catalog catalog, String table) {
    return catalog
        .call(new CatalogQuery.ReadFirstManifestPage(table))
        .flatMap(
            first ->
                first.next().isEmpty()
                    ? Optional.of(first.manifest())
                    : new ManifestReader().read(catalog, first).map(Listing::manifest));
  }

  /** {@code holdersDigest} is that of all pages, or empty if holders changed in between. */
  public record Listing(TableManifest manifest, OptionalLong holdersDigest) {}

  /**
   * Some of the files that Begin has left out. Empty if their attempt has ended meanwhile.
   *
   * @param pinned the table as Begin has described it
   */
  public static Optional<Listing> pinned(
      Catalog catalog, TableManifest pinned, UnlistedFiles unlisted, FileSelection selection) {
    Optional<ManifestPosition> first = Optional.of(unlisted.first().selecting(selection));
    return new ManifestReader()
        .read(catalog, new ManifestPage(pinned, first, unlisted.holdersDigest()));
  }

  private Optional<Listing> read(Catalog catalog, ManifestPage first) {
    add(first.manifest());
    boolean unchanged = true;
    for (Optional<ManifestPosition> next = first.next(); next.isPresent(); ) {
      Optional<ManifestPage> page = catalog.call(new CatalogQuery.ReadNextManifestPage(next.get()));
      if (page.isEmpty()) {
        return Optional.empty();
      }
      add(page.get().manifest());
      unchanged &= page.get().holdersDigest() == first.holdersDigest();
      next = page.get().next();
    }
    Map<String, TableManifest.LayoutFiles> layouts =
        Maps.transformEntries(
            layoutFiles,
            (name, own) ->
                new TableManifest.LayoutFiles(own, remainders.getOrDefault(name, Set.of())));
    return Optional.of(
        new Listing(
            new TableManifest(first.manifest().table(), files, layouts).inPartitionOrder(),
            unchanged ? OptionalLong.of(first.holdersDigest()) : OptionalLong.empty()));
  }

  private void add(TableManifest page) {
    page.files().stream().map(this::interned).forEach(files::add);
    page.layouts()
        .forEach(
            (name, layout) -> {
              layoutFiles
                  .computeIfAbsent(name, _ -> new ArrayList<>())
                  .addAll(layout.files().stream().map(this::interned).toList());
              remainders.computeIfAbsent(name, _ -> new HashSet<>()).addAll(layout.remainder());
            });
  }

  private DataFile interned(DataFile file) {
    return file.heldBy(holders.intern(file.holders())).withIntervals(intervals::intern);
  }
}
