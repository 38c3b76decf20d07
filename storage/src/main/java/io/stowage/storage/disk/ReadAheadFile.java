package io.stowage.storage.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads an open file in pieces of any size, while its disk sees only large requests. Safe for many
 * threads.
 *
 * <p>Suppose that a scan announces two columns of 6 MB, and then reads 64 KB of each in turn. Each
 * column becomes three requests of 2 MB. The first of each starts at once, and every other when the
 * scan reaches the one before it. The disk seeks 6 times instead of 192.
 */
public final class ReadAheadFile {
  /** A hard disk reads this much in less time than it takes to seek past it. */
  private static final long LARGEST_GAP_BYTES = 256 << 10;

  /** Fewer bytes would take the reader one request too. */
  private static final long SMALLEST_REQUEST_BYTES = 64 << 10;

  private final FileChannel channel;
  private final DiskScheduler scheduler;
  private final DiskCallTimer reads;

  /** The requests whose end has not been read yet, by position. */
  private final NavigableMap<Long, Request> planned = new TreeMap<>();

  private final class Request {
    final ByteRange range;
    private @Nullable CompletableFuture<Boolean> done;

    Request(ByteRange range) {
      this.range = range;
    }

    boolean isServed() {
      return done != null && done.isDone();
    }

    Optional<CompletableFuture<Boolean>> start() {
      if (done == null && scheduler.isReadingAhead()) {
        done = scheduler.submit(channel, range);
      }
      return Optional.ofNullable(done);
    }
  }

  /** The caller closes the channel, which also ends the reading ahead. */
  public ReadAheadFile(FileChannel channel, Disk disk) {
    this.channel = channel;
    this.scheduler = disk.scheduler();
    this.reads = disk.pace().reads();
  }

  /** Announces ranges, in ascending order, each of which will be read from its start. */
  public synchronized void willRead(List<ByteRange> ranges) {
    for (int i = 0; i < ranges.size(); ) {
      long start = ranges.get(i).position();
      long end = start;
      for (; i < ranges.size() && ranges.get(i).position() <= end + LARGEST_GAP_BYTES; i++) {
        end = Math.max(end, ranges.get(i).end());
      }
      if (end - start > SMALLEST_REQUEST_BYTES) {
        plan(start, end);
      }
    }
  }

  private void plan(long start, long end) {
    long count = Math.ceilDiv(end - start, DiskScheduler.LARGEST_REQUEST_BYTES);
    long step = Math.ceilDiv(end - start, count);
    for (long at = start; at < end; at += step) {
      Request request = new Request(new ByteRange(at, Math.min(step, end - at)));
      // One that has been served may have left the page cache since.
      planned.computeIfPresent(at, (_, earlier) -> earlier.isServed() ? null : earlier);
      if (planned.putIfAbsent(at, request) == null && at == start) {
        var _ = request.start();
      }
    }
  }

  /** Whether a byte has been announced, and reading has not passed its request. */
  synchronized boolean expects(long position) {
    Map.Entry<Long, Request> before = planned.floorEntry(position);
    return before != null && position < before.getValue().range.end();
  }

  /**
   * Fills what remains of {@code target}, or throws {@link EOFException}. Returns whether the bytes
   * seem to have come from the disk, and not from the page cache.
   */
  public boolean read(long position, ByteBuffer target) throws IOException {
    int bytes = target.remaining();
    reach(position, position + bytes).forEach(scheduler::await);
    long start = System.nanoTime();
    reads.time(() -> fill(position, target));
    return scheduler.noteOwnRead(bytes, System.nanoTime() - start);
  }

  private void fill(long position, ByteBuffer target) throws IOException {
    for (long at = position; target.hasRemaining(); ) {
      int count = channel.read(target, at);
      if (count < 0) {
        throw new EOFException("it ends at byte " + at);
      }
      at += count;
    }
  }

  /** Returns the requests for these bytes, and starts the one that follows them too. */
  private synchronized List<CompletableFuture<Boolean>> reach(long from, long to) {
    List<CompletableFuture<Boolean>> needed = new ArrayList<>();
    long reached = to;
    Iterator<Request> requests =
        planned
            .tailMap(Objects.requireNonNullElse(planned.floorKey(from), from))
            .values()
            .iterator();
    while (requests.hasNext()) {
      Request request = requests.next();
      if (request.range.position() >= to) {
        if (request.range.position() == reached) {
          var _ = request.start();
        }
        break;
      }
      if (request.range.end() > from) {
        request.start().ifPresent(needed::add);
        reached = request.range.end();
        if (reached <= to) {
          requests.remove();
        }
      }
    }
    return needed;
  }
}
