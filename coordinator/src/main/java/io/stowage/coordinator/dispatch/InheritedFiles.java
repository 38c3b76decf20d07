package io.stowage.coordinator.dispatch;

import java.util.concurrent.BlockingQueue;
import java.util.ArrayList;
import io.stowage.model.table.WorkerId;
import io.stowage.model.table.FileId;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.List;
import io.stowage.model.stage.TaskReport;
import java.util.HashSet;
import java.util.TreeMap;
import io.stowage.model.table.DataFile;
import java.util.HashMap;
import java.util.Set;
import io.stowage.protocol.engine.AttemptExecution;
import java.util.Map;
import java.time.Duration;

import java.util.concurrent.TimeUnit;

/**
 * Takes over the table files that a job's previous attempt has written. The catalog publishes only
 * an attempt's own files, and collects those of a fenced attempt as garbage. So each holder renames
 * its replicas, and a replica counts only once it has been read and synced under its new id.
 *
 * @param workers those that may be asked
 */
record InheritedFiles(AttemptExecution execution, long former, long attempt, Set<WorkerId> workers) {
  /** Once no holder has answered for so long, the files that are left are written again. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private record Replica(FileId file, WorkerId holder) {}

  private record Check(Replica replica, boolean isIntact) {}

  /** By task, the reports of which every file still has a replica, with their new ids and holders. */
  Map<Integer, TaskReport> keep(List<TaskReport> reports) throws InterruptedException {
    Map<WorkerId, List<DataFile>> byHolder = new TreeMap<>();
    for (DataFile file : reports.stream().flatMap(report -> report.files().stream()).toList()) {
      file.holders().stream()
          .filter(workers::contains)
          .forEach(holder -> byHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(file.inAttempt(attempt)));
    }
    Set<Replica> intact = renameAndCheck(byHolder);
    Map<Integer, TaskReport> kept = new HashMap<>();
    for (TaskReport report : reports) {
      List<DataFile> files =
          report.files().stream()
              .map(file -> file.inAttempt(attempt))
              .map(file -> file.heldBy(file.holders().stream().filter(holder -> intact.contains(new Replica(file.id(), holder))).toList()))
              .toList();
      if (files.stream().noneMatch(file -> file.holders().isEmpty())) {
        kept.put(report.task(), report.withFiles(files));
      }
    }
    return kept;
  }

  private Set<Replica> renameAndCheck(Map<WorkerId, List<DataFile>> byHolder) throws InterruptedException {
    BlockingQueue<Check> checks = new LinkedBlockingQueue<>();
    byHolder.forEach(
        (holder, files) -> {
          List<Integer> tasks = files.stream().map(file -> file.id().task()).distinct().toList();
          var renamed = execution.adopt(holder, former, tasks);
          for (DataFile file : files) {
            var _ =
                renamed
                    .thenCompose(_ -> execution.verify(file, holder))
                    .thenAccept(isIntact -> checks.add(new Check(new Replica(file.id(), holder), isIntact)));
          }
        });
    Set<Replica> intact = new HashSet<>();
    for (int left = byHolder.values().stream().mapToInt(List::size).sum(); left > 0; left--) {
      Check check = checks.poll(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
      if (check == null) {
        break;
      }
      if (check.isIntact()) {
        intact.add(check.replica());
      }
    }
    return intact;
  }
}
