package io.stowage.execution.window;

import io.stowage.columns.compare.SortKeyPrefixes;
import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.hash.GroupIdHashTable;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.TopNPerGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Drops rows that cannot be within a limit on their rank, such as {@code rank() OVER (...) <= 3},
 * without sorting. It compares only a prefix of the first sort key, so rows that tie in it all
 * pass. Candidates are buffered while memory allows, because later rows may still displace them. It
 * passes all remaining rows through once its groups outgrow memory, or turn out too small for many
 * rows to be dropped.
 */
public final class TopNPerGroupOperator extends SingleInputOperator {
  /**
   * Larger limits are not pruned, because inserting a prefix shifts all the greater ones of its
   * group.
   */
  private static final int LARGEST_LIMIT = 1 << 10;

  private static final int ROWS_ON_TRIAL = 1 << 19;
  private static final int ROWS_BETWEEN_PRUNINGS = 1 << 15;

  /** Candidates have two more columns than the input. */
  private static final int GROUP_FROM_END = 2;

  private static final int PREFIX_FROM_END = 1;

  private final TopNPerGroup plan;
  private final int[] keys;
  private final int[] passedOn;
  private final MemoryReservation groupMemory;
  private final MemoryReservation candidateMemory;
  private final Deque<Batch> released = new ArrayDeque<>();
  private final List<Batch> candidates = new ArrayList<>();
  private @Nullable GroupState groupState;
  private final VectorArena scratch = VectorArena.reusing();
  private long rowsSeen;
  private long rowsHeld;

  private record GroupState(GroupIdHashTable groups, PerGroupTopNThresholds leaders) {}

  public TopNPerGroupOperator(TaskContext context, TopNPerGroup plan, BatchOperator input) {
    super(input);
    this.plan = plan;
    this.keys = input.positionsOf(plan.keys());
    this.passedOn = IntStream.range(0, columns().size()).toArray();
    this.groupMemory = context.reserve();
    this.candidateMemory = context.reserve();
    if (plan.limit().limit() <= LARGEST_LIMIT) {
      boolean distinct = plan.limit().kind() == WindowCall.Ranking.Kind.DENSE_RANK;
      this.groupState =
          new GroupState(
              new GroupIdHashTable(ColumnPositions.types(plan.keys())),
              new PerGroupTopNThresholds((int) Math.max(plan.limit().limit(), 1), distinct));
    }
  }

  @Override
  public void allowReuse() {
    input.allowReuse();
  }

  @Override
  public @Nullable Batch next() {
    while (released.isEmpty() && groupState != null) {
      Batch batch = input.next();
      if (batch == null || !absorb(batch, groupState)) {
        pruneCandidates(groupState.leaders());
        release();
        groupState = null;
        groupMemory.close();
      }
    }
    if (released.isEmpty()) {
      candidateMemory.close();
      return input.next();
    }
    return released.removeFirst();
  }

  @Override
  public void close() {
    groupState = null;
    candidates.clear();
    released.clear();
    groupMemory.close();
    candidateMemory.close();
    input.close();
  }

  /** Processes a batch, and returns whether pruning is still worthwhile. */
  private boolean absorb(Batch batch, GroupState now) {
    PerGroupTopNThresholds leaders = now.leaders();
    int[] groups = now.groups().insert(batch.project(keys));
    long bytes = now.groups().bytesWith(Batch.TARGET_ROWS) + leaders.bytesFor(now.groups().size());
    if (bytes > GroupIdHashTable.LARGEST_BYTES || !groupMemory.tryResize(bytes)) {
      released.add(batch.lasting());
      return false;
    }
    leaders.grow(now.groups().size());
    long[] prefixes = prefixes(batch);
    int rows = batch.rows();
    int[] admitted = scratch.ints(rows);
    int count = leaders.admit(groups, prefixes, SelectionVectors.all(rows), rows, admitted);
    for (int i = 0; i < count; i++) {
      leaders.offer(groups[admitted[i]], prefixes[admitted[i]]);
    }
    rowsSeen += rows;
    Batch extra =
        Batch.of(
            rows,
            LongVector.coded(groups, 0, 1, now.groups().size(), null, rows, scratch),
            new LongVector(prefixes, null, rows, scratch));
    boolean fits = hold(batch.beside(extra), admitted, count, leaders);
    if (!fits || rowsHeld > 2 * leaders.taken() + ROWS_BETWEEN_PRUNINGS) {
      long before = rowsHeld;
      pruneCandidates(leaders);
      if (rowsHeld > before * 3 / 4) {
        release();
      }
    }
    return rowsSeen < ROWS_ON_TRIAL || leaders.taken() < rowsSeen * 3 / 4;
  }

  /** Without an order all rows are peers, and row numbers may go by arrival. */
  private long[] prefixes(Batch batch) {
    if (plan.order().isEmpty()) {
      return plan.limit().kind() == WindowCall.Ranking.Kind.ROW_NUMBER
          ? LongStream.range(rowsSeen, rowsSeen + batch.rows()).toArray()
          : new long[batch.rows()];
    }
    SortKey first = plan.order().getFirst();
    long[] prefixes = scratch.longs(batch.rows());
    new SortKeyPrefixes(first.direction())
        .fill(ColumnPositions.vector(first.column(), columns(), batch), prefixes, 0);
    return prefixes;
  }

  /**
   * Keeps those tried rows that may be within the limit, and says whether memory was granted for
   * them.
   */
  private boolean hold(Batch batch, int[] tried, int triedCount, PerGroupTopNThresholds leaders) {
    int[] groups = ((LongVector) batch.column(batch.width() - GROUP_FROM_END)).ints();
    long[] prefixes = ((LongVector) batch.column(batch.width() - PREFIX_FROM_END)).values();
    int[] rows = scratch.ints(batch.rows());
    int count = leaders.admit(groups, prefixes, tried, triedCount, rows);
    Batch kept =
        count == 0
            ? null
            : (count == batch.rows() ? batch : batch.drawingFrom(scratch).select(rows, count))
                .compact();
    scratch.recycle();
    if (kept == null) {
      return true;
    }
    candidates.add(kept);
    rowsHeld += count;
    long total = candidateMemory.bytes() + kept.retainedBytes();
    boolean granted = candidateMemory.tryResize(total);
    candidateMemory.resize(total);
    return granted;
  }

  /** Drops the candidates that later rows have beaten. */
  private void pruneCandidates(PerGroupTopNThresholds leaders) {
    Deque<Batch> earlier = new ArrayDeque<>(candidates);
    candidates.clear();
    candidateMemory.close();
    rowsHeld = 0;
    while (!earlier.isEmpty()) {
      Batch batch = earlier.removeFirst();
      hold(batch, SelectionVectors.all(batch.rows()), batch.rows(), leaders);
    }
  }

  private void release() {
    candidates.forEach(batch -> released.add(batch.project(passedOn)));
    candidates.clear();
    rowsHeld = 0;
    candidateMemory.close();
  }
}
