package io.stowage.protocol.dispatch;

import io.stowage.model.stage.Piece;
import io.stowage.protocol.engine.TextRows;
import io.stowage.protocol.link.Failures;
import io.stowage.protocol.link.FaultException;
import io.stowage.protocol.link.TextPage;
import io.stowage.protocol.link.WorkerLink;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Reads a piece as text. While one page goes to the client, the next is on its way. */
final class ResultPages extends Spliterators.AbstractSpliterator<TextRows> {
  private final WorkerLink holder;
  private final long attempt;
  private final Piece piece;
  private @Nullable CompletableFuture<TextPage> ahead;
  private long rows;

  private ResultPages(WorkerLink holder, long attempt, Piece piece) {
    super(Long.MAX_VALUE, Spliterator.ORDERED);
    this.holder = holder;
    this.attempt = attempt;
    this.piece = piece;
    this.ahead = holder.read(attempt, piece.task(), 0);
  }

  static Stream<TextRows> stream(WorkerLink holder, long attempt, Piece piece) {
    return piece.measure().rows() == 0
        ? Stream.empty()
        : StreamSupport.stream(new ResultPages(holder, attempt, piece), false);
  }

  @Override
  public boolean tryAdvance(Consumer<? super TextRows> action) {
    if (ahead == null) {
      return false;
    }
    TextPage page = await(ahead);
    rows += page.rows().rows();
    if (page.next().isEmpty() && rows != piece.measure().rows()) {
      throw FaultException.lost(
          piece.worker(), "sent %d of %d rows".formatted(rows, piece.measure().rows()), null);
    }
    ahead =
        page.next().isEmpty() ? null : holder.read(attempt, piece.task(), page.next().getAsInt());
    action.accept(page.rows());
    return true;
  }

  private TextPage await(CompletableFuture<TextPage> page) {
    try {
      return page.join();
    } catch (CompletionException e) {
      throw Failures.ofHolder(e, piece.worker());
    }
  }
}
