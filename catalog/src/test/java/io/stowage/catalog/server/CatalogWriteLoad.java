package io.stowage.catalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Clients that keep writing numbered records to a catalog, and remember which were confirmed. */
final class CatalogWriteLoad implements AutoCloseable {
  private final CatalogTestDriver driver;
  private final AtomicInteger numbers = new AtomicInteger();
  private final Set<Integer> confirmed = ConcurrentHashMap.newKeySet();
  private final Set<StowageException> rejections = ConcurrentHashMap.newKeySet();
  private final List<Thread> clients;

  CatalogWriteLoad(Catalog catalog) {
    driver = new CatalogTestDriver(catalog, 0);
    clients = Stream.generate(() -> Thread.startVirtualThread(this::keepWriting)).limit(3).toList();
  }

  int confirmed() {
    return confirmed.size();
  }

  /** Returns whether the write was confirmed. */
  boolean write(Catalog catalog, int bytes) {
    int number = numbers.incrementAndGet();
    try {
      catalog.call(
          new JobCatalogCommand.Refuse(
              driver.submission(number + " " + "x".repeat(bytes), Optional.empty()),
              CatalogTestDriver.FAILURE));
      return confirmed.add(number);
    } catch (StowageException e) {
      if (e.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
        rejections.add(e);
      }
      return false;
    }
  }

  void writeConfirmed(int times, int bytes) {
    for (int i = 0; i < times; i++) {
      assertThat(write(driver.catalog, bytes)).as("a write is confirmed within a minute").isTrue();
    }
  }

  void verify() {
    Set<Integer> missing = new HashSet<>(confirmed);
    List<Integer> stored =
        driver
            .catalog
            .allJobs()
            .map(job -> Integer.parseInt(job.submission().text().split(" ", 2)[0]))
            .toList();
    Set<Integer> distinct = new HashSet<>(stored);
    missing.removeAll(distinct);
    assertThat(missing).as("confirmed writes were lost").isEmpty();
    assertThat(stored.size() - distinct.size()).as("writes that were applied twice").isZero();
    assertThat(rejections).isEmpty();
  }

  @Override
  public void close() {
    clients.forEach(Thread::interrupt);
    clients.forEach(Uninterruptibles::joinUninterruptibly);
  }

  /** Enough for a snapshot about every two seconds. */
  private void keepWriting() {
    try {
      while (true) {
        write(driver.catalog, 20_000);
        Thread.sleep(Duration.ofMillis(40));
      }
    } catch (InterruptedException _) {
      // The load has ended.
    }
  }
}
