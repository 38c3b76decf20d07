package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueWire.each;

import io.stowage.model.table.Field;
import io.stowage.protocol.engine.CsvChunk;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TextRows;
import io.stowage.protocol.link.TextPage;
import java.util.List;

/** Rows as text, to and from messages. */
public final class TextWire {
  private TextWire() {}

  public static WorkerProto.Chunk encode(
      long attempt, int task, List<Field> fields, CsvChunk chunk) {
    return WorkerProto.Chunk.newBuilder()
        .setAttempt(attempt)
        .setTask(task)
        .addAllFields(each(fields, TableWire::encode))
        .setUtf8(OutcomeWire.encode(chunk.utf8()))
        .setFirstLine(chunk.firstLine())
        .setQuoted(chunk.quoted())
        .setDelimiter(chunk.delimiter())
        .setQuote(chunk.quote())
        .setEscape(chunk.escape())
        .setNullText(chunk.nullText())
        .build();
  }

  public static CsvChunk decode(WorkerProto.Chunk message) {
    return new CsvChunk(
        OutcomeWire.decode(message.getUtf8()),
        message.getFirstLine(),
        message.getQuoted(),
        (char) message.getDelimiter(),
        (char) message.getQuote(),
        (char) message.getEscape(),
        message.getNullText());
  }

  public static WorkerProto.Position encode(long attempt, int task, int page, RowForm form) {
    var message = WorkerProto.Position.newBuilder().setAttempt(attempt).setTask(task).setPage(page);
    switch (form) {
      case RowForm.Values _ -> {}
      case RowForm.Blocks _ -> message.setBlocks(PlanProto.Nothing.getDefaultInstance());
      case RowForm.Lines lines ->
          message.setLines(
              WorkerProto.Position.Lines.newBuilder()
                  .setCsv(lines.csv())
                  .setDelimiter(lines.delimiter())
                  .setQuote(lines.quote())
                  .setEscape(lines.escape())
                  .setNullText(lines.nullText())
                  .addAllAlwaysQuoted(lines.alwaysQuoted()));
    }
    return message.build();
  }

  public static RowForm decode(WorkerProto.Position message) {
    WorkerProto.Position.Lines lines = message.getLines();
    return switch (message.getFormCase()) {
      case FORM_NOT_SET -> RowForm.VALUES;
      case BLOCKS -> new RowForm.Blocks();
      case LINES ->
          new RowForm.Lines(
              lines.getCsv(),
              (char) lines.getDelimiter(),
              (char) lines.getQuote(),
              (char) lines.getEscape(),
              lines.getNullText(),
              lines.getAlwaysQuotedList());
    };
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
