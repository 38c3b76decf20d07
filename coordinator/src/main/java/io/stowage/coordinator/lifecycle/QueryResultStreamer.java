package io.stowage.coordinator.lifecycle;

import io.stowage.coordinator.adaptive.ResultPartReader;
import io.stowage.coordinator.reply.ResultFormat;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.AttemptContext;
import io.stowage.coordinator.statement.StatementRows;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataSize;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Streams a query's result from the workers to the client. It ends exactly once: when it is read to
 * its end, fails, or is closed early.
 */
final class QueryResultStreamer implements ResultRowStream {
  /** What had been sent when the delivery ended, and the error that ended it, if any. */
  record DeliveryOutcome(
      long rows, long bytes, boolean isWhole, Optional<StowageException> failure) {}

  /**
   * Each part (one task's output) fetches its first page when it is opened, so small parts arrive
   * in parallel.
   */
  private static final int MOST_PARTS_AHEAD = 16;

  /** The most bytes that those first pages may take together. */
  private static final long BYTES_AHEAD = 1 << 20;

  /** About the size at which workers end a page. */
  private static final long PAGE_BYTES = 1 << 18;

  /** The page being sent, and those that its part fetches meanwhile. */
  private static final int PAGES_OF_ONE_PART = 5;

  private final List<Field> fields;
  private final Iterator<Supplier<Stream<EncodedResultRows>>> parts;
  private final Deque<Stream<EncodedResultRows>> opened = new ArrayDeque<>();
  private final long partsAhead;
  private final long bufferBytes;
  private final long heldBytes;
  private final AttemptContext attemptContext;
  private final StatementCancellation cancellation;
  private final Consumer<DeliveryOutcome> onEnd;
  private final AtomicBoolean ended = new AtomicBoolean();
  private final AtomicLong rows = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();
  private Iterator<EncodedResultRows> pages;
  private volatile boolean exhausted;

  /** The delivery closes the attempt's context when it ends. */
  QueryResultStreamer(
      StatementRequest request,
      StatementRows answer,
      AttemptContext attemptContext,
      StatementCancellation cancellation,
      Consumer<DeliveryOutcome> onEnd) {
    this.fields = answer.fields();
    ResultFormat format =
        request.jobSettings().timeZone().apply(() -> ResultFormat.of(request.statement(), fields));
    this.pages = format.header().stream().iterator();
    this.parts = parts(answer, attemptContext, format.form()).iterator();
    List<DataSize> sizes =
        answer instanceof StatementRows.OnWorkers onWorkers
            ? onWorkers.result().taskOutputs().stream().map(TaskOutput::measure).toList()
            : List.of();
    long page = sizes.stream().mapToLong(QueryResultStreamer::pageBytes).max().orElse(0);
    this.partsAhead = Math.clamp(BYTES_AHEAD / Math.max(page, 1), 1, MOST_PARTS_AHEAD);
    this.bufferBytes =
        Math.min(
            sizes.stream().mapToLong(DataSize::bytes).sum(),
            page * (partsAhead + PAGES_OF_ONE_PART));
    this.heldBytes =
        inMemoryRows(answer).map(own -> RowPageCodec.heapBytesOf(own.rows())).orElse(0L);
    this.attemptContext = attemptContext;
    this.cancellation = cancellation;
    this.onEnd = onEnd;
  }

  static Optional<StatementRows.InMemory> inMemoryRows(StatementRows answer) {
    return answer instanceof StatementRows.InMemory rows ? Optional.of(rows) : Optional.empty();
  }

  private static long pageBytes(DataSize output) {
    long row = output.bytes() / Math.max(output.rows(), 1);
    return Math.min(output.bytes(), Math.max(PAGE_BYTES, row));
  }

  private static List<Supplier<Stream<EncodedResultRows>>> parts(
      StatementRows answer, AttemptContext attemptContext, ResultRowFormat form) {
    return switch (answer) {
      case StatementRows.None _ -> List.of();
      case StatementRows.InMemory own ->
          List.of(() -> RowPageCodec.encode(own.fields(), own.rows(), form));
      case StatementRows.OnWorkers onWorkers ->
          ResultPartReader.partsOf(onWorkers.result(), attemptContext.execution(), form);
    };
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public long bufferBytes() {
    return bufferBytes;
  }

  @Override
  public long inputBytes() {
    return attemptContext.inputBytes();
  }

  @Override
  public long heldBytes() {
    return heldBytes;
  }

  @Override
  public Optional<EncodedResultRows> next() {
    if (exhausted) {
      return Optional.empty();
    }
    Optional<EncodedResultRows> page;
    try {
      page = cancellation.during(this::read);
    } catch (StowageException e) {
      StowageException broken = JobLifecycle.asDefiniteFailure(e);
      end(Optional.of(broken));
      throw broken;
    }
    if (page.isEmpty()) {
      exhausted = true;
      end(Optional.empty());
    }
    return page;
  }

  private Optional<EncodedResultRows> read() {
    if (ended.get()) {
      throw new StowageException(
          SqlState.QUERY_CANCELED, "the result was closed before it had been read");
    }
    while (!pages.hasNext()) {
      while (opened.size() < partsAhead && parts.hasNext()) {
        opened.add(parts.next().get());
      }
      if (opened.isEmpty()) {
        return Optional.empty();
      }
      pages = opened.remove().iterator();
    }
    EncodedResultRows page = pages.next();
    rows.addAndGet(page.rows());
    bytes.addAndGet(page.values().size());
    return Optional.of(page);
  }

  @Override
  public void close() {
    try {
      end(cancellation.error());
    } catch (StowageException _) {
      // A client that abandons a result does not need to hear how the job ended.
    }
  }

  private void end(Optional<StowageException> failure) {
    if (ended.compareAndSet(false, true)) {
      attemptContext.close();
      onEnd.accept(new DeliveryOutcome(rows.get(), bytes.get(), exhausted, failure));
    }
  }
}
