package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueWire.each;

import io.stowage.model.table.Field;
import io.stowage.protocol.engine.InputChunk;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TextRows;
import io.stowage.protocol.link.TextPage;
import java.util.List;

/** Converts COPY input and pages of results to protobuf messages and back. */
public final class TextWire {
  private TextWire() {}

  public static WorkerProto.Chunk encode(
      long attempt, int task, List<Field> fields, InputChunk chunk) {
    return WorkerProto.Chunk.newBuilder()
        .setAttempt(attempt)
        .setTask(task)
        .addAllFields(each(fields, TableWire::encode))
        .setRecords(OutcomeWire.encode(chunk.bytes()))
        .setFirstLine(chunk.firstLine())
        .setForm(encode(chunk.form()))
        .build();
  }

  public static InputChunk decode(WorkerProto.Chunk message) {
    return new InputChunk(
        OutcomeWire.decode(message.getRecords()),
        message.getFirstLine(),
        decode(message.getForm()));
  }

  public static WorkerProto.Position encode(long attempt, int task, int page, RowForm form) {
    var message = WorkerProto.Position.newBuilder().setAttempt(attempt).setTask(task).setPage(page);
    return switch (form) {
      case RowForm.Values _ -> message.build();
      case RowForm.Copy copy -> message.setForm(encode(copy)).build();
    };
  }

  public static RowForm decode(WorkerProto.Position message) {
    return message.hasForm() ? decode(message.getForm()) : RowForm.VALUES;
  }

  private static WorkerProto.CopyForm encode(RowForm.Copy form) {
    return switch (form) {
      case RowForm.Blocks _ -> WorkerProto.CopyForm.getDefaultInstance();
      case RowForm.Lines lines ->
          WorkerProto.CopyForm.newBuilder()
              .setLines(
                  WorkerProto.CopyForm.Lines.newBuilder()
                      .setCsv(lines.csv())
                      .setDelimiter(lines.delimiter())
                      .setQuote(lines.quote())
                      .setEscape(lines.escape())
                      .setNullText(lines.nullText())
                      .addAllAlwaysQuoted(lines.alwaysQuoted()))
              .build();
    };
  }

  private static RowForm.Copy decode(WorkerProto.CopyForm message) {
    WorkerProto.CopyForm.Lines lines = message.getLines();
    return message.hasLines()
        ? new RowForm.Lines(
            lines.getCsv(),
            (char) lines.getDelimiter(),
            (char) lines.getQuote(),
            (char) lines.getEscape(),
            lines.getNullText(),
            lines.getAlwaysQuotedList())
        : new RowForm.Blocks();
  }

  public static WorkerProto.TextPage encode(TextPage page) {
    return WorkerProto.TextPage.newBuilder()
        .setRows(page.rows().rows())
        .setValues(OutcomeWire.encode(page.rows().values()))
        .setPages(page.pages())
        .build();
  }

  public static TextPage decode(WorkerProto.TextPage message) {
    return new TextPage(
        new TextRows(message.getRows(), OutcomeWire.decode(message.getValues())),
        message.getPages());
  }
}
