package io.stowage.coordinator.dispatch;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The workers that have got an attempt's pinned files since it began. A running job learns of them
 * by starting again, which one whose rows are being read cannot do.
 */
public final class LaterHolders {
  private static final int FILES_PER_CALL = 10_000;

  private final Collection<TableManifest> pinned;
  private final Function<List<FileId>, List<List<WorkerId>>> finder;
  private final ListMultimap<FileId, WorkerId> unlisted = ArrayListMultimap.create();
  private Map<FileId, List<WorkerId>> moved = Map.of();

  /** {@code finder} gives the present holders of each of some files. */
  public LaterHolders(
      Collection<TableManifest> pinned, Function<List<FileId>, List<List<WorkerId>>> finder) {
    this.pinned = pinned;
    this.finder = finder;
  }

  public static LaterHolders none() {
    return new LaterHolders(List.of(), _ -> List.of());
  }

  /** Those that had the file at first may keep it for the attempt, and are listed too. */
  List<WorkerId> allOf(DataFile file) {
    List<WorkerId> listed = moved.getOrDefault(file.id(), file.holders());
    return unlisted.containsKey(file.id())
        ? Stream.concat(listed.stream(), unlisted.get(file.id()).stream()).distinct().toList()
        : listed;
  }

  /** Adds a holder of which the catalog may not have heard. */
  void add(FileId file, WorkerId holder) {
    unlisted.put(file, holder);
  }

  /** The replicas that were added, each of which has been read or made during the attempt. */
  public Stream<AttemptDataTracker.FileReplica> unlisted() {
    return unlisted.entries().stream()
        .map(each -> new AttemptDataTracker.FileReplica(each.getKey(), each.getValue()));
  }

  /** Asks again. Returns whether the answer has changed. */
  public boolean refresh() {
    Map<FileId, List<WorkerId>> before = moved;
    moved = new HashMap<>();
    for (List<DataFile> files :
        Lists.partition(
            pinned.stream().flatMap(TableManifest::allFiles).toList(), FILES_PER_CALL)) {
      List<List<WorkerId>> holders = finder.apply(files.stream().map(DataFile::id).toList());
      for (int i = 0; i < files.size(); i++) {
        if (!files.get(i).holders().containsAll(holders.get(i))) {
          moved.put(
              files.get(i).id(),
              Stream.concat(holders.get(i).stream(), files.get(i).holders().stream())
                  .distinct()
                  .toList());
        }
      }
    }
    return !moved.equals(before);
  }
}
