package io.stowage.worker.text;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSlices;
import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Spread;
import io.stowage.model.limit.WorkLimits;
import io.stowage.model.stage.Counters;
import io.stowage.model.stage.Destination;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Measure;
import io.stowage.protocol.engine.InputChunk;
import io.stowage.protocol.engine.RowForm;
import io.stowage.storage.foreign.BlockRows;
import io.stowage.storage.foreign.Dialect;
import io.stowage.storage.foreign.ForeignRows;
import io.stowage.storage.foreign.TextRows;
import io.stowage.storage.store.FileStore;
import io.stowage.storage.write.TableWriter;
import io.stowage.storage.write.Written;
import io.stowage.storage.write.WrittenFile;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Set;

/** Turns a chunk of a COPY's input into files of an unpartitioned, unsorted table. */
public final class ChunkLoad {
  private static final Layout LAYOUT = new Layout(new Spread.Unpartitioned(1), List.of());
  private static final Destination ONLY = new Destination(Interval.ALL, 0, List.of(), List.of());

  private ChunkLoad() {}

  /** The report's files are unsynced, and have no holders. */
  public static TaskReport run(
      FileStore store, long attempt, int task, List<Field> fields, InputChunk chunk) {
    List<DataType> types = fields.stream().map(Field::type).toList();
    Stage.Shape shape = new Stage.Shape(fields, LAYOUT);
    try (ForeignRows rows = rowsOf(chunk, fields);
        TableWriter writer = new TableWriter(store, shape, List.of(ONLY), attempt, task)) {
      Measure measure = Measure.ZERO;
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        WorkLimits.checkCancelled();
        measure = measure.plus(batch.measure(types));
        BatchSlices.of(batch).forEachRemaining(writer::write);
      }
      Written written = writer.finish();
      List<DataFile> files = written.files().stream().map(WrittenFile::file).toList();
      return new TaskReport(
          task, List.of(measure), Counters.ZERO, 0, List.of(), files, written.summaries());
    }
  }

  private static ForeignRows rowsOf(InputChunk chunk, List<Field> fields) {
    byte[] bytes = chunk.bytes().shared();
    return switch (chunk.form()) {
      case RowForm.Blocks _ -> new BlockRows(bytes, fields);
      case RowForm.Lines lines ->
          TextRows.of("COPY", new ByteArrayInputStream(bytes), dialectOf(lines), fields)
              .startingAt(chunk.firstLine());
    };
  }

  private static Dialect dialectOf(RowForm.Lines lines) {
    return lines.csv()
        ? new Dialect.Csv(
            lines.delimiter(),
            lines.quote(),
            lines.escape(),
            lines.nullText(),
            false,
            Set.of(),
            Set.of())
        : new Dialect.Escaped(lines.delimiter(), lines.nullText(), false);
  }
}
