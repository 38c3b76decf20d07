package io.stowage.bench.faults.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes a history into a folder: the events as lines of JSON, and the tables that were read as
 * compressed CSV.
 */
public final class HistoryRecorder implements AutoCloseable {
  static final String EVENTS = "events.jsonl";

  private final ObjectMapper json = new ObjectMapper();
  private final AtomicLong exports = new AtomicLong();
  private final Path folder;
  private final Writer lines;

  public HistoryRecorder(Path folder) throws IOException {
    if (Files.exists(folder.resolve(EVENTS))) {
      throw new IOException(folder + " holds a record already; name another folder");
    }
    this.folder = folder;
    Files.createDirectories(folder.resolve("tables"));
    lines = Files.newBufferedWriter(folder.resolve(EVENTS));
  }

  public Path folder() {
    return folder;
  }

  public synchronized void add(FaultHistoryEvent event) throws IOException {
    lines.write(json.writeValueAsString(event) + "\n");
    lines.flush();
  }

  /**
   * Records a problem that the clients' replies do not show. It throws no checked exception, so
   * that background threads can call it.
   */
  public void recordProblem(String what) {
    try {
      add(new FaultHistoryEvent.Mishap(TimeSpan.now(), what));
    } catch (IOException e) {
      throw new UncheckedIOException("could not record that " + what, e);
    }
  }

  /** A new file name for an exported table, relative to the folder. */
  public String newExport(String table) {
    return "tables/%d-%s.csv.gz".formatted(exports.incrementAndGet(), table);
  }

  @Override
  public synchronized void close() throws IOException {
    lines.close();
  }
}
