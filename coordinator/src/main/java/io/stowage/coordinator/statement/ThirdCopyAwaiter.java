package io.stowage.coordinator.statement;

import com.google.common.collect.Lists;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.table.ReplacementCopies;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Waits briefly for the catalog to hear of the third copies of files that were just published.
 * Until then, the files of one slice may be listed on different pairs of its copyset, so that no
 * worker seems to hold them all. Copies that were left to repair take longer, and are not waited
 * for.
 */
final class ThirdCopyAwaiter {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final int MOST_PAUSES = 30;
  private static final int FILES_PER_CALL = 10_000;

  private final Catalog catalog;
  private final Map<FileId, List<WorkerId>> laterHolders = new HashMap<>();

  private ThirdCopyAwaiter(Catalog catalog) {
    this.catalog = catalog;
  }

  /** The same version of a table, with the holders that its own files have by then. */
  static TableManifest await(TableManifest pinned, Catalog catalog, ClusterTopology topology)
      throws InterruptedException {
    if (new ReplacementCopies(topology).possible() < Copyset.COPIES) {
      return pinned;
    }
    var awaiter = new ThirdCopyAwaiter(catalog);
    List<FileId> lacking =
        awaiter.stillLacking(
            pinned.files().stream()
                .flatMap(DataFile::storedFiles)
                .filter(file -> file.holders().size() < Copyset.COPIES)
                .map(DataFile::id)
                .toList());
    for (int pauses = 0; pauses < MOST_PAUSES && !lacking.isEmpty(); pauses++) {
      Thread.sleep(PAUSE);
      lacking = awaiter.stillLacking(lacking);
    }
    return new TableManifest(
        pinned.table(), pinned.files().stream().map(awaiter::updated).toList(), pinned.layouts());
  }

  /** Asks for the holders of these files. One that is no longer live will gain none. */
  private List<FileId> stillLacking(List<FileId> files) {
    List<FileId> lacking = new ArrayList<>();
    for (List<FileId> page : Lists.partition(files, FILES_PER_CALL)) {
      List<List<WorkerId>> holders = catalog.call(new CatalogQuery.FindHolders(List.copyOf(page)));
      for (int i = 0; i < page.size(); i++) {
        if (!holders.get(i).isEmpty()) {
          laterHolders.put(page.get(i), holders.get(i));
          if (holders.get(i).size() < Copyset.COPIES) {
            lacking.add(page.get(i));
          }
        }
      }
    }
    return lacking;
  }

  private DataFile updated(DataFile file) {
    return file.heldBy(laterHolders.getOrDefault(file.id(), file.holders()))
        .withDeletionVector(file.deletionVector().map(this::updated));
  }
}
