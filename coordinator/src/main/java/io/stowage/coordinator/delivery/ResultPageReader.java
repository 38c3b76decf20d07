package io.stowage.coordinator.delivery;

import com.google.common.collect.AbstractIterator;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.adaptive.ResultPartReader;
import io.stowage.model.type.DataSize;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the pages of a result from the workers, one part after another. */
public final class ResultPageReader extends AbstractIterator<EncodedResultRows> {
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

  private final Iterator<Supplier<Stream<EncodedResultRows>>> parts;
  private final Deque<Stream<EncodedResultRows>> opened = new ArrayDeque<>();
  private final long partsAhead;
  private Iterator<EncodedResultRows> pages = Collections.emptyIterator();

  public ResultPageReader(
      ExecutedPlanOutput.Rows result, AttemptExecution execution, ResultRowFormat form) {
    this.parts = ResultPartReader.partsOf(result, execution, form).iterator();
    this.partsAhead = partsAhead(result);
  }

  /** The most memory that the pages of a result take at a time. */
  public static long bufferBytesFor(ExecutedPlanOutput.Rows result) {
    return Math.min(
        result.taskOutputs().stream().mapToLong(output -> output.measure().bytes()).sum(),
        largestPage(result) * (partsAhead(result) + PAGES_OF_ONE_PART));
  }

  private static long partsAhead(ExecutedPlanOutput.Rows result) {
    return Math.clamp(BYTES_AHEAD / Math.max(largestPage(result), 1), 1, MOST_PARTS_AHEAD);
  }

  private static long largestPage(ExecutedPlanOutput.Rows result) {
    return result.taskOutputs().stream()
        .mapToLong(output -> pageBytes(output.measure()))
        .max()
        .orElse(0);
  }

  private static long pageBytes(DataSize output) {
    long row = output.bytes() / Math.max(output.rows(), 1);
    return Math.min(output.bytes(), Math.max(PAGE_BYTES, row));
  }

  @Override
  protected @Nullable EncodedResultRows computeNext() {
    while (!pages.hasNext()) {
      while (opened.size() < partsAhead && parts.hasNext()) {
        opened.add(parts.next().get());
      }
      if (opened.isEmpty()) {
        return endOfData();
      }
      pages = opened.remove().iterator();
    }
    return pages.next();
  }
}
