package io.stowage.worker.exchange;

import io.stowage.execution.operator.Resource;
import io.stowage.model.stage.Counters;
import io.stowage.model.stage.Task;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Arrangement;
import io.stowage.protocol.link.BlockRange;
import io.stowage.protocol.link.Failures;
import io.stowage.protocol.link.Futures;
import io.stowage.protocol.link.Lane;
import io.stowage.protocol.link.Opening;
import io.stowage.protocol.link.WorkerLink;
import io.stowage.worker.held.BlockStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * What one exchange has for the tasks that came in one message. It asks each holder once, for all
 * their lanes, and takes as many blocks with the answer as it has memory for. Each task fetches the
 * rest of its own lanes as it reads them. The rest of a broadcast is fetched here, once for all.
 */
final class Inbox implements Resource {
  /** Also keeps each answer well within the size of a message. */
  private static final long LARGEST_OPENING_BYTES = 32 << 20;

  /** What a holder may send however little memory there is: less would cost more in messages. */
  private static final long SMALLEST_OPENING_BYTES = 8 << 10;

  private static final int FAN_IN = 32;

  private final ExchangeSite site;
  private final Surroundings around;
  private final Map<Integer, List<Want>> wantsByTask = new HashMap<>();
  private final Map<Want, Delivery> deliveries = new ConcurrentHashMap<>();
  private final BlockStore broadcastRest;
  private final AtomicBoolean counted = new AtomicBoolean();
  private long reservedBytes;
  private boolean closed;

  private record Question(WorkerId holder, Arrangement arrangement) {}

  Inbox(ExchangeSite site, List<Task> tasks, Surroundings around) {
    this.site = site;
    this.around = around;
    this.broadcastRest = new BlockStore(around.space());
    tasks.forEach(task -> wantsByTask.put(task.id(), site.wantsOf(task)));
  }

  ExchangeSite site() {
    return site;
  }

  /** Done when every lane is open. */
  CompletableFuture<Void> open() {
    Map<Question, Set<Want>> questions = new HashMap<>();
    for (List<Want> wants : wantsByTask.values()) {
      for (Want want : wants) {
        Question question = new Question(want.piece().worker(), want.arrangement());
        questions.computeIfAbsent(question, _ -> new LinkedHashSet<>()).add(want);
      }
    }
    long remoteBytes = questions.values().stream().mapToLong(this::remoteBytes).sum();
    double room = reserve(remoteBytes) / (double) Math.max(remoteBytes, 1);
    // Each worker starts at other holders, so that they are not all asked at once.
    List<Set<Want>> shuffled = new ArrayList<>(questions.values());
    Collections.shuffle(shuffled, new SplittableRandom(around.self().hashCode()));
    Queue<Set<Want>> unasked = new ConcurrentLinkedQueue<>(shuffled);
    CompletableFuture<Void> opened =
        Futures.allOrFirstFailure(
            IntStream.range(0, Math.min(FAN_IN, shuffled.size()))
                .mapToObj(_ -> askInTurn(unasked, room))
                .toList());
    return opened.thenCompose(_ -> settle());
  }

  /** All that the pieces of one holder's lanes weigh. Blocks on this worker stay where they are. */
  private long remoteBytes(Set<Want> wants) {
    Map<Integer, Long> bytesByPiece = new HashMap<>();
    for (Want want : wants) {
      if (!want.piece().worker().equals(around.self())) {
        bytesByPiece.put(want.piece().task(), want.piece().measure().bytes());
      }
    }
    return bytesByPiece.values().stream().mapToLong(Long::longValue).sum();
  }

  private synchronized long reserve(long wanted) {
    long bytes = Math.min(wanted, Math.min(LARGEST_OPENING_BYTES, around.space().largestItem()));
    reservedBytes = around.space().tryTake(0, bytes) ? bytes : 0;
    return reservedBytes;
  }

  private CompletableFuture<Void> askInTurn(Queue<Set<Want>> unasked, double room) {
    Set<Want> wants = unasked.poll();
    if (wants == null || around.cancellation().isCancelled()) {
      return CompletableFuture.completedFuture(null);
    }
    long bytes = remoteBytes(wants);
    long limit = bytes == 0 ? 0 : SMALLEST_OPENING_BYTES + (long) (room * bytes);
    return ask(List.copyOf(wants), limit).thenCompose(_ -> askInTurn(unasked, room));
  }

  private CompletableFuture<Void> ask(List<Want> wants, long byteLimit) {
    long attempt = site.stage().attempt();
    WorkerId holder = wants.getFirst().piece().worker();
    Arrangement arrangement = wants.getFirst().arrangement();
    WorkerLink link = around.workers().link(holder);
    List<Lane> lanes = wants.stream().map(Want::lane).toList();
    return link.open(new Opening(attempt, arrangement, lanes, byteLimit))
        .handle(
            (portions, failure) -> {
              if (failure != null) {
                throw Failures.ofHolder(failure, holder);
              }
              for (int i = 0; i < lanes.size(); i++) {
                Lane lane = lanes.get(i);
                Delivery.Rest rest =
                    (from, to) -> link.fetch(new BlockRange(attempt, arrangement, lane, from, to));
                deliveries.put(wants.get(i), new Delivery(holder, portions.get(i), rest));
              }
              return null;
            });
  }

  /** Accounts for what really came, and brings the rest of a broadcast here. */
  private synchronized CompletableFuture<Void> settle() {
    if (!closed) {
      long arrived =
          deliveries.values().stream()
              .flatMap(delivery -> delivery.portion().blocks().stream())
              .mapToLong(ByteBuffer::remaining)
              .sum();
      around.space().adjust(arrived - reservedBytes);
      reservedBytes = arrived;
    }
    return site.isBroadcast() && deliveries.values().stream().anyMatch(this::isStillAway)
        ? CompletableFuture.runAsync(this::bringAllHere, Thread::startVirtualThread)
        : CompletableFuture.completedFuture(null);
  }

  /** In the order wanted: a want's hash differs from one JVM to the next. */
  private void bringAllHere() {
    for (List<Want> wants : wantsByTask.values()) {
      for (Want want : wants) {
        Delivery delivery = deliveries.get(want);
        if (delivery != null && isStillAway(delivery)) {
          deliveries.put(want, bringHere(delivery));
        }
      }
    }
  }

  private boolean isStillAway(Delivery delivery) {
    return !delivery.portion().isComplete() && !delivery.holder().equals(around.self());
  }

  private Delivery bringHere(Delivery delivery) {
    int arrived = delivery.portion().blocks().size();
    int offset = broadcastRest.count() - arrived;
    try (Feed feed = new Feed(List.of(delivery), Feed.WINDOW, around)) {
      for (int number = 0; number < delivery.portion().sizes().size(); number++) {
        byte[] block = Objects.requireNonNull(feed.next());
        if (number >= arrived) {
          broadcastRest.append(block);
        }
      }
    }
    Delivery.Rest here =
        (from, to) ->
            CompletableFuture.completedFuture(
                IntStream.range(from, to)
                    .mapToObj(number -> ByteBuffer.wrap(broadcastRest.read(offset + number)))
                    .toList());
    return new Delivery(delivery.holder(), delivery.portion(), here);
  }

  Delivery delivery(Want want) {
    return Objects.requireNonNull(deliveries.get(want), "a lane was not opened");
  }

  List<Delivery> deliveriesFor(Task task) {
    return wantsByTask.getOrDefault(task.id(), List.of()).stream().map(this::delivery).toList();
  }

  /**
   * Charges a task that has succeeded with the whole of its lanes, however far it read them: what
   * has crossed by then depends on timing, and this does not. A broadcast is charged once.
   */
  Counters charge(Task task) {
    List<Delivery> own = deliveriesFor(task);
    if (own.isEmpty() || (site.isBroadcast() && counted.getAndSet(true))) {
      return Counters.ZERO;
    }
    long shuffled = own.stream().mapToLong(each -> each.portion().measure().bytes()).sum();
    long wire = own.stream().mapToLong(each -> each.portion().encodedBytes()).sum();
    long local =
        own.stream()
            .filter(each -> each.holder().equals(around.self()))
            .mapToLong(each -> each.portion().encodedBytes())
            .sum();
    return new Counters(0, 0, 0, site.onlyRelays(task) ? 0 : shuffled, wire, local, 0);
  }

  @Override
  public synchronized void close() {
    closed = true;
    around.space().adjust(-reservedBytes);
    reservedBytes = 0;
    broadcastRest.close();
  }
}
