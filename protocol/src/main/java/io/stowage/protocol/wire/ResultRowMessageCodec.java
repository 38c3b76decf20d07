package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueMessageCodec.each;

import io.stowage.model.table.Field;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.link.ResultPage;
import java.util.List;

/** Converts COPY input and pages of results to protobuf messages and back. */
public final class ResultRowMessageCodec {
  private ResultRowMessageCodec() {}

  public static WorkerProto.LoadRequest encode(
      long attempt, int task, List<Field> fields, CopyInputChunk chunk) {
    return WorkerProto.LoadRequest.newBuilder()
        .setAttempt(attempt)
        .setTask(task)
        .addAllFields(each(fields, TableMessageCodec::encode))
        .setRecords(TaskOutcomeCodec.encode(chunk.bytes()))
        .setFirstLine(chunk.firstLine())
        .setForm(encode(chunk.form()))
        .build();
  }

  public static CopyInputChunk decode(WorkerProto.LoadRequest message) {
    return new CopyInputChunk(
        TaskOutcomeCodec.decode(message.getRecords()),
        message.getFirstLine(),
        decode(message.getForm()));
  }

  public static WorkerProto.ReadPageRequest encode(
      long attempt, int task, int page, ResultRowFormat form) {
    var message =
        WorkerProto.ReadPageRequest.newBuilder().setAttempt(attempt).setTask(task).setPage(page);
    return switch (form) {
      case ResultRowFormat.Values values -> message.setTimeZone(values.timeZone()).build();
      case ResultRowFormat.Copy copy -> message.setForm(encode(copy)).build();
    };
  }

  public static ResultRowFormat decode(WorkerProto.ReadPageRequest message) {
    return message.hasForm()
        ? decode(message.getForm())
        : new ResultRowFormat.Values(message.getTimeZone());
  }

  private static WorkerProto.CopyForm encode(ResultRowFormat.Copy form) {
    return switch (form) {
      case ResultRowFormat.Blocks _ -> WorkerProto.CopyForm.getDefaultInstance();
      case ResultRowFormat.Lines lines ->
          WorkerProto.CopyForm.newBuilder()
              .setLines(
                  WorkerProto.CopyForm.Lines.newBuilder()
                      .setCsv(lines.csv())
                      .setDelimiter(lines.delimiter())
                      .setQuote(lines.quote())
                      .setEscape(lines.escape())
                      .setNullText(lines.nullText())
                      .setTimeZone(lines.timeZone())
                      .addAllAlwaysQuoted(lines.alwaysQuoted()))
              .build();
    };
  }

  private static ResultRowFormat.Copy decode(WorkerProto.CopyForm message) {
    WorkerProto.CopyForm.Lines lines = message.getLines();
    return message.hasLines()
        ? new ResultRowFormat.Lines(
            lines.getCsv(),
            (char) lines.getDelimiter(),
            (char) lines.getQuote(),
            (char) lines.getEscape(),
            lines.getNullText(),
            lines.getAlwaysQuotedList(),
            lines.getTimeZone())
        : new ResultRowFormat.Blocks();
  }

  public static WorkerProto.ResultPage encode(ResultPage page) {
    return WorkerProto.ResultPage.newBuilder()
        .setRows(page.rows().rows())
        .setValues(TaskOutcomeCodec.encode(page.rows().values()))
        .setPages(page.pages())
        .build();
  }

  public static ResultPage decode(WorkerProto.ResultPage message) {
    return new ResultPage(
        new EncodedResultRows(message.getRows(), TaskOutcomeCodec.decode(message.getValues())),
        message.getPages());
  }
}
