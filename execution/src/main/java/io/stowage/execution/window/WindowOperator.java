package io.stowage.execution.window;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.memory.Reservation;
import io.stowage.execution.operator.Coalesce;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Window;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends window functions to rows that come grouped and sorted. It answers a whole page at a time,
 * however many partitions that holds, and keeps only the rows that some function may still read.
 */
public final class WindowOperator extends Pipe {
  private final TaskContext context;
  private final List<Column> columns;
  private final int[] passedOn;
  private final Pages pages;
  private final Groups partitions;
  private final Groups peers;
  private final List<WindowFunction> functions;
  private final Reservation memory;
  private long answered;

  public WindowOperator(TaskContext context, Window plan, Operator input) {
    super(input);
    this.context = context;
    this.memory = context.reserve();
    this.columns = plan.columns(List.of(input.columns()));
    this.passedOn = IntStream.range(0, input.columns().size()).toArray();
    this.pages = new Pages(context, plan, new Coalesce(input));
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
    Pages.Page page = pages.at(answered);
    if (page == null) {
      pages.close();
      memory.close();
      return null;
    }
    Batch batch = pages.load(page);
    partitions.advance(page, batch);
    peers.advance(page, batch);
    Current current = new Current(page.start(), batch, partitions, peers);
    List<Vector> results = functions.stream().map(each -> each.evaluate(current)).toList();
    memory.resize(functions.stream().mapToLong(WindowFunction::bytes).sum());
    answered = page.end();
    pages.discardBefore(
        functions.stream().mapToLong(WindowFunction::firstRowNeeded).reduce(answered, Math::min));
    return batch.project(passedOn).beside(Batch.of(batch.rows(), results));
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
      case WindowCall.Tile tile -> page -> Ranks.tiles(page, tile.tiles());
      case WindowCall.Shift shift -> new ShiftedValue(shift, pages, inputs);
      case WindowCall.Nth nth ->
          new NthValue(nth, new Frames(nth.frame(), order, pages, inputs), pages, inputs);
      case WindowCall.Framed framed ->
          new FramedAggregate(
              new Frames(framed.frame(), order, pages, inputs),
              new SlidingState(framed, pages, inputs));
    };
  }
}
