package io.stowage.worker.exchange;

import io.stowage.execution.operator.Cancellation;
import io.stowage.execution.operator.Resource;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Failures;
import io.stowage.protocol.link.FaultException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of some lanes, one lane after the other, with a few requests under way ahead of the
 * reader. That window is all the flow control there is.
 */
final class Feed implements Resource {

  static final int WINDOW = 4;

  private static final long MILLIS_BETWEEN_CANCEL_CHECKS = 50;

  private final Iterator<Stretch> unasked;
  private final int window;
  private final Cancellation cancellation;
  private final Deque<Request> ahead = new ArrayDeque<>();
  private Iterator<ByteBuffer> inHand = Collections.emptyIterator();
  private @Nullable WorkerId holder;

  private record Stretch(Delivery delivery, int from, int to) {}

  private record Request(Stretch stretch, CompletableFuture<List<ByteBuffer>> answer) {}

  Feed(List<Delivery> deliveries, int window, Surroundings around) {
    long requestBytes = around.space().messageBytes() / WINDOW;
    this.unasked = deliveries.stream().flatMap(each -> stretchesOf(each, requestBytes)).iterator();
    this.window = window;
    this.cancellation = around.cancellation();
  }

  /** The blocks that came with the opening, and then as many at a time as make a request. */
  private static Stream<Stretch> stretchesOf(Delivery delivery, long requestBytes) {
    List<Integer> sizes = delivery.portion().sizes();
    Stream.Builder<Stretch> stretches = Stream.builder();
    int from = delivery.portion().blocks().size();
    if (from > 0) {
      stretches.add(new Stretch(delivery, 0, from));
    }
    long bytes = 0;
    for (int block = from; block < sizes.size(); block++) {
      bytes += sizes.get(block);
      if (bytes >= requestBytes || block + 1 == sizes.size()) {
        stretches.add(new Stretch(delivery, from, block + 1));
        from = block + 1;
        bytes = 0;
      }
    }
    return stretches.build();
  }

  /** The next block, or null after the last. */
  byte @Nullable [] next() {
    cancellation.check();
    if (!inHand.hasNext()) {
      askAhead();
      Request request = ahead.pollFirst();
      if (request == null) {
        return null;
      }
      askAhead();
      holder = request.stretch().delivery().holder();
      inHand = await(request).iterator();
    }
    return inHand.next().array();
  }

  /** Who sent the last block. */
  WorkerId holder() {
    return Objects.requireNonNull(holder);
  }

  private void askAhead() {
    while (ahead.size() < window && unasked.hasNext()) {
      Stretch stretch = unasked.next();
      List<ByteBuffer> arrived = stretch.delivery().portion().blocks();
      ahead.addLast(
          new Request(
              stretch,
              stretch.to() <= arrived.size()
                  ? CompletableFuture.completedFuture(arrived)
                  : stretch.delivery().rest().fetch(stretch.from(), stretch.to())));
    }
  }

  private List<ByteBuffer> await(Request request) {
    while (true) {
      try {
        List<ByteBuffer> blocks =
            request.answer().get(MILLIS_BETWEEN_CANCEL_CHECKS, TimeUnit.MILLISECONDS);
        if (blocks.size() != request.stretch().to() - request.stretch().from()) {
          throw FaultException.lost(holder(), "left out blocks", null);
        }
        return blocks;
      } catch (TimeoutException _) {
        cancellation.check();
      } catch (ExecutionException e) {
        throw Failures.ofHolder(e, holder());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new StowageException(SqlState.QUERY_CANCELED, "the task was interrupted", e);
      }
    }
  }

  @Override
  public void close() {
    ahead.forEach(request -> request.answer().cancel(false));
    ahead.clear();
    inHand = Collections.emptyIterator();
  }
}
