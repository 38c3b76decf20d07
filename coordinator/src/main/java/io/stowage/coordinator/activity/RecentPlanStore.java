package io.stowage.coordinator.activity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.coordinator.progress.PlanReport;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the plans of a coordinator's latest jobs, as compressed JSON, within a limit in bytes, and
 * passes them on to any {@link PlanArchive}, without their constants. A job only hands its plan
 * over. Writing the JSON is left to {@link #compressPending}, so it delays no job. If jobs end
 * faster than that keeps up, the oldest pending plans are dropped.
 */
final class RecentPlanStore {
  /** A plan with more operators takes too long to describe, and is too large to look at. */
  static final int MOST_OPERATORS = 2000;

  private static final int MOST_JSON_CHARS = 512 << 10;
  private static final int MOST_PENDING = 64;
  private static final int ENTRY_OVERHEAD_BYTES = 100;

  private final long capacityBytes;
  private final Optional<PlanArchive> archive;
  private final SequencedMap<Long, PlanReport> pending = new LinkedHashMap<>();
  private final SequencedMap<Long, byte[]> compressed = new LinkedHashMap<>();
  private long bytes;

  RecentPlanStore(long capacityBytes, Optional<PlanArchive> archive) {
    this.archive = archive;
    this.capacityBytes = capacityBytes;
  }

  synchronized void add(long job, PlanReport plan) {
    pending.put(job, plan);
    if (pending.size() > MOST_PENDING) {
      pending.pollFirstEntry();
    }
  }

  synchronized List<Long> jobs() {
    return Stream.concat(compressed.keySet().stream(), pending.keySet().stream()).toList();
  }

  Optional<String> json(long job) {
    PlanReport plan;
    byte[] stored;
    synchronized (this) {
      plan = pending.get(job);
      stored = compressed.get(job);
    }
    return plan != null
        ? jsonOf(plan)
        : Optional.ofNullable(stored)
            .or(() -> archive.flatMap(it -> it.find(job)))
            .flatMap(RecentPlanStore::inflate);
  }

  /** Compresses the pending plans, oldest first, for as long as {@code hasTime} allows. */
  void compressPending(BooleanSupplier hasTime) {
    for (var next = oldestPending();
        next != null && hasTime.getAsBoolean();
        next = oldestPending()) {
      long job = next.getKey();
      Optional<byte[]> json = jsonOf(next.getValue()).map(RecentPlanStore::deflate);
      if (json.isPresent() && archive.isPresent()) {
        jsonOf(next.getValue(), PlanReport::jsonWithoutValues)
            .ifPresent(plan -> archive.get().add(job, deflate(plan)));
      }
      store(job, json);
    }
  }

  Optional<PlanArchive> archive() {
    return archive;
  }

  /** Empty for a plan that is too large. */
  static Optional<String> jsonOf(PlanReport plan) {
    return jsonOf(plan, PlanReport::json);
  }

  private static Optional<String> jsonOf(PlanReport plan, Function<PlanReport, String> writer) {
    try {
      return Optional.of(plan)
          .filter(it -> it.operators() <= MOST_OPERATORS)
          .map(writer)
          .filter(json -> json.length() <= MOST_JSON_CHARS);
    } catch (RuntimeException | StackOverflowError e) {
      System.getLogger(RecentPlanStore.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "a job's plan could not be described, and is not kept",
              e);
      return Optional.empty();
    }
  }

  private synchronized Map.@Nullable Entry<Long, PlanReport> oldestPending() {
    return pending.firstEntry();
  }

  private synchronized void store(long job, Optional<byte[]> json) {
    pending.remove(job);
    if (json.isPresent()) {
      bytes += weight(json.get()) - weight(compressed.put(job, json.get()));
    }
    while (bytes > capacityBytes) {
      bytes -= weight(compressed.pollFirstEntry().getValue());
    }
  }

  private static long weight(byte @Nullable [] json) {
    return json == null ? 0 : ENTRY_OVERHEAD_BYTES + json.length;
  }

  private static byte[] deflate(String json) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new DeflaterOutputStream(bytes)) {
      out.write(json.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Empty if the disk has damaged it. */
  private static Optional<String> inflate(byte[] bytes) {
    try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
      return Optional.of(new String(in.readAllBytes(), UTF_8));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
