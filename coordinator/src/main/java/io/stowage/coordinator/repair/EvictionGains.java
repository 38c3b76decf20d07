package io.stowage.coordinator.repair;

import io.stowage.catalog.reply.EvictableVersion;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Works out which versions must end together to free a file, as they are listed. A table and its
 * clone that have both been dropped free nothing alone, and their files only once. If one of them
 * has a retention that was set by hand, it is never listed, and the other frees nothing.
 */
final class EvictionGains {
  /** Ending all these versions frees so many bytes on each worker. */
  record Gain(List<Long> serials, Map<WorkerId, Long> bytes) {}

  private final Map<FileId, List<Long>> listedKeepers = new HashMap<>();

  /** What the next version frees, alone or with some that were listed before it. */
  List<Gain> add(EvictableVersion version) {
    Map<List<Long>, Map<WorkerId, Long>> freed = new LinkedHashMap<>();
    freed.put(List.of(version.serial()), version.freedBytes());
    for (EvictableVersion.SharedFile file : version.sharedFiles()) {
      List<Long> keepers = listedKeepers.computeIfAbsent(file.id(), _ -> new ArrayList<>());
      keepers.add(version.serial());
      if (keepers.size() == file.versions()) {
        listedKeepers.remove(file.id());
        Map<WorkerId, Long> bytes = freed.computeIfAbsent(keepers, _ -> new TreeMap<>());
        file.holders().forEach(holder -> bytes.merge(holder, file.size(), Long::sum));
      }
    }
    return freed.entrySet().stream().map(it -> new Gain(it.getKey(), it.getValue())).toList();
  }
}
