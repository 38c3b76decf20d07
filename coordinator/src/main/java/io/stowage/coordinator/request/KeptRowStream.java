package io.stowage.coordinator.request;

import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.job.SourceObject;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a keyed query. A first sending reads them ahead and keeps them, so that they outlive
 * a client that leaves while it reads. A repeat gets the same pages.
 */
public final class KeptRowStream implements ResultRowStream {
  /** Bounds the wait for the first row of a result that compresses very well. */
  private static final long MOST_PLAIN_BYTES = 32 << 20;

  private final List<Field> fields;
  private final List<SourceObject> sources;
  private final boolean endsKey;
  private final Queue<KeptResult.Page> pages = new ConcurrentLinkedQueue<>();

  /** The rest of a result that was too large, and the page that showed it. */
  private volatile @Nullable ResultRowStream rest;

  private volatile @Nullable EncodedResultRows firstOfRest;
  private volatile boolean isClosed;
  private volatile List<String> outsideSources = List.of();

  /** {@code endsKey} says that the key has its outcome as soon as all the rows are kept. */
  private KeptRowStream(List<Field> fields, List<SourceObject> sources, boolean endsKey) {
    this.sources = sources;
    this.fields = fields;
    this.endsKey = endsKey;
  }

  /** For a query that has its key to itself. */
  public static KeptRowStream ofJob(List<Field> fields, List<SourceObject> sources) {
    return new KeptRowStream(fields, sources, true);
  }

  /** For a query in a keyed transaction, which may still be rolled back. */
  public static KeptRowStream inTransaction(List<Field> fields, List<SourceObject> sources) {
    return new KeptRowStream(fields, sources, false);
  }

  /** The reply to a repeated query. */
  public static StatementReply replyTo(SqlStatement statement, KeptResult result) {
    var rows = ofJob(result.fields(), result.sources());
    rows.pages.addAll(result.pages());
    return replyTo(statement, rows);
  }

  public static StatementReply replyTo(SqlStatement statement, ResultRowStream rows) {
    return statement instanceof SqlStatement.CopyOut
        ? new StatementReply.CopyOut(rows)
        : new StatementReply.Rows(rows);
  }

  /** What {@link KeptResult#request} is for this query. */
  public static String digestOf(StatementRequest query) {
    SubmissionFingerprint sent = JobSubmissionCodec.fingerprint(query, Optional.empty());
    return JobSubmissionCodec.digestOf(
        String.join(" ", sent.statement(), sent.data().orElse(""), sent.context().orElse("")));
  }

  /** Reads the rows to their end, or until they take more than {@code room}. It takes them over. */
  public void readAhead(ResultRowStream rows, long room) {
    outsideSources = rows.outsideSources();
    long bytes = new KeptResult("", "", fields, List.of(), sources, outsideSources).bytes();
    long plainBytes = 0;
    try {
      while (bytes <= room && firstOfRest == null) {
        Optional<EncodedResultRows> page = rows.next();
        if (page.isEmpty()) {
          rows.close();
          return;
        }
        plainBytes += page.get().values().size();
        if (plainBytes > MOST_PLAIN_BYTES) {
          firstOfRest = page.get();
        } else {
          KeptResult.Page kept = KeptResult.Page.of(page.get());
          pages.add(kept);
          bytes += kept.bytes();
        }
      }
      rest = rows;
    } catch (RuntimeException e) {
      rows.close();
      throw e;
    }
  }

  /** What has been read ahead, unless there is more. It must be taken before any row is. */
  public Optional<KeptResult> resultOf(StatementRequest query) {
    return rest != null
        ? Optional.empty()
        : Optional.of(
            new KeptResult(
                JobSubmissionCodec.digestOf(query.statement().text()),
                digestOf(query),
                fields,
                List.copyOf(pages),
                sources,
                outsideSources));
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public Optional<EncodedResultRows> next() {
    KeptResult.Page page = pages.poll();
    EncodedResultRows large = firstOfRest;
    ResultRowStream more = rest;
    if (isClosed && endsKey && more == null) {
      throw new StowageException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the query had ended under its key when its result was cancelled; send it again under that key for its rows");
    }
    if (isClosed) {
      // The rest knows why its statement was cancelled.
      Optional.ofNullable(more).ifPresent(ResultRowStream::next);
      throw new StowageException(
          SqlState.QUERY_CANCELED, "the result was cancelled or closed before it had been read");
    }
    if (page != null) {
      return Optional.of(page.decompress());
    }
    if (large != null) {
      firstOfRest = null;
      return Optional.of(large);
    }
    return more == null ? Optional.empty() : more.next();
  }

  @Override
  public long bufferBytes() {
    return ofRest(ResultRowStream::bufferBytes)
        + pages.stream().mapToLong(KeptResult.Page::plainBytes).max().orElse(0);
  }

  @Override
  public long heldBytes() {
    EncodedResultRows large = firstOfRest;
    return ofRest(ResultRowStream::heldBytes)
        + (large == null ? 0 : large.values().size())
        + pages.stream().mapToLong(KeptResult.Page::bytes).sum();
  }

  @Override
  public long inputBytes() {
    return ofRest(ResultRowStream::inputBytes);
  }

  @Override
  public void close() {
    isClosed = true;
    pages.clear();
    firstOfRest = null;
    Optional.ofNullable(rest).ifPresent(ResultRowStream::close);
  }

  private long ofRest(ToLongFunction<ResultRowStream> size) {
    ResultRowStream more = rest;
    return more == null ? 0 : size.applyAsLong(more);
  }
}
