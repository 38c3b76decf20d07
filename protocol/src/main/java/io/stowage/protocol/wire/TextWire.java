package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueWire.each;

import io.stowage.model.table.Field;
import io.stowage.protocol.engine.CsvChunk;
import io.stowage.protocol.engine.TextRows;
import io.stowage.protocol.link.TextPage;
import java.util.List;
import java.util.OptionalInt;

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

  public static WorkerProto.TextPage encode(TextPage page) {
    var message =
        WorkerProto.TextPage.newBuilder()
            .setRows(page.rows().rows())
            .setValues(OutcomeWire.encode(page.rows().values()));
    page.next().ifPresent(message::setNext);
    return message.build();
  }

  public static TextPage decode(WorkerProto.TextPage message) {
    return new TextPage(
        new TextRows(message.getRows(), OutcomeWire.decode(message.getValues())),
        message.hasNext() ? OptionalInt.of(message.getNext()) : OptionalInt.empty());
  }
}
