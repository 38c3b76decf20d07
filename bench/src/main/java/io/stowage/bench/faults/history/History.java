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
public final class History {
  private final Path folder;
  private final List<Event> events;
  private final Map<String, Submission> byKey = new LinkedHashMap<>();
  private final Map<String, List<Submission>> byTable;

  public History(Path folder, List<Event> events) {
    this.folder = folder;
    this.events = List.copyOf(events);
    all(Event.Write.class).stream()
        .collect(Collectors.groupingBy(Event.Write::key, LinkedHashMap::new, Collectors.toList()))
        .forEach((key, sendings) -> byKey.put(key, new Submission(sendings)));
    byTable = byKey.values().stream().collect(Collectors.groupingBy(Submission::table));
  }

  public static History read(Path folder) throws IOException {
    ObjectMapper json = new ObjectMapper();
    for (Class<?> choice : List.of(Event.class, Event.Read.class, Effect.class)) {
      json.registerSubtypes(choice.getPermittedSubclasses());
    }
    try (MappingIterator<Event> lines =
        json.readerFor(Event.class).readValues(folder.resolve(Recorder.EVENTS).toFile())) {
      return new History(folder, lines.readAll());
    }
  }

  public Path folder() {
    return folder;
  }

  public <E extends Event> List<E> all(Class<E> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public Collection<Submission> jobs() {
    return byKey.values();
  }

  public Submission job(String key) {
    return Objects.requireNonNull(byKey.get(key), () -> "no job was sent under the key " + key);
  }

  public List<Submission> jobsOn(String table) {
    return byTable.getOrDefault(table, List.of());
  }
}
