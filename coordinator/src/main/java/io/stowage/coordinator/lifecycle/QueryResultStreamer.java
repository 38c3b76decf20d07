package io.stowage.coordinator.lifecycle;

import com.google.common.collect.Iterators;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.delivery.ResultPageReader;
import io.stowage.coordinator.delivery.ResumableResultReader;
import io.stowage.coordinator.reply.ResultFormat;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.AttemptContext;
import io.stowage.coordinator.statement.StatementRows;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.EncodedResultRows;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Streams a query's result from the workers to the client. It ends exactly once: when it is read to
 * its end, fails, or is closed early.
 */
final class QueryResultStreamer implements ResultRowStream {
  /** What had been sent when the delivery ended, and the error that ended it, if any. */
  record DeliveryOutcome(
      long rows, long bytes, boolean isWhole, Optional<StowageException> failure) {}

  private final List<Field> fields;
  private final Optional<ResumableResultReader> resumable;
  private final long bufferBytes;
  private final long heldBytes;
  private final AttemptContext attemptContext;
  private final StatementCancellation cancellation;
  private final Consumer<DeliveryOutcome> onEnd;
  private final AtomicBoolean ended = new AtomicBoolean();
  private final AtomicLong rows = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();
  private final Iterator<EncodedResultRows> pages;
  private volatile boolean exhausted;

  /** The delivery closes the attempt's context when it ends. */
  QueryResultStreamer(
      StatementRequest request,
      StatementRows answer,
      AttemptContext attemptContext,
      StatementCancellation cancellation,
      Path spools,
      Consumer<DeliveryOutcome> onEnd) {
    this.fields = answer.fields();
    ResultFormat format =
        request.jobSettings().timeZone().apply(() -> ResultFormat.of(request.statement(), fields));
    Function<ExecutedPlanOutput.Rows, Iterator<EncodedResultRows>> opener =
        result -> new ResultPageReader(result, attemptContext.execution(), format.form());
    Iterator<EncodedResultRows> body =
        switch (answer) {
          case StatementRows.None _ -> Collections.emptyIterator();
          case StatementRows.InMemory own ->
              RowPageCodec.encode(own.fields(), own.rows(), format.form()).iterator();
          case StatementRows.OnWorkers(var result, var rerun)
              when rerun.isPresent() && result.count() <= ResumableResultReader.MOST_ROWS ->
              new ResumableResultReader(
                  result, format.form(), opener, () -> run(rerun.get(), cancellation), spools);
          case StatementRows.OnWorkers onWorkers -> opener.apply(onWorkers.result());
        };
    this.pages = Iterators.concat(format.header().stream().iterator(), body);
    this.resumable =
        body instanceof ResumableResultReader reader ? Optional.of(reader) : Optional.empty();
    this.bufferBytes =
        answer instanceof StatementRows.OnWorkers(var result, _)
            ? ResultPageReader.bufferBytesFor(result)
                + (resumable.isPresent() ? ResumableResultReader.bufferBytesFor(result.count()) : 0)
            : 0;
    this.heldBytes =
        inMemoryRows(answer).map(own -> RowPageCodec.heapBytesOf(own.rows())).orElse(0L);
    this.attemptContext = attemptContext;
    this.cancellation = cancellation;
    this.onEnd = onEnd;
  }

  static Optional<StatementRows.InMemory> inMemoryRows(StatementRows answer) {
    return answer instanceof StatementRows.InMemory rows ? Optional.of(rows) : Optional.empty();
  }

  private static ExecutedPlanOutput.Rows run(
      StatementRows.Rerun rerun, StatementCancellation cancellation) {
    cancellation.check();
    try {
      return rerun.run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StowageException(SqlState.QUERY_CANCELED, "the job was cancelled", e);
    }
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
  public List<String> outsideSources() {
    return attemptContext.outsideSources();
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
      page = cancellation.polled(() -> cancellation.during(this::read));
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
    if (!pages.hasNext()) {
      return Optional.empty();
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
