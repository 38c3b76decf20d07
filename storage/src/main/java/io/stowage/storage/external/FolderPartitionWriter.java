package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one task's rows of a COPY into {@code name=value} folders. The rows come sorted by those
 * columns, so one file is open at a time. The files keep the columns, and with them their types.
 */
public final class FolderPartitionWriter implements ExternalRowWriter {
  private final ExternalOutput output;
  private final ExternalFileWriter.CsvEncoder csvEncoder;
  private final int[] positions;
  private final List<ExternalColumn> columns;
  private final List<WrittenObject> finished = new ArrayList<>();
  private List<Value> current = List.of();
  private @Nullable ExternalFileWriter open;

  public FolderPartitionWriter(ExternalOutput output, ExternalFileWriter.CsvEncoder csvEncoder) {
    this.output = output;
    this.csvEncoder = csvEncoder;
    this.positions = output.partitionColumns().stream().mapToInt(Integer::intValue).toArray();
    this.columns = output.partitionColumns().stream().map(output.target().columns()::get).toList();
  }

  /** The partition in which each of an output's partition columns is NULL, if it has any. */
  public static ExternalOutput outputOfNulls(ExternalOutput output) {
    List<String> folders =
        output.partitionColumns().stream()
            .map(output.target().columns()::get)
            .map(column -> HivePartitionColumns.folderOf(column.field(), Value.NULL))
            .toList();
    return folders.isEmpty() ? output : output.inFolders(folders, 0);
  }

  @Override
  public void write(Batch batch) {
    Batch keys = batch.project(positions);
    List<DataType> types = columns.stream().map(ExternalColumn::type).toList();
    boolean[] changes = keys.mayChange(keys.rows());
    int start = 0;
    for (int end = 1; end <= batch.rows(); end++) {
      if (end == batch.rows() || changes[end]) {
        writerFor(keys.row(start, types))
            .write(
                end - start == batch.rows()
                    ? batch
                    : batch.select(IntStream.range(start, end).toArray(), end - start));
        start = end;
      }
    }
  }

  private ExternalFileWriter writerFor(List<Value> key) {
    if (open != null && key.equals(current)) {
      return open;
    }
    finishOpen();
    current = key;
    List<String> folders =
        IntStream.range(0, key.size())
            .mapToObj(i -> HivePartitionColumns.folderOf(columns.get(i).field(), key.get(i)))
            .toList();
    open = new ExternalFileWriter(output.inFolders(folders, finished.size()), csvEncoder);
    return open;
  }

  private void finishOpen() {
    try (ExternalFileWriter writer = open) {
      open = null;
      if (writer != null) {
        finished.addAll(writer.finish());
      }
    }
  }

  @Override
  public long retainedBytes() {
    return ExternalFileWriter.RETAINED_BYTES;
  }

  @Override
  public List<WrittenObject> finish() {
    finishOpen();
    return List.copyOf(finished);
  }

  @Override
  public void close() {
    if (open != null) {
      open.close();
    }
  }
}
