package io.stowage.bench.faults.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * One event of a recorded history, stored as a line of JSON. The names of the nested records are
 * part of that format.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface FaultHistoryEvent {
  /** When a job may end without publishing. */
  enum AllowedFailures {
    NONE,
    REFUSALS,
    DURING_FAULTS,
    /** For a record that does not say when the faults were. */
    ALWAYS
  }

  /** The first line. */
  record Start(String description, AllowedFailures leeway) implements FaultHistoryEvent {}

  /** One attempt at sending a job, and its reply. */
  record Write(
      TimeSpan span,
      String coordinator,
      String key,
      String sql,
      String table,
      WriteEffect effect,
      RecordedReply reply)
      implements FaultHistoryEvent {}

  /** One try at reading a table. */
  sealed interface Read extends FaultHistoryEvent {
    TimeSpan span();

    String table();

    RecordedReply reply();
  }

  /** A whole table was asked for. If it came, it is in {@code file}, as compressed CSV. */
  record Export(TimeSpan span, String table, RecordedReply reply, String file) implements Read {}

  /** A table's rows were counted and summed by their tags. */
  record Tally(TimeSpan span, String table, RecordedReply reply, List<TaggedWriteSummary> batches)
      implements Read {}

  /**
   * What the system tables said right after the job with this key was confirmed.
   *
   * @param machines the fewest that hold any piece of the job's table
   */
  record Copies(
      TimeSpan span, String key, int machines, long layoutVersion, List<String> workersDown)
      implements FaultHistoryEvent {}

  /**
   * A fault, until the cluster had recovered from it.
   *
   * @param workers those of its victims that are workers
   * @param observed what showed that it took effect; empty if nothing did
   */
  record Fault(TimeSpan span, String kind, String victim, List<String> workers, String observed)
      implements FaultHistoryEvent {
    /** A network that is only slow or lossy is no cause for a job to fail. */
    public boolean mayFailJobs() {
      return !kind.equals("slow_link") && !kind.equals("packet_loss");
    }
  }

  /** A node's process was stopped for all of this span, and for hardly any longer. */
  record Pause(TimeSpan span, String node) implements FaultHistoryEvent {}

  /** Something went wrong that a client could not have seen, or that ended the run. */
  record Mishap(long at, String what) implements FaultHistoryEvent {}

  /** A row of {@code system.jobs}, read at the end. The key is empty if the job had none. */
  record JobRow(
      long id,
      String key,
      String state,
      String coordinator,
      long planningMs,
      long shuffledBytes,
      long naiveBytes,
      long replans,
      long retries)
      implements FaultHistoryEvent {}

  /** What EXPLAIN said of a tally just before it ran. */
  record TallyPlan(boolean readsSecondLayout, boolean layoutLags) implements FaultHistoryEvent {}

  /** The jobs that have compacted at least one row, read from {@code system.jobs} at the end. */
  record Compactions(long byClients, long bySystem) implements FaultHistoryEvent {}

  /** A job that an internal error made run with another planner than was asked for. */
  record Fallback(long job, String reason) implements FaultHistoryEvent {}

  /**
   * The bytes in the workers' folders at the end, and the bytes that the live tables' replicas
   * account for.
   */
  record DiskUse(long usedBytes, long liveBytes) implements FaultHistoryEvent {}

  /** The last line: the faults are over, and every table that was kept has been read. */
  record End() implements FaultHistoryEvent {}
}
