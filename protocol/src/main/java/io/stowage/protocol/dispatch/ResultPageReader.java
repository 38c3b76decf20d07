package io.stowage.protocol.dispatch;

import io.stowage.model.stage.TaskOutput;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.link.ResultPage;
import io.stowage.protocol.link.TaskFaultClassifier;
import io.stowage.protocol.link.TaskFaultException;
import io.stowage.protocol.link.WorkerApi;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Reads a task output for a client, page by page. While one page goes to the client, the worker
 * encodes the next few.
 */
final class ResultPageReader extends Spliterators.AbstractSpliterator<EncodedResultRows> {
  private static final int PAGES_AHEAD = 4;

  /** Fewer pages are asked for ahead if they are large, and none if one holds a very wide row. */
  private static final int BYTES_AHEAD = 2 << 20;

  private static final Duration WATCH = Duration.ofMillis(250);

  private final WorkerApi holder;
  private final BooleanSupplier isHolderSilent;
  private final long attempt;
  private final TaskOutput output;
  private final ResultRowFormat form;
  private final Deque<CompletableFuture<ResultPage>> ahead = new ArrayDeque<>();
  private int asked;
  private int pages = 1;
  private long rows;

  private ResultPageReader(
      WorkerApi holder,
      BooleanSupplier isHolderSilent,
      long attempt,
      TaskOutput output,
      ResultRowFormat form) {
    super(Long.MAX_VALUE, Spliterator.ORDERED);
    this.holder = holder;
    this.isHolderSilent = isHolderSilent;
    this.attempt = attempt;
    this.output = output;
    this.form = form;
    ask();
  }

  static Stream<EncodedResultRows> stream(
      WorkerApi holder,
      BooleanSupplier isHolderSilent,
      long attempt,
      TaskOutput output,
      ResultRowFormat form) {
    return output.measure().rows() == 0
        ? Stream.empty()
        : StreamSupport.stream(
            new ResultPageReader(holder, isHolderSilent, attempt, output, form), false);
  }

  @Override
  public boolean tryAdvance(Consumer<? super EncodedResultRows> action) {
    if (ahead.isEmpty()) {
      if (asked >= pages) {
        return false;
      }
      ask();
    }
    ResultPage page = await(ahead.remove());
    rows += page.rows().rows();
    pages = page.pages();
    int wanted = Math.min(PAGES_AHEAD, BYTES_AHEAD / Math.max(1, page.rows().values().size()));
    while (asked < pages && ahead.size() < wanted) {
      ask();
    }
    if (ahead.isEmpty() && asked >= pages && rows != output.measure().rows()) {
      throw TaskFaultException.lost(
          output.worker(), "sent %d of %d rows".formatted(rows, output.measure().rows()), null);
    }
    action.accept(page.rows());
    return true;
  }

  private void ask() {
    ahead.add(holder.read(attempt, output.task(), asked++, form));
  }

  /**
   * Once rows have been passed on, a silent holder is waited for: a second run may order them
   * otherwise.
   */
  private ResultPage await(CompletableFuture<ResultPage> page) {
    while (rows == 0 && !endsWithin(page, WATCH)) {
      if (isHolderSilent.getAsBoolean()) {
        page.cancel(false);
        throw TaskFaultException.lost(output.worker(), "is silent", null);
      }
    }
    try {
      return page.join();
    } catch (CompletionException e) {
      throw TaskFaultClassifier.ofHolder(e, output.worker());
    }
  }

  private static boolean endsWithin(CompletableFuture<?> call, Duration time) {
    return call.isDone()
        || call.handle((_, _) -> true)
            .completeOnTimeout(false, time.toMillis(), TimeUnit.MILLISECONDS)
            .join();
  }
}
