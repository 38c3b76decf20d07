package io.stowage.bench.faults.client;

import io.stowage.bench.faults.history.HistoryRecorder;
import io.stowage.bench.faults.history.TimeSpan;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Opens clients, and holds what they share: the coordinators' addresses, the history, the job keys
 * and the names of the tables created.
 */
public final class RecordingClientFactory {
  private final List<URI> coordinators;
  private final HistoryRecorder recorder;
  private final String run = Long.toString(TimeSpan.now(), Character.MAX_RADIX);
  private final AtomicInteger opened = new AtomicInteger();
  private final AtomicLong keys = new AtomicLong();
  private final Set<String> tables = ConcurrentHashMap.newKeySet();

  public RecordingClientFactory(List<URI> coordinators, HistoryRecorder recorder) {
    this.coordinators = List.copyOf(coordinators);
    this.recorder = recorder;
  }

  public RecordingClient open() {
    return new RecordingClient(
        this, new FailoverConnection(coordinators, opened.getAndIncrement()));
  }

  /** A connection that starts at the coordinator of this number. */
  FailoverConnection connectionTo(int coordinator) {
    return new FailoverConnection(coordinators, coordinator);
  }

  public long jobsSent() {
    return keys.get();
  }

  public HistoryRecorder recorder() {
    return recorder;
  }

  /**
   * Job keys of earlier runs on the same cluster are still remembered, so each run's keys have
   * their own prefix.
   */
  String keyPrefix() {
    return run + "-";
  }

  String newKey() {
    return keyPrefix() + keys.incrementAndGet();
  }

  /** The tables that a job has tried to create, and that none has dropped. */
  Set<String> tables() {
    return tables;
  }
}
