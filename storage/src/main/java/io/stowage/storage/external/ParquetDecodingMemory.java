package io.stowage.storage.external;

import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.PageEncodingStats;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.storage.objectstore.ObjectReader;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Bounds the memory that decoding other writers' Parquet takes in this process. A page can only be
 * decoded whole, and some writers make pages of 100 MB, so this memory cannot spill. Readers of
 * large row groups take turns instead, and a row group that would not fit alone fails its job.
 *
 * <p>A thread waits only while it holds nothing, so waiting cannot deadlock.
 */
final class ParquetDecodingMemory {
  /** The pages of a column that are held besides the one that is being read. */
  private static final int PAGES_AHEAD = 2;

  private static final long HEAP = Runtime.getRuntime().maxMemory();

  /** Each keeps two buffers outside the heap, as large as the largest page that it has decoded. */
  static final int DECODER_THREADS =
      Math.min(Runtime.getRuntime().availableProcessors(), Math.clamp(HEAP / (400 << 20), 2, 64));

  /** For all readers of this process. */
  static final ParquetDecodingMemory SHARED =
      new ParquetDecodingMemory(HEAP / 5 * 2, HEAP / 4 / DECODER_THREADS);

  /** A row group that needs less is like any operator's current batch, and never waits. */
  private static final long SMALL_BYTES = 16 << 20;

  private static final int HEADER_BYTES = 16 << 10;

  private final long capacity;
  private final long largestPage;
  private final ReentrantLock lock = new ReentrantLock();
  private final java.util.concurrent.locks.Condition released = lock.newCondition();
  private final Map<Thread, Long> held = new HashMap<>();

  ParquetDecodingMemory(long capacity, long largestPage) {
    this.capacity = capacity;
    this.largestPage = largestPage;
  }

  /** The memory of one row group's reader. */
  record Claim(long bytes, Runnable release) {
    static final Claim NONE = new Claim(0, () -> {});
  }

  /** The uncompressed size of a typical page of a column chunk. */
  private record PageSize(long bytes, long values) {
    long decodedBytes() {
      return Math.max(bytes, Long.BYTES * values);
    }
  }

  /** Throws if a page of so many bytes and values could not be decoded. */
  void requireRoomForPage(long bytes, long values) {
    if (bytes > largestPage) {
      throw tooLarge("a page", bytes, largestPage);
    }
    if (Long.BYTES * values > capacity) {
      throw tooLarge("a page", Long.BYTES * values, capacity);
    }
  }

  /** Waits until these chunks of a file can be decoded side by side. */
  Claim claim(ObjectReader file, List<ColumnMetaData> chunks) {
    long bytes = 0;
    for (ColumnMetaData chunk : chunks) {
      PageSize page = pageSizeOf(chunk, file);
      requireRoomForPage(page.bytes(), 0);
      long decoded =
          Math.min(
              new PageSize(chunk.totalUncompressedSize(), chunk.numValues()).decodedBytes(),
              (PAGES_AHEAD + 1) * page.decodedBytes());
      bytes +=
          decoded + Math.min(chunk.totalCompressedSize(), 2L * ParquetFileColumns.REQUEST_BYTES);
    }
    return bytes <= SMALL_BYTES ? new Claim(bytes, () -> {}) : await(bytes);
  }

  /**
   * Most writers count their pages in the footer. For the others, the first page stands for all.
   */
  private static PageSize pageSizeOf(ColumnMetaData chunk, ObjectReader file) {
    List<PageEncodingStats> counts = Objects.requireNonNullElse(chunk.encodingStats(), List.of());
    long pages = Math.max(1, counts.stream().mapToLong(PageEncodingStats::count).sum());
    PageSize average =
        new PageSize(chunk.totalUncompressedSize() / pages, chunk.numValues() / pages);
    if (average.decodedBytes() <= ParquetFileColumns.REQUEST_BYTES) {
      return average;
    }
    long offset = chunk.dataPageOffset();
    byte[] start = file.read(offset, Math.clamp(file.object().size() - offset, 0, HEADER_BYTES));
    try {
      PageHeader header = PageHeaderReader.read(new ThriftCompactReader(ByteBuffer.wrap(start)));
      var first = header.dataPageHeader();
      var second = header.dataPageHeaderV2();
      long values =
          first != null
              ? first.numValues()
              : second != null ? second.numValues() : average.values();
      return new PageSize(header.uncompressedPageSize(), values);
    } catch (RuntimeException _) {
      return average;
    }
  }

  private Claim await(long bytes) {
    Thread owner = Thread.currentThread();
    lock.lock();
    try {
      long own = held.getOrDefault(owner, 0L);
      if (own + bytes > capacity) {
        throw tooLarge("the wanted columns of a row group", own + bytes, capacity);
      }
      while (own == 0 && held.values().stream().mapToLong(it -> it).sum() + bytes > capacity) {
        RowSizeAndCancellationGuard.checkCancelled();
        var _ = released.await(100, TimeUnit.MILLISECONDS);
      }
      held.merge(owner, bytes, Long::sum);
      return new Claim(bytes, () -> release(owner, bytes));
    } catch (InterruptedException e) {
      owner.interrupt();
      throw new StowageException(SqlState.QUERY_CANCELED, "the read was interrupted", e);
    } finally {
      lock.unlock();
    }
  }

  private void release(Thread owner, long bytes) {
    lock.lock();
    try {
      held.computeIfPresent(owner, (_, own) -> own == bytes ? null : own - bytes);
      released.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private static StowageException tooLarge(String what, long bytes, long limit) {
    return new StowageException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "decoding %s takes %d MB, and a worker allows %d MB; read fewer columns, write smaller row groups, or give the workers more memory"
            .formatted(what, bytes >> 20, limit >> 20));
  }
}
