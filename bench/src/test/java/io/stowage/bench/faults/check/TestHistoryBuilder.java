package io.stowage.bench.faults.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.faults.history.HistoryRecorder;
import io.stowage.bench.faults.history.RecordedReply;
import io.stowage.bench.faults.history.TaggedWriteSummary;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.faults.history.WriteEffect;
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
final class TestHistoryBuilder {
  private final HistoryRecorder recorder;
  private long clock;

  TestHistoryBuilder(Path folder, FaultHistoryEvent.AllowedFailures allowedFailures)
      throws IOException {
    recorder = new HistoryRecorder(folder);
    recorder.add(new FaultHistoryEvent.Start("by hand", allowedFailures));
  }

  TimeSpan next() {
    clock += 10;
    return new TimeSpan(clock, clock + 5);
  }

  TestHistoryBuilder add(FaultHistoryEvent event) throws IOException {
    recorder.add(event);
    return this;
  }

  /** One attempt to send a job, with no row in {@code system.jobs}. */
  TestHistoryBuilder send(
      TimeSpan span, String key, String table, WriteEffect effect, String sqlState)
      throws IOException {
    return add(
        new FaultHistoryEvent.Write(
            span, "c0", key, "", table, effect, new RecordedReply(sqlState, "")));
  }

  TestHistoryBuilder row(String key, String state, long shuffled, long naive) throws IOException {
    return add(new FaultHistoryEvent.JobRow(clock, key, state, "c0", 1, shuffled, naive, 0, 0));
  }

  TestHistoryBuilder confirmed(String key, String table, WriteEffect effect) throws IOException {
    return confirmed(next(), key, table, effect);
  }

  TestHistoryBuilder confirmed(TimeSpan span, String key, String table, WriteEffect effect)
      throws IOException {
    return send(span, key, table, effect, "00000").row(key, "done", 0, 0);
  }

  TestHistoryBuilder failed(String key, String table, WriteEffect effect) throws IOException {
    return send(next(), key, table, effect, "58030").row(key, "failed", 0, 0);
  }

  TestHistoryBuilder exported(String table, String csv) throws IOException {
    String file = recorder.newExport(table);
    try (OutputStream out =
        new GZIPOutputStream(Files.newOutputStream(recorder.folder().resolve(file)))) {
      out.write(csv.getBytes(UTF_8));
    }
    return add(new FaultHistoryEvent.Export(next(), table, RecordedReply.OK, file));
  }

  TestHistoryBuilder unread(String table, String sqlState) throws IOException {
    return add(new FaultHistoryEvent.Export(next(), table, new RecordedReply(sqlState, ""), ""));
  }

  TestHistoryBuilder tallied(String table, TaggedWriteSummary... batches) throws IOException {
    return add(new FaultHistoryEvent.Tally(next(), table, RecordedReply.OK, List.of(batches)));
  }

  TestHistoryBuilder copies(String key, int machines, String... down) throws IOException {
    return add(new FaultHistoryEvent.Copies(next(), key, machines, 1, List.of(down)));
  }

  TestHistoryBuilder fault(TimeSpan span, String... workers) throws IOException {
    return add(new FaultHistoryEvent.Fault(span, "kill", "a node", List.of(workers), "it ended"));
  }

  Set<CheckedGuarantee> broken() throws IOException, SQLException {
    return add(new FaultHistoryEvent.End()).brokenWithoutAnEnd();
  }

  Set<CheckedGuarantee> brokenWithoutAnEnd() throws IOException, SQLException {
    recorder.close();
    return HistoryChecker.check(FaultTestHistory.read(recorder.folder()), recorder.folder())
        .broken();
  }
}
