package io.stowage.cli.node;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.NightReader;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.model.access.UserIdentity;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Counts the nights that were last run within a day. A scrape never waits long for the catalog. */
final class NightMetrics {
  private static final Duration RECENT = Duration.ofDays(1);
  private static final Duration FRESH = Duration.ofSeconds(10);
  private static final Duration LONGEST_WAIT = Duration.ofMillis(500);

  private final Supplier<Catalog> catalog;
  private CompletableFuture<List<Night>> nights = new CompletableFuture<>();
  private long freshUntil = System.nanoTime();

  NightMetrics(Supplier<Catalog> catalog) {
    this.catalog = catalog;
  }

  private synchronized CompletableFuture<List<Night>> nights() {
    if (System.nanoTime() - freshUntil >= 0) {
      freshUntil = System.nanoTime() + FRESH.toNanos();
      nights = CompletableFuture.supplyAsync(this::read, Thread::startVirtualThread);
    }
    return nights;
  }

  private List<Night> read() {
    long since = Instant.now().minus(RECENT).toEpochMilli();
    return new NightReader(catalog.get(), UserIdentity.ADMIN)
        .nightsAfter(0)
        .filter(night -> night.seenAt() >= since)
        .toList();
  }

  /** It adds nothing while the catalog does not answer. */
  void addTo(PrometheusMetrics metrics) {
    List<Night> recent;
    try {
      recent = nights().copy().orTimeout(LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException _) {
      return;
    }
    long now = Instant.now().toEpochMilli();
    List<String> states = recent.stream().map(night -> night.stateAt(now)).toList();
    int running = Collections.frequency(states, NightStep.RUNNING);
    metrics.gauge("stowage_nights_running", "Nights whose command is at work.", running);
    metrics.gauge(
        "stowage_nights_failed",
        "Nights of the last day that are failed, stale or stopped.",
        states.size() - running - Collections.frequency(states, NightStep.DONE));
    metrics.gauge(
        "stowage_nights_late",
        "Nights of the last day that were not done by their deadline.",
        recent.stream().filter(night -> night.isLateAt(now)).count());
  }
}
