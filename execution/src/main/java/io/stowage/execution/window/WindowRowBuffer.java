package io.stowage.execution.window;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.KeyChangeDetector;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.operator.WholeRunsOperator;
import io.stowage.execution.spill.SpillFile;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.plan.Window;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the input rows that window functions may still need, as pages of one batch each. Rows are
 * numbered from zero. It reads ahead on demand, and spills the pages for which memory is refused.
 *
 * <p>Most pages end with a partition. No function reads beyond such a page, or comes back to it, so
 * it stays lent. Only a page that ends within a large partition is copied.
 */
final class WindowRowBuffer implements CloseableResource {
  private static final List<Column> MARKS =
      List.of(
          new Column(-1, "peers", DataType.BOOLEAN), new Column(-2, "partition", DataType.BOOLEAN));

  /** The current page and its neighbours stay in memory without asking the pool. */
  private static final int ALWAYS_RESIDENT = 3;

  /** Flags a row that starts a window partition or a peer group. */
  enum BoundaryFlag {
    PARTITION(1),
    PEERS(2);

    private final int fromLastColumn;

    BoundaryFlag(int fromLastColumn) {
      this.fromLastColumn = fromLastColumn;
    }

    int[] marksOf(Batch page) {
      return ((LongVector) page.column(page.width() - fromLastColumn)).ints();
    }
  }

  /**
   * One batch of the input, with one more column for each {@link BoundaryFlag}.
   *
   * @param resident absent if the page is the {@code block}-th of the spill file
   * @param firstPartition where in the page the first partition begins; its size if none does
   * @param firstPeers likewise for a group of peers
   * @param endsOpen whether its last partition goes on in the next page
   */
  record Page(
      long start,
      int rows,
      @Nullable Batch resident,
      long bytes,
      int block,
      int firstPartition,
      int firstPeers,
      boolean endsOpen) {
    long end() {
      return start + rows;
    }

    long first(BoundaryFlag mark) {
      return start + (mark == BoundaryFlag.PARTITION ? firstPartition : firstPeers);
    }
  }

  private final WholeRunsOperator input;
  private final VectorArena arena = VectorArena.reusing();

  /** Absent if no function asks for peers. */
  private final @Nullable KeyChangeDetector peers;

  private final MemoryReservation memory;
  private final SpillFile spilled;
  private final NavigableMap<Long, Page> pages = new TreeMap<>();
  private int pagesOnDisk;
  private long rowsRead;
  private final int[] texts;
  private int longestText;

  /** Also tracks the longest value in the columns {@code texts}. */
  WindowRowBuffer(TaskContext context, Window plan, BatchOperator input, List<Column> texts) {
    this.texts = input.positionsOf(texts);
    this.input = new WholeRunsOperator(input, input.positionsOf(plan.keys()));
    this.peers =
        plan.calls().stream().noneMatch(WindowRowBuffer::readsPeers)
            ? null
            : new KeyChangeDetector(
                input.positionsOf(plan.order().stream().map(SortKey::column).toList()));
    this.memory = context.reserve();
    this.spilled =
        new SpillFile(context, Stream.concat(input.columns().stream(), MARKS.stream()).toList());
  }

  /** As {@link BatchOperator#allowReuse}, for the pages that end with a partition. */
  void allowReuse() {
    input.allowReuse();
  }

  /** The page of a row that has not been discarded; null if the input ends before that row. */
  @Nullable Page at(long row) {
    while (row >= rowsRead) {
      Batch batch = input.next();
      if (batch == null) {
        return null;
      }
      append(batch);
    }
    return Objects.requireNonNull(pages.floorEntry(row), "the row was discarded").getValue();
  }

  /** No watched text that has been read is longer than this. */
  int longestText() {
    return longestText;
  }

  Batch load(Page page) {
    return page.resident() != null ? page.resident() : spilled.batch(page.block());
  }

  void discardBefore(long row) {
    while (!pages.isEmpty() && pages.firstEntry().getValue().end() <= row) {
      Page page = pages.pollFirstEntry().getValue();
      memory.resize(memory.bytes() - page.bytes());
      if (page.resident() == null && --pagesOnDisk == 0) {
        spilled.close();
      }
    }
  }

  @Override
  public void close() {
    pages.clear();
    memory.close();
    spilled.close();
  }

  private void append(Batch batch) {
    int rows = batch.rows();
    for (int position : texts) {
      longestText = Math.max(longestText, ((TextVector) batch.column(position)).longestBound());
    }
    arena.recycle();
    int[] partitionMarks = arena.copyOf(input.runs().marks(), 0, rows);
    partitionMarks[0] = input.startsOpen() ? 0 : 1;
    int[] peerMarks = peers == null ? partitionMarks : peerMarks(peers, batch, partitionMarks);
    Batch marked =
        batch.beside(
            Batch.of(
                rows,
                LongVector.truths(peerMarks, null, rows, arena),
                LongVector.truths(partitionMarks, null, rows, arena)));
    long before = memory.bytes();
    Batch resident = input.endsOpen() ? keep(marked) : marked;
    int block = spilled.batches();
    if (resident == null) {
      spilled.append(marked);
      pagesOnDisk++;
    }
    long bytes = memory.bytes() - before;
    pages.put(
        rowsRead,
        new Page(
            rowsRead,
            rows,
            resident,
            bytes,
            block,
            firstOne(partitionMarks, rows),
            firstOne(peerMarks, rows),
            input.endsOpen()));
    rowsRead += rows;
  }

  private @Nullable Batch keep(Batch batch) {
    if (pages.size() < ALWAYS_RESIDENT) {
      // Such a batch often looks into a sort's rows, which the sort has accounted for.
      return batch.lasting();
    }
    Batch compact = batch.compact();
    return memory.tryGrow(compact.retainedBytes()) ? compact : null;
  }

  private int[] peerMarks(KeyChangeDetector orderKeys, Batch batch, int[] partitionMarks) {
    int rows = batch.rows();
    int[] marks = arena.copyOf(orderKeys.runs(batch).marks(), 0, rows);
    marks[0] = orderKeys.continues() ? 0 : 1;
    for (int row = 0; row < rows; row++) {
      marks[row] |= partitionMarks[row];
    }
    return marks;
  }

  private static boolean readsPeers(WindowCall call) {
    return switch (call) {
      case WindowCall.Ranking ranking -> ranking.kind() != WindowCall.Ranking.Kind.ROW_NUMBER;
      case WindowCall.Ntile _, WindowCall.LeadOrLag _ -> false;
      case WindowCall.NthValue nth -> nth.frame().unit() != WindowFrame.Unit.ROWS;
      case WindowCall.FramedAggregate framed -> framed.frame().unit() != WindowFrame.Unit.ROWS;
    };
  }

  private static int firstOne(int[] marks, int rows) {
    int beforeChange = Arrays.mismatch(marks, 0, rows - 1, marks, 1, rows);
    return marks[0] == 1 ? 0 : beforeChange < 0 ? rows : beforeChange + 1;
  }
}
