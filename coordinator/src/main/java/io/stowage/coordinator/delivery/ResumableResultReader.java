package io.stowage.coordinator.delivery;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.link.TaskFaultException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a result that was computed from a second layout. If a part of it is lost together with that
 * layout, the query runs again on the tables themselves. That gives the rows in another order, so
 * each row that is sent leaves a fingerprint. The new result is read once to find those rows in it,
 * and once more to send the others.
 */
public final class ResumableResultReader extends AbstractIterator<EncodedResultRows>
    implements AutoCloseable {
  /** Resuming takes a bit of memory for each row. */
  public static final long MOST_ROWS = 200_000_000;

  private static final int ROWS_MATCHED_AT_ONCE = 300_000;

  /** Each one takes another fault. */
  private static final int MOST_RESUMPTIONS = 16;

  private final Function<ExecutedPlanOutput.Rows, Iterator<EncodedResultRows>> opener;
  private final Supplier<ExecutedPlanOutput.Rows> substitute;
  private final EncodedRowSplitter splitter;
  private final Path folder;
  private final RowFingerprintLog sent;
  private volatile RowFingerprintLog compared;
  private volatile boolean mayResume = true;
  private Iterator<EncodedResultRows> pages;
  private ExecutedPlanOutput.Rows result;
  private int resumptions;

  /** Once it has resumed: the rows that are to come, and which of all these the client has. */
  private Iterator<RowFingerprint> expected = Collections.emptyIterator();

  private BitSet skipped = new BitSet();
  private int position;

  /**
   * Starts with {@code result}.
   *
   * @param opener reads a result from its start
   * @param substitute runs the query without second layouts
   * @param folder for temporary files
   */
  public ResumableResultReader(
      ExecutedPlanOutput.Rows result,
      ResultRowFormat form,
      Function<ExecutedPlanOutput.Rows, Iterator<EncodedResultRows>> opener,
      Supplier<ExecutedPlanOutput.Rows> substitute,
      Path folder) {
    this.opener = opener;
    this.substitute = substitute;
    this.splitter = new EncodedRowSplitter(result.fields(), form);
    this.folder = folder;
    this.sent = new RowFingerprintLog(folder);
    this.compared = new RowFingerprintLog(folder);
    this.pages = opener.apply(result);
    this.result = result;
  }

  /** The memory that the fingerprints of so many rows take while they are sent. */
  public static long bufferBytesFor(long rows) {
    return 2 * Math.min(rows * RowFingerprint.BYTES, RowFingerprintLog.CHUNK_BYTES);
  }

  @Override
  protected @Nullable EncodedResultRows computeNext() {
    while (hasNextPage()) {
      EncodedResultRows page = pages.next();
      List<RowFingerprint> rows = splitter.fingerprintsOf(page);
      if (resumptions > 0
          && !Iterators.elementsEqual(rows.iterator(), Iterators.limit(expected, rows.size()))) {
        // A part of the substitute has been computed again since, in yet another order.
        resume(
            new StowageException(
                SqlState.IO_ERROR, "rows were lost while they were read; send the query again"));
        continue;
      }
      BitSet known = skipped.get(position, position + rows.size());
      position += rows.size();
      if (known.isEmpty()) {
        noteSent(rows);
        return page;
      }
      if (known.cardinality() < rows.size()) {
        noteSent(
            IntStream.range(0, rows.size())
                .filter(row -> !known.get(row))
                .mapToObj(rows::get)
                .toList());
        return splitter.without(known, page);
      }
    }
    return endOfData();
  }

  private boolean hasNextPage() {
    try {
      return pages.hasNext();
    } catch (TaskFaultException loss) {
      resume(loss);
      return hasNextPage();
    }
  }

  private void noteSent(List<RowFingerprint> rows) {
    try {
      sent.addAll(mayResume ? rows : List.of());
    } catch (IOException _) {
      // The rows can still be sent, and most likely none will be lost.
      mayResume = false;
      sent.close();
    }
  }

  /** Throws {@code loss} if the rows that were sent and the rest would not be one whole result. */
  private void resume(StowageException loss) {
    if (!mayResume || resumptions == MOST_RESUMPTIONS) {
      throw loss;
    }
    if (resumptions++ == 0) {
      result = substitute.get();
    }
    compared.close();
    compared = new RowFingerprintLog(folder);
    try {
      for (var all = opener.apply(result); all.hasNext() && mayResume; ) {
        compared.addAll(splitter.fingerprintsOf(all.next()));
      }
    } catch (IOException e) {
      loss.addSuppressed(e);
      throw loss;
    } catch (TaskFaultException another) {
      resume(another);
      return;
    }
    skipped =
        SentRowMatcher.positionsOf(sent, compared, ROWS_MATCHED_AT_ONCE)
            .filter(_ -> mayResume)
            .orElseThrow(() -> loss);
    expected = compared.iterator();
    position = 0;
    pages = opener.apply(result);
  }

  @Override
  public void close() {
    mayResume = false;
    sent.close();
    compared.close();
  }
}
