package io.stowage.catalog.table;

import io.stowage.catalog.placement.CopyRoute;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * What keeps workers that serve from getting a copy of a file just now.
 *
 * @param barred whether a worker must first discard its present copy of a file
 * @param unreadable the files that none of their holders could read
 */
public record RepairObstacles(
    BiPredicate<WorkerId, FileId> barred, Set<CopyRoute> failedRoutes, Set<FileId> unreadable) {
  static final RepairObstacles NONE = new RepairObstacles((_, _) -> false, Set.of(), Set.of());

  /** After one failure the source may be at fault, and another is tried. */
  private static final int SOURCES_TO_TRY = 2;

  /** Whether the target cannot get the file from these sources, of which there is at least one. */
  boolean keepFrom(WorkerId target, FileId file, List<WorkerId> sources) {
    return barred.test(target, file)
        || sources.stream()
                .filter(from -> failedRoutes.contains(new CopyRoute(from, target)))
                .count()
            >= Math.min(SOURCES_TO_TRY, sources.size());
  }
}
