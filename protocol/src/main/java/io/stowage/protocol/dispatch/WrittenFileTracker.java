package io.stowage.protocol.dispatch;

import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tracks the files that an attempt's tasks have written, and every holder of them that has been
 * reported since.
 */
final class WrittenFileTracker {
  private final Map<FileId, DataFile> files = new LinkedHashMap<>();
  private final Map<WorkerId, List<Integer>> stillCopying = new HashMap<>();

  synchronized void note(List<Task> tasks, List<TaskOutcome> outcomes) {
    for (int i = 0; i < tasks.size(); i++) {
      Task task = tasks.get(i);
      if (outcomes.get(i) instanceof TaskOutcome.Done(TaskReport report)) {
        report.files().forEach(file -> files.put(file.id(), file));
        if (mayGainHolders(task, report)) {
          stillCopying.computeIfAbsent(task.worker(), _ -> new ArrayList<>()).add(task.id());
        }
      }
    }
  }

  private static boolean mayGainHolders(Task task, TaskReport report) {
    int copies = task.destinations().stream().mapToInt(d -> d.copies().size()).max().orElse(0);
    Set<WorkerId> meant = new HashSet<>(Set.of(task.worker()));
    task.destinations().forEach(destination -> meant.addAll(destination.copies()));
    return report.files().stream()
        .anyMatch(file -> file.holders().stream().filter(meant::contains).count() <= copies);
  }

  synchronized void addHolders(List<DataFile> news) {
    news.forEach(file -> addHolders(file.id(), file.holders()));
  }

  synchronized void addHolders(FileId id, List<WorkerId> holders) {
    files.computeIfPresent(
        id,
        (_, file) ->
            file.heldBy(
                Stream.concat(file.holders().stream(), holders.stream()).distinct().toList()));
  }

  /** The tasks, by worker, that were reported before all their copies had arrived. */
  synchronized Map<WorkerId, List<Integer>> stillCopying() {
    return stillCopying.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> List.copyOf(entry.getValue())));
  }

  synchronized List<DataFile> files() {
    return List.copyOf(files.values());
  }
}
