package io.stowage.cli.node;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.NightReader;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.model.access.UserIdentity;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Counts the nights that were last run within a day. A scrape never waits long for the catalog. */
final class NightMetrics {
  private static final Duration RECENT = Duration.ofDays(1);
  private static final Duration FRESH = Duration.ofSeconds(10);
  private static final Duration LONGEST_WAIT = Duration.ofMillis(500);

  private final Supplier<CompletableFuture<List<Night>>> nights;

  NightMetrics(Supplier<Catalog> catalog) {
    nights =
        Suppliers.memoizeWithExpiration(
            () ->
                CompletableFuture.supplyAsync(
                    () -> {
                      long since = Instant.now().minus(RECENT).toEpochMilli();
                      return new NightReader(catalog.get(), UserIdentity.ADMIN)
                          .nightsAfter(0)
                          .filter(night -> night.seenAt() >= since)
                          .toList();
                    },
                    Thread::startVirtualThread),
            FRESH);
  }

  /** It adds nothing while the catalog does not answer. */
  void addTo(PrometheusMetrics metrics) {
    List<Night> recent;
    try {
      recent = Uninterruptibles.getUninterruptibly(nights.get(), LONGEST_WAIT);
    } catch (ExecutionException | TimeoutException _) {
      return;
    }
    long now = Instant.now().toEpochMilli();
    Multiset<String> states =
        HashMultiset.create(Lists.transform(recent, night -> night.stateAt(now)));
    int running = states.count(NightStep.RUNNING);
    metrics.gauge("stowage_nights_running", "Nights whose command is at work.", running);
    metrics.gauge(
        "stowage_nights_failed",
        "Nights of the last day that are failed, stale or stopped.",
        states.size() - running - states.count(NightStep.DONE));
    metrics.gauge(
        "stowage_nights_late",
        "Nights of the last day that were not done by their deadline.",
        recent.stream().filter(night -> night.isLateAt(now)).count());
  }
}
