package io.stowage.bench.faults.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.bench.faults.history.Batch;
import io.stowage.bench.faults.history.Effect;
import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.History;
import io.stowage.bench.faults.history.Recorder;
import io.stowage.bench.faults.history.Reply;
import io.stowage.bench.faults.history.Span;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPOutputStream;

/**
 * Builds a history by hand. Each event follows the previous one in time, unless it is given a span.
 */
final class Story {
  private final Recorder recorder;
  private long clock;

  Story(Path folder, Event.Leeway leeway) throws IOException {
    recorder = new Recorder(folder);
    recorder.add(new Event.Start("by hand", leeway));
  }

  Span next() {
    clock += 10;
    return new Span(clock, clock + 5);
  }

  Story add(Event event) throws IOException {
    recorder.add(event);
    return this;
  }

  /** One attempt to send a job, with no row in {@code system.jobs}. */
  Story send(Span span, String key, String table, Effect effect, String sqlState)
      throws IOException {
    return add(new Event.Write(span, "c0", key, "", table, effect, new Reply(sqlState, "")));
  }

  Story row(String key, String state, long shuffled, long naive) throws IOException {
    return add(new Event.JobRow(clock, key, state, "c0", 1, shuffled, naive, 0, 0));
  }

  Story confirmed(String key, String table, Effect effect) throws IOException {
    return confirmed(next(), key, table, effect);
  }

  Story confirmed(Span span, String key, String table, Effect effect) throws IOException {
    return send(span, key, table, effect, "00000").row(key, "done", 0, 0);
  }

  Story failed(String key, String table, Effect effect) throws IOException {
    return send(next(), key, table, effect, "58030").row(key, "failed", 0, 0);
  }

  Story exported(String table, String csv) throws IOException {
    String file = recorder.newExport(table);
    try (OutputStream out =
        new GZIPOutputStream(Files.newOutputStream(recorder.folder().resolve(file)))) {
      out.write(csv.getBytes(UTF_8));
    }
    return add(new Event.Export(next(), table, Reply.OK, file));
  }

  Story unread(String table, String sqlState) throws IOException {
    return add(new Event.Export(next(), table, new Reply(sqlState, ""), ""));
  }

  Story tallied(String table, Batch... batches) throws IOException {
    return add(new Event.Tally(next(), table, Reply.OK, List.of(batches)));
  }

  Story copies(String key, int machines, String... down) throws IOException {
    return add(new Event.Copies(next(), key, machines, 1, List.of(down)));
  }

  Story fault(Span span, String... workers) throws IOException {
    return add(new Event.Fault(span, "kill", "a node", List.of(workers), "it ended"));
  }

  Set<Rule> broken() throws IOException, SQLException {
    return add(new Event.End()).brokenWithoutAnEnd();
  }

  Set<Rule> brokenWithoutAnEnd() throws IOException, SQLException {
    recorder.close();
    return Checker.check(History.read(recorder.folder()), recorder.folder()).broken();
  }
}
