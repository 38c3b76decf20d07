package io.stowage.coordinator.repair;

import io.stowage.catalog.reply.Repairs;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One round of repair.
 *
 * @param surplus the copies that each worker can do without
 * @param heaviestLoad the most bytes that any worker sends or takes in
 */
record RepairPlan(
    Map<Route, List<DataFile>> transfers, Map<WorkerId, List<FileId>> surplus, long heaviestLoad) {
  /** The files of one route go in one call. */
  record Route(WorkerId from, WorkerId to) {}

  /**
   * Takes repairs in the order given, the most endangered first, for as long as their workers have
   * budget left. Each copy comes from the holder that has least to send.
   *
   * @param round breaks ties between holders, so that one that keeps failing is not always chosen
   */
  static RepairPlan of(List<Repairs.Repair> repairs, long bytesPerWorker, int round) {
    Map<Route, List<DataFile>> transfers = new LinkedHashMap<>();
    Map<WorkerId, List<FileId>> surplus = new TreeMap<>();
    Map<WorkerId, Long> sent = new HashMap<>();
    Map<WorkerId, Long> taken = new HashMap<>();
    for (Repairs.Repair repair : repairs) {
      DataFile file = repair.file();
      List<WorkerId> holders = new ArrayList<>(file.holders());
      Collections.rotate(holders, round);
      for (WorkerId to : repair.targets()) {
        WorkerId from =
            Collections.min(
                holders, Comparator.comparingLong(holder -> sent.getOrDefault(holder, 0L)));
        if (sent.getOrDefault(from, 0L) < bytesPerWorker
            && taken.getOrDefault(to, 0L) < bytesPerWorker) {
          sent.merge(from, file.size(), Long::sum);
          taken.merge(to, file.size(), Long::sum);
          transfers
              .computeIfAbsent(new Route(from, to), _ -> new ArrayList<>())
              .add(file.heldBy(List.of()));
        }
      }
      repair
          .surplus()
          .forEach(
              holder -> surplus.computeIfAbsent(holder, _ -> new ArrayList<>()).add(file.id()));
    }
    long heaviest =
        Stream.concat(sent.values().stream(), taken.values().stream())
            .max(Long::compare)
            .orElse(0L);
    return new RepairPlan(transfers, surplus, heaviest);
  }
}
