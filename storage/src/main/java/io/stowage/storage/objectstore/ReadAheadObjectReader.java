package io.stowage.storage.objectstore;

import io.stowage.model.external.StoredObject;
import io.stowage.storage.disk.ByteRange;
import io.stowage.storage.objectstore.ReadAheadPlan.JoinedRequest;
import io.stowage.storage.objectstore.ReadAheadPlan.Stretch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Reads a file of a store whose every request takes tens of milliseconds. What it is told to
 * {@linkplain #expect expect} is fetched in the background, and dropped as soon as it has been
 * read. All readers of a process share a twelfth of its heap for that, and never wait for it.
 */
final class ReadAheadObjectReader implements ObjectReader {
  /** Enough for a core that decodes 200 MB a second, if a request takes 120 ms. */
  private static final int WINDOW_BYTES = 24 << 20;

  private static final Semaphore FREE_BYTES =
      new Semaphore((int) Math.min(Runtime.getRuntime().maxMemory() / 12, Integer.MAX_VALUE));

  /** Makes one request. */
  interface RangeFetcher {
    byte[] fetch(long offset, int length);
  }

  private final StoredObject object;
  private final RangeFetcher store;
  private final ReentrantLock lock = new ReentrantLock();
  private final NavigableMap<Long, Piece> byOffset = new TreeMap<>();
  private final Deque<Piece> unstarted = new ArrayDeque<>();

  /** The bytes of the pieces that have been started, and that nobody has asked for yet. */
  private int bytesAhead;

  /** The bytes of one request. */
  private final class Piece {
    private final long from;
    private final int length;
    private final List<Stretch> unread;
    private final FutureTask<byte[]> bytes;
    private boolean started;
    private boolean isAhead;

    Piece(JoinedRequest request) {
      this.from = request.from();
      this.length = (int) (request.to() - from);
      this.unread = new ArrayList<>(request.stretches());
      this.bytes = new FutureTask<>(() -> store.fetch(from, length));
    }

    void start() {
      if (!started) {
        started = true;
        unstarted.remove(this);
        Thread.ofVirtual().name("read-ahead").start(bytes);
      }
    }

    void leaveWindow() {
      if (isAhead) {
        isAhead = false;
        bytesAhead -= length;
        FREE_BYTES.release(length);
      }
    }
  }

  ReadAheadObjectReader(StoredObject object, RangeFetcher store) {
    this.object = object;
    this.store = store;
  }

  @Override
  public StoredObject object() {
    return object;
  }

  @Override
  public void expect(List<List<ByteRange>> groups) {
    lock.lock();
    try {
      for (Piece piece : byOffset.values()) {
        piece.leaveWindow();
        piece.bytes.cancel(true);
      }
      byOffset.clear();
      unstarted.clear();
      ReadAheadPlan.of(groups, object.size()).forEach(request -> unstarted.add(new Piece(request)));
      unstarted.forEach(piece -> byOffset.put(piece.from, piece));
      fillWindow();
    } finally {
      lock.unlock();
    }
  }

  private void fillWindow() {
    while (!unstarted.isEmpty()
        && bytesAhead < WINDOW_BYTES
        && FREE_BYTES.tryAcquire(unstarted.getFirst().length)) {
      Piece next = unstarted.getFirst();
      next.isAhead = true;
      bytesAhead += next.length;
      next.start();
    }
  }

  @Override
  public byte[] read(long offset, int length) {
    if (length == 0) {
      return new byte[0];
    }
    List<Piece> pieces = take(offset, offset + length);
    if (pieces.isEmpty()) {
      return store.fetch(offset, length);
    }
    ByteBuffer result = ByteBuffer.allocate(length);
    for (Piece piece : pieces) {
      int start = (int) (offset + result.position() - piece.from);
      result.put(
          ConcurrentFileActions.await(piece.bytes),
          start,
          Math.min(result.remaining(), piece.length - start));
    }
    return result.array();
  }

  /** The started pieces that cover a range, or none unless they cover it all. */
  private List<Piece> take(long from, long to) {
    lock.lock();
    try {
      List<Piece> pieces = new ArrayList<>();
      for (long at = from; at < to; at = pieces.getLast().from + pieces.getLast().length) {
        Map.Entry<Long, Piece> before = byOffset.floorEntry(at);
        if (before == null || at >= before.getKey() + before.getValue().length) {
          return List.of();
        }
        pieces.add(before.getValue());
      }
      for (Piece piece : pieces) {
        piece.start();
        piece.leaveWindow();
        piece.unread.removeIf(stretch -> from < stretch.to() && stretch.to() <= to);
        if (piece.unread.isEmpty()) {
          byOffset.remove(piece.from);
        }
      }
      fillWindow();
      return pieces;
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    expect(List.of());
  }
}
