package io.stowage.storage.write;

import io.stowage.columns.compare.SortOrderVerifier;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.SortField;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.type.Value;
import io.stowage.storage.store.DataFileOutput;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Writes one file, which is a sorted run for one destination, and verifies the order of its rows.
 */
final class SortedRunWriter implements AutoCloseable {
  private final FileId id;
  private final WriteDestination destination;
  private final Optional<Value> subpartition;
  private final DataFileOutput file;
  private final DataFileWriter writer;
  private final int[] sortFields;
  private final SortOrderVerifier order;
  private long rows;

  SortedRunWriter(
      FileId id,
      WriteDestination destination,
      Optional<Value> subpartition,
      List<SortField> order,
      DataFileOutput file,
      DataFileWriter writer) {
    this.id = id;
    this.destination = destination;
    this.subpartition = subpartition;
    this.file = file;
    this.writer = writer;
    this.sortFields = order.stream().mapToInt(SortField::field).toArray();
    this.order = new SortOrderVerifier(order.stream().map(SortField::direction).toList());
  }

  void write(Batch batch) {
    if (sortFields.length > 0 && !order.accepts(batch.project(sortFields))) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "the rows for file %s are out of order; the plan is wrong, and nothing was published"
              .formatted(id));
    }
    writer.write(batch);
    rows += batch.rows();
  }

  long writtenBytes() {
    return file.size();
  }

  long rows() {
    return rows;
  }

  /** The longest prefix of the sort fields in which two of the file's rows are equal. */
  IntStream tiedFields() {
    return Arrays.stream(sortFields).limit(order.longestTie());
  }

  long retainedBytes() {
    return writer.bufferedBytes() + bytesUntilFinished();
  }

  /** The memory that only finishing the file frees. */
  private long bytesUntilFinished() {
    return writer.metadataBytes() + order.retainedBytes();
  }

  /** Ends the row group early, unless finishing the file would free much more. */
  boolean tryFlush() {
    boolean helps = writer.bufferedBytes() >= bytesUntilFinished();
    if (helps) {
      writer.flush();
    }
    return helps;
  }

  WrittenFile finish() {
    FileRecipe recipe = writer.finish();
    file.complete();
    return new WrittenFile(
        new DataFile(
                id,
                destination.interval(),
                destination.partition(),
                rows,
                file.size(),
                file.checksum(),
                List.of())
            .inSubpartition(subpartition),
        destination,
        recipe);
  }

  @Override
  public void close() {
    file.close();
  }
}
