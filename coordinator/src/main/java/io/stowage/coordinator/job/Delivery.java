package io.stowage.coordinator.job;

import io.stowage.coordinator.order.Cancellation;
import io.stowage.coordinator.reply.Pages;
import io.stowage.coordinator.reply.Presentation;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.coordinator.work.Answer;
import io.stowage.coordinator.work.Site;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.Piece;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Measure;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TextRows;
import io.stowage.sql.statement.Statement;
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
final class Delivery implements RowStream {
  /** What had been sent when the delivery ended, and the error that ended it, if any. */
  record Sent(long rows, long bytes, Optional<StowageException> failure) {}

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
  private final Iterator<Supplier<Stream<TextRows>>> parts;
  private final Deque<Stream<TextRows>> opened = new ArrayDeque<>();
  private final long partsAhead;
  private final long bufferBytes;
  private final Site site;
  private final Cancellation cancellation;
  private final Consumer<Sent> onEnd;
  private final AtomicBoolean ended = new AtomicBoolean();
  private final AtomicLong rows = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();
  private Iterator<TextRows> pages;
  private boolean exhausted;

  /** The delivery closes the attempt's context when it ends. */
  Delivery(
      Statement statement,
      Answer answer,
      Site site,
      Cancellation cancellation,
      Consumer<Sent> onEnd) {
    this.fields = answer.fields();
    Presentation presentation = Presentation.of(statement, fields);
    this.pages = presentation.header().stream().iterator();
    this.parts = parts(answer, site, presentation.form()).iterator();
    List<Measure> sizes =
        answer instanceof Answer.Held held
            ? held.pieces().stream().map(Piece::measure).toList()
            : List.of();
    long page = sizes.stream().mapToLong(Delivery::pageBytes).max().orElse(0);
    this.partsAhead = Math.clamp(BYTES_AHEAD / Math.max(page, 1), 1, MOST_PARTS_AHEAD);
    this.bufferBytes =
        Math.min(
            sizes.stream().mapToLong(Measure::bytes).sum(),
            page * (partsAhead + PAGES_OF_ONE_PART));
    this.site = site;
    this.cancellation = cancellation;
    this.onEnd = onEnd;
  }

  static Optional<Answer.AtHand> atHand(Answer answer) {
    return answer instanceof Answer.AtHand rows ? Optional.of(rows) : Optional.empty();
  }

  private static long pageBytes(Measure piece) {
    long row = piece.bytes() / Math.max(piece.rows(), 1);
    return Math.min(piece.bytes(), Math.max(PAGE_BYTES, row));
  }

  private static List<Supplier<Stream<TextRows>>> parts(Answer answer, Site site, RowForm form) {
    List<DataType> types = answer.fields().stream().map(Field::type).toList();
    return switch (answer) {
      case Answer.None _ -> List.of();
      case Answer.AtHand own -> List.of(() -> Pages.encode(own.fields(), own.rows(), form));
      case Answer.Held held ->
          held.pieces().stream()
              .<Supplier<Stream<TextRows>>>map(
                  piece -> () -> site.execution().read(piece, types, form))
              .toList();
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
  public Optional<TextRows> next() {
    if (exhausted) {
      return Optional.empty();
    }
    Optional<TextRows> page;
    try {
      page = cancellation.during(this::read);
    } catch (StowageException e) {
      StowageException broken = Life.definite(e);
      end(Optional.of(broken));
      throw broken;
    }
    if (page.isEmpty()) {
      end(Optional.empty());
      exhausted = true;
    }
    return page;
  }

  private Optional<TextRows> read() {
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
    TextRows page = pages.next();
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
      site.close();
      onEnd.accept(new Sent(rows.get(), bytes.get(), failure));
    }
  }
}
