package io.stowage.bench.faults.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The recorded history of a fault test. Events are in the order in which they ended. */
public final class FaultTestHistory {
  private final Path folder;
  private final List<FaultHistoryEvent> events;
  private final Map<String, SubmittedJobHistory> byKey = new LinkedHashMap<>();
  private final Map<String, List<SubmittedJobHistory>> byTable;

  public FaultTestHistory(Path folder, List<FaultHistoryEvent> events) {
    this.folder = folder;
    this.events = List.copyOf(events);
    all(FaultHistoryEvent.Write.class).stream()
        .collect(
            Collectors.groupingBy(
                FaultHistoryEvent.Write::key, LinkedHashMap::new, Collectors.toList()))
        .forEach((key, attempts) -> byKey.put(key, new SubmittedJobHistory(attempts)));
    byTable = byKey.values().stream().collect(Collectors.groupingBy(SubmittedJobHistory::table));
  }

  public static FaultTestHistory read(Path folder) throws IOException {
    ObjectMapper json = new ObjectMapper();
    for (Class<?> choice :
        List.of(FaultHistoryEvent.class, FaultHistoryEvent.Read.class, WriteEffect.class)) {
      json.registerSubtypes(choice.getPermittedSubclasses());
    }
    try (MappingIterator<FaultHistoryEvent> lines =
        json.readerFor(FaultHistoryEvent.class)
            .readValues(folder.resolve(HistoryRecorder.EVENTS).toFile())) {
      return new FaultTestHistory(folder, lines.readAll());
    }
  }

  public Path folder() {
    return folder;
  }

  public <E extends FaultHistoryEvent> List<E> all(Class<E> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public Collection<SubmittedJobHistory> jobs() {
    return byKey.values();
  }

  public SubmittedJobHistory job(String key) {
    return Objects.requireNonNull(byKey.get(key), () -> "no job was sent under the key " + key);
  }

  public List<SubmittedJobHistory> jobsOn(String table) {
    return byTable.getOrDefault(table, List.of());
  }
}
