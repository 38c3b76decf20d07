package io.stowage.bench.faults.client;

import io.stowage.bench.faults.history.Recorder;
import io.stowage.bench.faults.history.Span;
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
public final class Clients {
  private final List<URI> coordinators;
  private final Recorder recorder;
  private final String run = Long.toString(Span.now(), Character.MAX_RADIX);
  private final AtomicInteger opened = new AtomicInteger();
  private final AtomicLong keys = new AtomicLong();
  private final Set<String> tables = ConcurrentHashMap.newKeySet();

  public Clients(List<URI> coordinators, Recorder recorder) {
    this.coordinators = List.copyOf(coordinators);
    this.recorder = recorder;
  }

  public Client open() {
    return new Client(this, new Line(coordinators, opened.getAndIncrement()));
  }

  /** A connection that starts at the coordinator of this number. */
  Line lineTo(int coordinator) {
    return new Line(coordinators, coordinator);
  }

  public long jobsSent() {
    return keys.get();
  }

  public Recorder recorder() {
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
