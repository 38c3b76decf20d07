package io.stowage.worker.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.TransferPriority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scheduler in front of a link that carries requests one after the other, on a test clock. */
class TransferSchedulerTest {
  private static final int MB = 1 << 20;
  private static final WorkerId A = new WorkerId("a");
  private static final WorkerId B = new WorkerId("b");

  private final AtomicLong clock = new AtomicLong();

  /** Its window starts at 4 MB. */
  private final TransferScheduler scheduler = new TransferScheduler(2 * MB, clock::get);

  private final BlockingQueue<Started> started = new LinkedBlockingQueue<>();

  private LinkUser user = new LinkUser("default", 1, "ann");

  private record Started(String name, CompletableFuture<Void> answer) {}

  @Test
  void aFullLinkIsSharedByPoolAndThenByUser() throws InterruptedException {
    Deque<Started> inFlight = new ArrayDeque<>(fillWindow());
    for (LinkUser each :
        List.of(
            new LinkUser("etl", 4, "ann"),
            new LinkUser("etl", 4, "bob"),
            new LinkUser("ad_hoc", 1, "cy"))) {
      user = each;
      for (int i = 0; i < (each.user().equals("bob") ? 50 : 200); i++) {
        submit(
            each.user(), TransferPriority.FOREGROUND, new WorkerId("peer" + i + each.user()), MB);
      }
    }

    Map<String, Integer> served = new HashMap<>();
    for (int i = 0; i < 50; i++) {
      inFlight.remove().answer().complete(null);
      inFlight.add(started.take());
      served.merge(inFlight.getLast().name(), 1, Integer::sum);
    }
    Map.of("ann", 20, "bob", 20, "cy", 10)
        .forEach((name, due) -> assertThat(served.get(name)).as(name).isBetween(due - 4, due + 4));
  }

  @Test
  void theWindowSettlesAtWhatTheLinkCarriesInTheTargetDelay() {
    CongestionWindow window = new CongestionWindow(32 * MB);
    for (int bytesPerSecond : List.of(12 * MB, 2 * MB, 1000 * MB, 4 * MB)) {
      for (int request = 0; request < 2000; request++) {
        window.observe(window.bytes() / 16, window.bytes() * 1_000_000_000L / bytesPerSecond, true);
      }
      assertThat((double) window.bytes())
          .isCloseTo(
              Math.min(32 * MB, bytesPerSecond / 8 + (64 << 10)), Percentage.withPercentage(1));
    }
  }

  /** The link carries 12 MB a second, and whatever is not held by a peer queues for it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 150, 1000})
  void howeverLongPeersHoldRequestsTheLinkIsFullAndItsQueueShort(int heldMillis) {
    CongestionWindow window = new CongestionWindow(32 * MB);
    long held = TimeUnit.MILLISECONDS.toNanos(heldMillis);
    long wire = 0;
    for (int request = 0; request < 2000; request++) {
      wire = Math.max(0, window.bytes() * 1_000_000_000L / (12 * MB) - held);
      window.observe(window.bytes() / 16, CongestionWindow.delayOf(wire + held, wire), true);
    }
    assertThat(TimeUnit.NANOSECONDS.toMillis(wire)).isBetween(50L, 150L);
  }

  @Test
  void waitingThirdCopiesTakeNoShareOfTheWindowFromAJob() {
    var queue = new TransferRequestQueue(new CongestionWindow(32 * MB), clock::get);
    for (int i = 0; i < 10; i++) {
      for (TransferPriority priority : TransferPriority.values()) {
        WorkerId peer = priority == TransferPriority.FOREGROUND ? A : new WorkerId("peer" + i);
        queue.add(new TransferScheduler.Request(scheduler.rank(priority, user, MB), peer, MB, MB));
      }
    }

    assertThat(Stream.generate(() -> queue.startNext(false, 0)).takeWhile(Optional::isPresent))
        .hasSize(2);
  }

  @Test
  void twoWindowsOnOneLinkBecomeEqual() {
    CongestionWindow ahead = new CongestionWindow(32 * MB);
    CongestionWindow behind = new CongestionWindow(2 * MB);
    for (int request = 0; request < 2000; request++) {
      long delay = (ahead.bytes() + behind.bytes()) * 1_000_000_000L / (12 * MB);
      ahead.observe(ahead.bytes() / 16, delay, true);
      behind.observe(behind.bytes() / 16, delay, true);
    }
    assertThat((double) behind.bytes())
        .isCloseTo((double) ahead.bytes(), Percentage.withPercentage(5));
  }

  @Test
  void aSmallTransferOvertakesALargeOneUntilThatIsDue() throws InterruptedException {
    var large = scheduler.rank(TransferPriority.FOREGROUND, user, 100 * MB);
    clock.set(TimeUnit.SECONDS.toNanos(1));
    var early = scheduler.rank(TransferPriority.FOREGROUND, user, MB);
    clock.set(TimeUnit.SECONDS.toNanos(11));
    List<Started> filling = fillWindow();
    submit("large", large, new WorkerId("c"), 100 * MB);
    submit("early", early, new WorkerId("d"), MB);
    submit("late", TransferPriority.FOREGROUND, new WorkerId("e"), MB);

    List<String> order = new ArrayList<>();
    for (Started request : filling.subList(0, 3)) {
      request.answer().cancel(false);
      order.add(started.take().name());
    }
    assertThat(order).containsExactly("early", "large", "late");
  }

  @Test
  void aQueueThatStandsStillSendsAProbeWithoutAnyEvent() throws InterruptedException {
    fillWindow();
    submit("small", TransferPriority.FOREGROUND, new WorkerId("c"), 2 * MB);
    clock.set(TimeUnit.SECONDS.toNanos(1));

    assertThat(started.take().name()).isEqualTo("small");
  }

  @Test
  void aPeerThatHangsTakesOnlyHalfTheWindow() throws InterruptedException {
    for (int i = 0; i < 10; i++) {
      submit("a", TransferPriority.FOREGROUND, A, MB);
    }
    submit("b", TransferPriority.FOREGROUND, B, MB);

    assertThat(List.of(started.take(), started.take(), started.take()))
        .extracting(Started::name)
        .containsExactlyInAnyOrder("a", "a", "b");
    assertThat(started.poll(100, TimeUnit.MILLISECONDS)).isNull();
  }

  @Test
  void theBackgroundWaitsForABacklogWhichAlsoRaisesThePressure() throws InterruptedException {
    submit("job", TransferPriority.FOREGROUND, A, 100 * MB);
    submit("third copy", TransferPriority.BACKGROUND, B, MB);
    Started job = started.take();
    assertThat(started.poll(100, TimeUnit.MILLISECONDS)).isNull();
    assertThat(scheduler.reserveUnscheduled(new CompletableFuture<>())).isZero();

    clock.set(TimeUnit.SECONDS.toNanos(10));
    assertThat(scheduler.load().isSaturated()).isTrue();
    assertThat(scheduler.compressionPays()).isTrue();

    job.answer().complete(null);
    assertThat(started.take().name()).isEqualTo("third copy");
    clock.set(TimeUnit.SECONDS.toNanos(60));
    assertThat(scheduler.load().isBusy()).isFalse();
  }

  @Test
  void oneLateRequestShowsThatTheLinkIsSlowUnlessAnotherWasJustFast() {
    deliverAfter(10);
    deliverAfter(1000);
    assertThat(scheduler.compressionPays()).isFalse();

    deliverAfter(1000);
    assertThat(scheduler.compressionPays()).isTrue();
    assertThat(scheduler.uploadBytesPerSecond()).isLessThan(3.0 * MB);
  }

  @Test
  void oneVeryLateAnswerOverturnsManyQuickOnesAndAFewQuickOnesUndoThat() {
    for (int i = 0; i < 20; i++) {
      deliverAfter(1);
    }
    deliverAfter(2000);
    assertThat(scheduler.compressionPays()).isTrue();

    for (int i = 0; i < 8; i++) {
      deliverAfter(1);
    }
    assertThat(scheduler.compressionPays()).isFalse();
  }

  @Test
  void aBacklogBehindQuickAnswersIsNoPressureOnTheLink() {
    for (int i = 0; i < 8; i++) {
      deliverAfter(1);
    }
    submit("job", TransferPriority.FOREGROUND, A, 100 * MB);
    clock.set(TimeUnit.SECONDS.toNanos(10));

    assertThat(scheduler.load().isBusy()).isFalse();
    assertThat(scheduler.compressionPays()).isFalse();
  }

  @Test
  void anUnusedWindowShrinksToItsInitialSizeAndAQuickLinkSoonRestoresIt() {
    var queue = new TransferRequestQueue(new CongestionWindow(32 * MB), clock::get);
    deliverQuickly(queue, 30, 100 * MB);
    assertThat(windowAfter(queue, 900)).isEqualTo(32 * MB);
    assertThat(windowAfter(queue, 100)).isEqualTo(16 * MB);
    deliverQuickly(queue, 30, MB);
    assertThat(windowAfter(queue, 1000)).isEqualTo(8 * MB);
    assertThat(windowAfter(queue, 60_000)).isEqualTo(4 * MB);

    deliverQuickly(queue, 30, 100 * MB);
    assertThat(windowAfter(queue, 900)).isEqualTo(32 * MB);
  }

  @Test
  void neitherAFullWindowNorASmallOneChangesWithTime() {
    var queue = new TransferRequestQueue(new CongestionWindow(32 * MB), clock::get);
    deliverQuickly(queue, 30, 100 * MB);
    var waiting = queue.add(firstOf(100 * MB));
    assertThat(windowAfter(queue, 5000)).isEqualTo(32 * MB);

    waiting.leave();
    queue.window().shrinkTo(MB);
    assertThat(windowAfter(queue, 60_000)).isEqualTo(MB);
  }

  private long windowAfter(TransferRequestQueue queue, long millis) {
    queue.ageWindow(clock.addAndGet(TimeUnit.MILLISECONDS.toNanos(millis)));
    return queue.window().bytes();
  }

  private void deliverQuickly(TransferRequestQueue queue, int requests, long bytesLeft) {
    for (int i = 0; i < requests; i++) {
      var entry = queue.add(firstOf(bytesLeft));
      entry.start();
      var _ = entry.succeeded(0);
      entry.leave();
    }
  }

  private TransferScheduler.Request firstOf(long bytes) {
    return new TransferScheduler.Request(
        scheduler.rank(TransferPriority.FOREGROUND, user, bytes), A, MB, bytes);
  }

  private void deliverAfter(long millis) {
    var request =
        new TransferScheduler.Request(
            scheduler.rank(TransferPriority.FOREGROUND, user, MB), A, MB, MB);
    scheduler
        .download(
            request, () -> CompletableFuture.completedFuture(clock.addAndGet(millis * 1_000_000)))
        .join();
  }

  @Test
  void smallExchangesShareOneWindow() {
    CompletableFuture<Void> download = new CompletableFuture<>();
    assertThat(scheduler.reserveUnscheduled(download)).isEqualTo(2 * MB);
    assertThat(scheduler.reserveUnscheduled(download)).isEqualTo(MB);

    download.complete(null);
    assertThat(scheduler.reserveUnscheduled(download)).isEqualTo(2 * MB);
  }

  private List<Started> fillWindow() throws InterruptedException {
    List<Started> requests = new ArrayList<>();
    for (WorkerId peer : List.of(A, A, B, B)) {
      submit("filler", TransferPriority.FOREGROUND, peer, MB);
      requests.add(started.take());
    }
    return requests;
  }

  /** The first request, of one megabyte, of a download or of a background upload. */
  private void submit(String name, TransferPriority priority, WorkerId peer, long bytes) {
    submit(name, scheduler.rank(priority, user, bytes), peer, bytes);
  }

  private void submit(String name, TransferScheduler.Rank rank, WorkerId peer, long bytes) {
    Supplier<CompletableFuture<Void>> call =
        () -> {
          CompletableFuture<Void> answer = new CompletableFuture<>();
          started.add(new Started(name, answer));
          return answer;
        };
    var request = new TransferScheduler.Request(rank, peer, MB, bytes);
    var _ =
        request.isForeground()
            ? scheduler.download(request, call)
            : scheduler.upload(request, call);
  }
}
