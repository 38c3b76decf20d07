package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.link.TaskFaultClassifier;
import io.stowage.protocol.link.TaskFaultException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads one task output of a query's result, and has it computed again if it is lost meanwhile. The
 * new output is then read from its start. It must begin with exactly the bytes that were passed on
 * already, because a second run may produce its rows in another order.
 */
public final class ResultPartReader extends Spliterators.AbstractSpliterator<EncodedResultRows> {
  private final ExecutedPlanOutput.Rows result;
  private final int position;
  private final Function<TaskOutput, Iterator<EncodedResultRows>> opener;
  private final Prefix passedOn = new Prefix();
  private TaskOutput output;
  private Iterator<EncodedResultRows> pages;

  /** What has been read of {@link #output}, until that has caught up with {@link #passedOn}. */
  private Prefix reread = new Prefix();

  private @Nullable StowageException loss;

  /** The first rows of an output. */
  private static final class Prefix {
    final CRC32C checksum = new CRC32C();
    long rows;
    long bytes;

    void add(long moreRows, byte[] values, int length) {
      checksum.update(values, 0, length);
      rows += moreRows;
      bytes += length;
    }
  }

  private ResultPartReader(
      AttemptExecution execution,
      ExecutedPlanOutput.Rows result,
      int position,
      ResultRowFormat form) {
    super(Long.MAX_VALUE, Spliterator.ORDERED);
    List<DataType> types = result.fields().stream().map(Field::type).toList();
    this.result = result;
    this.position = position;
    this.opener = part -> execution.read(part, types, form).iterator();
    this.output = result.taskOutputs().get(position);
    this.pages = opener.apply(output);
  }

  /** The parts of a result, in order. Opening one starts to fetch its first page. */
  public static List<Supplier<Stream<EncodedResultRows>>> partsOf(
      ExecutedPlanOutput.Rows result, AttemptExecution execution, ResultRowFormat form) {
    return IntStream.range(0, result.taskOutputs().size())
        .<Supplier<Stream<EncodedResultRows>>>mapToObj(
            position ->
                () ->
                    StreamSupport.stream(
                        new ResultPartReader(execution, result, position, form), false))
        .toList();
  }

  @Override
  public boolean tryAdvance(Consumer<? super EncodedResultRows> action) {
    while (hasNextPage()) {
      EncodedResultRows page = loss == null ? pages.next() : unseenRowsOf(pages.next(), loss);
      if (page.rows() > 0) {
        passedOn.add(page.rows(), page.values().shared(), page.values().size());
        action.accept(page);
        return true;
      }
    }
    return false;
  }

  /** Each failure gives up another worker, so this ends. */
  private boolean hasNextPage() {
    while (true) {
      try {
        return pages.hasNext();
      } catch (TaskFaultException failure) {
        recoverFrom(failure);
      }
    }
  }

  private void recoverFrom(TaskFaultException failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    if (TaskFaultClassifier.faultOf(cause, output.worker()) instanceof TaskFault.JobError) {
      throw failure;
    }
    try {
      output = result.recovery().replace(position, output);
    } catch (WorkersUnavailableException e) {
      failure.addSuppressed(e);
      throw failure;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StowageException(SqlState.QUERY_CANCELED, "the job was cancelled", e);
    }
    pages = opener.apply(output);
    reread = new Prefix();
    loss = failure;
  }

  private EncodedResultRows unseenRowsOf(EncodedResultRows page, StowageException ifDifferent) {
    byte[] values = page.values().shared();
    int seenRows = (int) Math.min(page.rows(), passedOn.rows - reread.rows);
    int seenBytes = (int) Math.min(values.length, passedOn.bytes - reread.bytes);
    reread.add(seenRows, values, seenBytes);
    if (reread.rows == passedOn.rows) {
      if (reread.bytes != passedOn.bytes
          || reread.checksum.getValue() != passedOn.checksum.getValue()) {
        throw ifDifferent;
      }
      loss = null;
    }
    return new EncodedResultRows(
        page.rows() - seenRows,
        ImmutableBytes.adopt(Arrays.copyOfRange(values, seenBytes, values.length)));
  }
}
