package io.stowage.worker.output;

import io.stowage.columns.row.RowPacker;
import io.stowage.columns.row.RowPage;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.model.type.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Rows that were packed once, into buckets or in their order. They stay in memory while the budget
 * allows. Whenever it refuses, all that are there go to disk as one large run.
 *
 * <p>One thread at a time appends and finishes. Afterwards any thread may read or close.
 */
final class PackedRowStore implements CloseableResource {
  /** A run gets this large even if the budget is exhausted, since small ones have small blocks. */
  private static final long SMALLEST_RUN_BYTES = 16 << 20;

  private static final long SMALLEST_PAGE_BYTES = 64 << 10;

  private final List<DataType> types;
  private final Optional<RowBuckets> planned;
  private final Optional<RowBuckets> bucketsOfPages;
  private final TaskOutputMemoryBudget space;
  private final BlockFile file;
  private final List<OutputRun> runs = new ArrayList<>();
  private final Deque<HeldPage> resident = new ArrayDeque<>();
  private long residentBytes;
  private boolean overdrawn;
  private boolean inBudget = true;
  private boolean closed;

  /** {@code planned} may be ranges whose bounds are still open. */
  PackedRowStore(List<DataType> types, Optional<RowBuckets> planned, TaskOutputMemoryBudget space) {
    this.types = types;
    this.planned = planned;
    this.bucketsOfPages = planned.filter(buckets -> !buckets.route().cuts().isOpen());
    this.space = space;
    this.file = new BlockFile(space);
  }

  /** Fills the store. It keeps the buffers of packing, and is dropped with them. */
  final class Writer {
    private final TaskCheckpoint checkpoint;
    private final long pageBytes =
        Math.clamp(space.largestItem() / 4, SMALLEST_PAGE_BYTES, RowPacker.BUFFER_BYTES);
    private final BucketingPacker packer =
        new BucketingPacker(types, bucketsOfPages, pageBytes, PackedRowStore.this::keep);

    Writer(TaskCheckpoint checkpoint) {
      this.checkpoint = checkpoint;
    }

    void append(Batch batch) {
      packer.add(batch);
      if (overdrawn && residentBytes >= Math.min(SMALLEST_RUN_BYTES, space.largestItem() / 2)) {
        spill();
      }
    }

    void finish() {
      packer.flush();
      if (overdrawn) {
        spill();
      } else if (!resident.isEmpty()) {
        add(new OutputRun.InMemory(bucketsOfPages, List.copyOf(resident)));
      }
    }

    private void spill() {
      add(
          new OutputRunWriter(types, file, pageBytes, space.levelOnDisk(), checkpoint)
              .write(List.copyOf(resident), planned));
      dropResident();
      overdrawn = false;
    }
  }

  private synchronized void keep(RowPage page) {
    HeldPage held = new HeldPage(page, file);
    if (!space.tryTake(residentBytes, held.bytes())) {
      space.adjust(held.bytes());
      overdrawn = true;
    }
    resident.add(held);
    residentBytes += held.bytes();
  }

  private synchronized void add(OutputRun run) {
    runs.add(run);
  }

  /** Fails if the store is closed, so that a reader never mistakes it for a shorter one. */
  synchronized List<OutputRun> runs() {
    if (closed) {
      throw BlockFile.released();
    }
    return List.copyOf(runs);
  }

  /** From now on the rows count against neither the budget nor their user's quota. */
  synchronized void leaveBudget() {
    space.adjust(inBudget ? -residentBytes : 0);
    inBudget = false;
    file.exempt();
  }

  synchronized long residentBytes() {
    return residentBytes;
  }

  long diskBytes() {
    return file.size();
  }

  /** Only one thread at a time may call this, once the store has left the budget. */
  void movePagesToDisk() {
    for (HeldPage page = oldestPage(); page != null; page = oldestPage()) {
      page.moveToDisk();
      forget(page);
    }
  }

  private synchronized @Nullable HeldPage oldestPage() {
    return resident.peek();
  }

  private synchronized void forget(HeldPage page) {
    residentBytes -= resident.remove(page) ? page.bytes() : 0;
  }

  private synchronized void dropResident() {
    resident.forEach(HeldPage::close);
    resident.clear();
    space.adjust(inBudget ? -residentBytes : 0);
    residentBytes = 0;
  }

  @Override
  public synchronized void close() {
    closed = true;
    dropResident();
    runs.clear();
    file.close();
  }
}
