package io.stowage.protocol.dispatch;

import io.stowage.model.stage.Piece;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TextRows;
import io.stowage.protocol.link.Failures;
import io.stowage.protocol.link.FaultException;
import io.stowage.protocol.link.TextPage;
import io.stowage.protocol.link.WorkerLink;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Reads a task output for a client, page by page. While one page goes to the client, the worker
 * encodes the next few.
 */
final class ResultPages extends Spliterators.AbstractSpliterator<TextRows> {
  private static final int PAGES_AHEAD = 4;

  /** Fewer pages are asked for ahead if they are large, and none if one holds a very wide row. */
  private static final int BYTES_AHEAD = 2 << 20;

  private final WorkerLink holder;
  private final long attempt;
  private final Piece piece;
  private final RowForm form;
  private final Deque<CompletableFuture<TextPage>> ahead = new ArrayDeque<>();
  private int asked;
  private int pages = 1;
  private long rows;

  private ResultPages(WorkerLink holder, long attempt, Piece piece, RowForm form) {
    super(Long.MAX_VALUE, Spliterator.ORDERED);
    this.holder = holder;
    this.attempt = attempt;
    this.piece = piece;
    this.form = form;
    ask();
  }

  static Stream<TextRows> stream(WorkerLink holder, long attempt, Piece piece, RowForm form) {
    return piece.measure().rows() == 0
        ? Stream.empty()
        : StreamSupport.stream(new ResultPages(holder, attempt, piece, form), false);
  }

  @Override
  public boolean tryAdvance(Consumer<? super TextRows> action) {
    if (ahead.isEmpty()) {
      if (asked >= pages) {
        return false;
      }
      ask();
    }
    TextPage page = await(ahead.remove());
    rows += page.rows().rows();
    pages = page.pages();
    int wanted = Math.min(PAGES_AHEAD, BYTES_AHEAD / Math.max(1, page.rows().values().size()));
    while (asked < pages && ahead.size() < wanted) {
      ask();
    }
    if (ahead.isEmpty() && asked >= pages && rows != piece.measure().rows()) {
      throw FaultException.lost(
          piece.worker(), "sent %d of %d rows".formatted(rows, piece.measure().rows()), null);
    }
    action.accept(page.rows());
    return true;
  }

  private void ask() {
    ahead.add(holder.read(attempt, piece.task(), asked++, form));
  }

  private TextPage await(CompletableFuture<TextPage> page) {
    try {
      return page.join();
    } catch (CompletionException e) {
      throw Failures.ofHolder(e, piece.worker());
    }
  }
}
