package io.stowage.execution.window;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BatchSizeLimiter;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.rowwise.ProjectOperator;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.Window;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends the values of window functions to input that is already grouped and sorted. It computes a
 * whole page (one input batch) at a time, however many window partitions that contains, and keeps
 * only the rows that some function may still read.
 *
 * <p>A page of narrow rows may receive wide values from other pages, as with LEAD. So a page is
 * returned in slices, whose length depends on the longest text seen so far.
 */
public final class WindowOperator extends SingleInputOperator {
  /** States of so many of the largest rows are kept even if memory is refused. */
  private static final int MOST_ROWS_IN_STATES = 4;

  private final TaskContext context;
  private final List<Column> columns;
  private final int[] passedOn;
  private final WindowRowBuffer pages;
  private final WindowGroupBoundaries partitions;
  private final WindowGroupBoundaries peers;
  private final List<WindowFunction> functions;
  private final MemoryReservation memory;
  private final List<ColumnOrLiteral> texts;
  private final long literalBytes;
  private VectorArena arena = VectorArena.HEAP;
  private long answered;

  /** The page that is being returned, its functions' values, and how many rows have gone. */
  private Batch page = Batch.of(0);

  private final List<WindowFunction.Values> values = new ArrayList<>();
  private int returned;
  private boolean endsOpen;

  public WindowOperator(TaskContext context, Window plan, BatchOperator input) {
    this(context, plan, input, WindowCarry.NONE);
  }

  /** With a carry, every call must be {@linkplain SpreadWindow#isCumulative cumulative}. */
  WindowOperator(TaskContext context, Window plan, BatchOperator input, WindowCarry carry) {
    super(input);
    this.context = context;
    this.memory = context.reserve();
    this.columns = plan.columns(List.of(input.columns()));
    this.passedOn = IntStream.range(0, input.columns().size()).toArray();
    this.texts = plan.calls().stream().<ColumnOrLiteral>flatMap(WindowOperator::textsOf).toList();
    this.literalBytes =
        texts.stream()
            .mapToLong(
                text ->
                    text instanceof Literal(Value.Text(String value), DataType _)
                        ? value.length()
                        : 0)
            .sum();
    BatchOperator bounded =
        new BatchSizeLimiter(
            new CoalesceBatchesOperator(input),
            new int[0],
            (long) Long.BYTES * plan.calls().size());
    this.pages =
        new WindowRowBuffer(
            context,
            plan,
            bounded,
            texts.stream().flatMap(ColumnOrLiteral::columns).distinct().toList());
    this.partitions = new WindowGroupBoundaries(pages, WindowRowBuffer.BoundaryFlag.PARTITION);
    this.peers = new WindowGroupBoundaries(pages, WindowRowBuffer.BoundaryFlag.PEERS);
    this.functions =
        plan.calls().stream().map(call -> function(call, plan.order(), carry)).toList();
  }

  public static boolean onlyNumbersRows(Window plan) {
    return plan.calls().stream()
        .allMatch(
            call ->
                call instanceof WindowCall.Ranking ranking
                    && ranking.kind() == WindowCall.Ranking.Kind.ROW_NUMBER);
  }

  /** A window that {@link #onlyNumbersRows}, over partitions of one row each. */
  public static BatchOperator ofSingleRows(Window plan, BatchOperator input) {
    Stream<Project.Assignment> kept =
        input.columns().stream().map(column -> new Project.Assignment(column, column));
    Stream<Project.Assignment> ones =
        plan.calls().stream().map(call -> new Project.Assignment(call.output(), Literal.bigint(1)));
    return ProjectOperator.of(new Project(Stream.concat(kept, ones).toList()), input);
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    arena = VectorArena.reusing();
    pages.allowReuse();
  }

  @Override
  public @Nullable Batch next() {
    context.checkCancelled();
    if (returned == page.rows() && !nextPage()) {
      pages.close();
      memory.close();
      return null;
    }
    long rowBytes = 1 + literalBytes + (long) texts.size() * pages.longestText();
    int from = returned;
    returned += Math.clamp(Batch.TARGET_BYTES / rowBytes, 1, page.rows() - from);
    for (WindowFunction function : functions) {
      returned = function.endOfRange(from, returned, Batch.TARGET_BYTES / rowBytes);
    }
    Batch rows = page.slice(from, returned).beside(results(from, returned));
    reserveStates();
    if (returned == page.rows()) {
      pages.discardBefore(
          endsOpen
              ? functions.stream()
                  .mapToLong(WindowFunction::firstRowNeeded)
                  .reduce(answered, Math::min)
              : answered);
    }
    return rows;
  }

  /** Moves on to the next page, if there is one. */
  private boolean nextPage() {
    WindowRowBuffer.Page next = pages.at(answered);
    if (next == null) {
      return false;
    }
    arena.recycle();
    Batch batch = pages.load(next);
    partitions.advance(next, batch, arena);
    peers.advance(next, batch, arena);
    endsOpen = next.endsOpen();
    CurrentWindowPage current =
        new CurrentWindowPage(next.start(), batch, endsOpen, partitions, peers, arena);
    values.clear();
    for (WindowFunction function : functions) {
      values.add(function.evaluate(current));
    }
    page = batch.project(passedOn).drawingFrom(arena);
    returned = 0;
    answered = next.end();
    return true;
  }

  private Batch results(int from, int to) {
    RowSizeAndCancellationGuard limits = RowSizeAndCancellationGuard.current();
    List<Vector> results = new ArrayList<>();
    long text = 0;
    for (WindowFunction.Values each : values) {
      results.add(each.between(from, to));
      text += to - from == 1 && results.getLast() instanceof TextVector one ? one.totalLength() : 0;
      if (text > limits.rowBytes()) {
        throw limits.exceededBy("a row of window functions");
      }
    }
    return Batch.of(to - from, results);
  }

  /**
   * The states cannot spill. Only aggregates of text can have large ones: up to a result for each
   * row of a frame.
   */
  private void reserveStates() {
    long bytes = 0;
    for (WindowFunction function : functions) {
      bytes += function.bytes();
    }
    if (!memory.tryResize(bytes)
        && !texts.isEmpty()
        && bytes > MOST_ROWS_IN_STATES * (long) RowSizeAndCancellationGuard.current().rowBytes()) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "MIN, MAX or string_agg over a sliding frame needs more text at once than fits a worker's memory; use a shorter frame or shorter values");
    }
    memory.resize(bytes);
  }

  /** The operands whose text a call copies into its results. */
  private static Stream<? extends ColumnOrLiteral> textsOf(WindowCall call) {
    if (!call.output().type().isByteString()) {
      return Stream.empty();
    }
    return switch (call) {
      case WindowCall.Ranking _, WindowCall.Ntile _ -> Stream.empty();
      case WindowCall.LeadOrLag shift -> Stream.of(shift.argument(), shift.fallback());
      case WindowCall.NthValue nth -> Stream.of(nth.argument());
      case WindowCall.FramedAggregate framed ->
          framed.aggregate().argument().filter(argument -> argument.type().isByteString()).stream();
    };
  }

  @Override
  public void close() {
    memory.close();
    CloseableResource.closeAll(List.of(pages, input));
  }

  private WindowFunction function(WindowCall call, List<SortKey> order, WindowCarry carry) {
    List<Column> inputs = input.columns();
    return switch (call) {
      case WindowCall.Ranking ranking -> new RankingFunction(ranking.kind(), carry);
      case WindowCall.Ntile tile ->
          current -> WindowFunction.Values.of(RankingFunction.tiles(current, tile.tiles(), carry));
      case WindowCall.LeadOrLag shift -> new LeadLagFunction(shift, pages, inputs);
      case WindowCall.NthValue nth ->
          new NthValueFunction(
              nth, new WindowFrameBounds(nth.frame(), order, pages, inputs), pages, inputs);
      case WindowCall.FramedAggregate framed ->
          new WindowAggregateFunction(
              new WindowFrameBounds(framed.frame(), order, pages, inputs),
              new SlidingFrameAggregator(framed, pages, inputs, carry, this::reserveStates),
              framed,
              inputs,
              carry);
    };
  }
}
