package io.stowage.execution.window;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.memory.Reservation;
import io.stowage.execution.operator.BoundedBatches;
import io.stowage.execution.operator.Coalesce;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.Operand;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.limit.WorkLimits;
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
public final class WindowOperator extends Pipe {
  /** States of so many of the largest rows are kept even if memory is refused. */
  private static final int MOST_ROWS_IN_STATES = 4;

  private final TaskContext context;
  private final List<Column> columns;
  private final int[] passedOn;
  private final Pages pages;
  private final Groups partitions;
  private final Groups peers;
  private final List<WindowFunction> functions;
  private final Reservation memory;
  private final List<Operand> texts;
  private final long literalBytes;
  private long answered;

  /** The page that is being returned, its functions' values, and how many rows have gone. */
  private Batch page = Batch.of(0);

  private List<WindowFunction.Values> values = List.of();
  private int returned;

  public WindowOperator(TaskContext context, Window plan, Operator input) {
    super(input);
    this.context = context;
    this.memory = context.reserve();
    this.columns = plan.columns(List.of(input.columns()));
    this.passedOn = IntStream.range(0, input.columns().size()).toArray();
    this.texts = plan.calls().stream().<Operand>flatMap(WindowOperator::textsOf).toList();
    this.literalBytes =
        texts.stream()
            .mapToLong(
                text ->
                    text instanceof Literal(Value.Text(String value), DataType _)
                        ? value.length()
                        : 0)
            .sum();
    Operator bounded =
        new BoundedBatches(
            new Coalesce(input), new int[0], (long) Long.BYTES * plan.calls().size());
    this.pages =
        new Pages(
            context, plan, bounded, texts.stream().flatMap(Operand::columns).distinct().toList());
    this.partitions = new Groups(pages, Pages.Mark.PARTITION);
    this.peers = new Groups(pages, Pages.Mark.PEERS);
    this.functions = plan.calls().stream().map(call -> function(call, plan.order())).toList();
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    context.checkCancelled();
    if (returned == page.rows() && !turnPage()) {
      pages.close();
      memory.close();
      return null;
    }
    long rowBytes = 1 + literalBytes + (long) texts.size() * pages.longestText();
    int from = returned;
    returned += Math.clamp(Batch.TARGET_BYTES / rowBytes, 1, page.rows() - from);
    Batch rows = page.slice(from, returned).beside(results(from, returned));
    reserveStates();
    if (returned == page.rows()) {
      pages.discardBefore(
          functions.stream().mapToLong(WindowFunction::firstRowNeeded).reduce(answered, Math::min));
    }
    return rows;
  }

  /** Moves on to the next page, if there is one. */
  private boolean turnPage() {
    Pages.Page next = pages.at(answered);
    if (next == null) {
      return false;
    }
    Batch batch = pages.load(next);
    partitions.advance(next, batch);
    peers.advance(next, batch);
    Current current = new Current(next.start(), batch, partitions, peers);
    values = functions.stream().map(each -> each.evaluate(current)).toList();
    page = batch.project(passedOn);
    returned = 0;
    answered = next.end();
    return true;
  }

  private Batch results(int from, int to) {
    WorkLimits limits = WorkLimits.current();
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
   * The states cannot spill. Only MIN and MAX of text can have large ones: up to a text for each
   * row of a frame.
   */
  private void reserveStates() {
    long bytes = functions.stream().mapToLong(WindowFunction::bytes).sum();
    if (!memory.tryResize(bytes)
        && !texts.isEmpty()
        && bytes > MOST_ROWS_IN_STATES * (long) WorkLimits.current().rowBytes()) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "MIN or MAX over a sliding frame needs more text at once than fits a worker's memory; use a shorter frame or shorter values");
    }
    memory.resize(bytes);
  }

  /** The operands whose text a call copies into its results. */
  private static Stream<? extends Operand> textsOf(WindowCall call) {
    if (!call.output().type().equals(DataType.TEXT)) {
      return Stream.empty();
    }
    return switch (call) {
      case WindowCall.Ranking _, WindowCall.Tile _ -> Stream.empty();
      case WindowCall.Shift shift -> Stream.of(shift.argument(), shift.fallback());
      case WindowCall.Nth nth -> Stream.of(nth.argument());
      case WindowCall.Framed framed -> framed.aggregate().argument().stream();
    };
  }

  @Override
  public void close() {
    memory.close();
    Resource.closeAll(List.of(pages, input));
  }

  private WindowFunction function(WindowCall call, List<SortKey> order) {
    List<Column> inputs = input.columns();
    return switch (call) {
      case WindowCall.Ranking ranking -> new Ranks(ranking.kind());
      case WindowCall.Tile tile ->
          current -> WindowFunction.Values.of(Ranks.tiles(current, tile.tiles()));
      case WindowCall.Shift shift -> new ShiftedValue(shift, pages, inputs);
      case WindowCall.Nth nth ->
          new NthValue(nth, new Frames(nth.frame(), order, pages, inputs), pages, inputs);
      case WindowCall.Framed framed ->
          new FramedAggregate(
              new Frames(framed.frame(), order, pages, inputs),
              new SlidingState(framed, pages, inputs, this::reserveStates));
    };
  }
}
