package io.stowage.worker.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.worker.transfer.TransferScheduler.Rank;
import io.stowage.worker.transfer.TransferScheduler.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One worker's queue on a simulated link, which the answers that are under way share equally, as
 * TCP's connections do. Time passes in steps of a millisecond.
 */
class StalledRequestsTest {
  private static final int KB = 1 << 10;
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final int ROUND_TRIP_MILLIS = 10;

  private long millis;
  private final TransferRequestQueue queue =
      new TransferRequestQueue(new CongestionWindow(4096 * KB), () -> millis * NANOS_PER_MILLI);
  private final Map<TransferRequestQueue.Entry, Fetch> waiting = new HashMap<>();
  private final List<Fetch> sent = new ArrayList<>();
  private final Map<Rank, Long> lastAnswerAt = new HashMap<>();
  private long mostOnTheLink;

  /** Reads one sender's partition, with one request at a time. */
  private final class Fetch {
    final Request request;
    final int heldMillis;
    final TransferRequestQueue.Entry entry;
    long sentAt;
    double unsentBytes;

    Fetch(Request request, int heldMillis) {
      this.request = request;
      this.heldMillis = heldMillis;
      this.entry = queue.add(request);
      this.unsentBytes = (double) request.bytes();
    }

    boolean isOnTheLink() {
      return millis >= sentAt + heldMillis + ROUND_TRIP_MILLIS;
    }
  }

  /** The small job reads 2 MB, which the link carries in 0.2 s. */
  @ParameterizedTest
  @CsvSource({
    "1, 512, bob, small",
    "2, 256, bob, small",
    "2, 256, ann, small",
    "2, 256, bob, large",
    "16, 64, bob, small",
    "16, 256, bob, large",
    "49, 32, bob, small"
  })
  void aSmallJobDoesNotWaitForTheSlowSendersOfALargeOne(
      int slowSenders, int requestKb, String user, String senders) {
    Rank large = rank("ann", 10_000);
    for (int i = 0; i < 64; i++) {
      fetch(large, "large" + i % slowSenders, (long) requestKb * KB, 4, 15_000);
    }
    run(2000, 12_500);
    Rank small = rank(user, 2200);
    for (int i = 0; i < 16; i++) {
      fetch(small, senders + i, 32 * KB, 4, 0);
    }
    run(100_000, 12_500);

    assertThat(waiting.values()).noneMatch(it -> it.request.rank().equals(small));
    assertThat(Objects.requireNonNull(lastAnswerAt.get(small)) - 2000).isLessThan(1000);
  }

  /** At 2 Mbit/s every request is late, and none is stalled. */
  @ParameterizedTest
  @ValueSource(ints = {32, 64, 128, 256})
  void aSlowLinkIsGivenLittleMoreThanItsWindow(int requestKb) {
    for (int job = 0; job < 24; job++) {
      for (int sender = 0; sender < 8; sender++) {
        int bytes = (sender + job) % 3 == 0 ? 4 * KB : requestKb * KB;
        fetch(rank("user" + job % 4, job), "sender" + sender, bytes, 20, 0);
      }
    }
    run(20_000, 250);
    mostOnTheLink = 0;
    run(30_000, 250);

    long allowed = Math.max(queue.window().bytes(), 2L * requestKb * KB);
    assertThat(mostOnTheLink).isBetween(allowed / 2, allowed + allowed / 8);
  }

  private static Rank rank(String user, long dueMillis) {
    return new Rank(
        TransferPriority.FOREGROUND, new LinkUser("default", 1, user), dueMillis * NANOS_PER_MILLI);
  }

  private void fetch(Rank rank, String sender, long bytes, long requests, int heldMillis) {
    var fetch =
        new Fetch(new Request(rank, new WorkerId(sender), bytes, requests * bytes), heldMillis);
    waiting.put(fetch.entry, fetch);
  }

  private void run(int forMillis, double bytesPerMilli) {
    for (long end = millis + forMillis; millis < end; millis++) {
      for (var next = queue.startNext(false, 0);
          next.isPresent();
          next = queue.startNext(false, 0)) {
        Fetch fetch = Objects.requireNonNull(waiting.remove(next.get()));
        fetch.sentAt = millis;
        sent.add(fetch);
      }
      List<Fetch> moving = sent.stream().filter(Fetch::isOnTheLink).toList();
      mostOnTheLink =
          Math.max(mostOnTheLink, moving.stream().mapToLong(it -> it.request.bytes()).sum());
      for (Fetch fetch : moving) {
        fetch.unsentBytes -= bytesPerMilli / moving.size();
        if (fetch.unsentBytes <= 0) {
          answer(fetch);
        }
      }
    }
  }

  private void answer(Fetch fetch) {
    Request request = fetch.request;
    sent.remove(fetch);
    var _ = fetch.entry.succeeded((millis - fetch.sentAt - fetch.heldMillis) * NANOS_PER_MILLI);
    fetch.entry.leave();
    lastAnswerAt.put(request.rank(), millis);
    long left = request.bytesLeft() / request.bytes() - 1;
    if (left > 0) {
      fetch(request.rank(), request.peer().name(), request.bytes(), left, fetch.heldMillis);
    }
  }
}
