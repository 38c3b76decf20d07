package io.stowage.worker.text;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.storage.external.BinaryCopyInputReader;
import io.stowage.storage.external.DelimitedTextReader;
import io.stowage.storage.external.ExternalRowReader;
import io.stowage.storage.external.TextFileDialect;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.write.TableWriteResult;
import io.stowage.storage.write.TableWriter;
import io.stowage.storage.write.WrittenFile;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Set;

/** Turns a chunk of a COPY's input into files of an unpartitioned, unsorted table. */
public final class CopyChunkLoader {
  private static final Layout LAYOUT =
      new Layout(new TablePartitioning.Unpartitioned(1), List.of());
  private static final WriteDestination ONLY =
      new WriteDestination(RoutingInterval.ALL, 0, List.of(), List.of());

  private CopyChunkLoader() {}

  /** The report's files are unsynced, and have no holders. */
  public static TaskReport run(
      LocalDataFileStore store, long attempt, int task, List<Field> fields, CopyInputChunk chunk) {
    return SqlTimeZone.ofSetting(chunk.form().timeZone())
        .apply(() -> load(store, attempt, task, fields, chunk));
  }

  private static TaskReport load(
      LocalDataFileStore store, long attempt, int task, List<Field> fields, CopyInputChunk chunk) {
    List<DataType> types = fields.stream().map(Field::type).toList();
    Stage.FieldsAndLayout shape = new Stage.FieldsAndLayout(fields, LAYOUT);
    try (ExternalRowReader rows = rowsOf(chunk, fields);
        TableWriter writer = new TableWriter(store, shape, List.of(ONLY), attempt, task)) {
      DataSize measure = DataSize.ZERO;
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        RowSizeAndCancellationGuard.checkCancelled();
        measure = measure.plus(batch.measure(types));
        BatchSplitter.of(batch).forEachRemaining(writer::write);
      }
      TableWriteResult written = writer.finish();
      List<DataFile> files = written.files().stream().map(WrittenFile::file).toList();
      return new TaskReport(
          task, List.of(measure), TaskCounters.ZERO, 0, List.of(), files, written.summaries());
    }
  }

  private static ExternalRowReader rowsOf(CopyInputChunk chunk, List<Field> fields) {
    byte[] bytes = chunk.bytes().shared();
    return switch (chunk.form()) {
      case ResultRowFormat.Blocks _ -> new BinaryCopyInputReader(bytes, fields);
      case ResultRowFormat.Lines lines ->
          DelimitedTextReader.of("COPY", new ByteArrayInputStream(bytes), dialectOf(lines), fields)
              .startingAt(chunk.firstLine());
    };
  }

  private static TextFileDialect dialectOf(ResultRowFormat.Lines lines) {
    return lines.csv()
        ? new TextFileDialect.Csv(
            lines.delimiter(),
            lines.quote(),
            lines.escape(),
            lines.nullText(),
            false,
            Set.of(),
            Set.of())
        : new TextFileDialect.Escaped(lines.delimiter(), lines.nullText(), false);
  }
}
