package io.stowage.coordinator.lifecycle;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.coordinator.session.MessageResponder;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.statement.SqlStatement;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A session, with text in and text out. */
public record SessionTestClient(ClientSession session) {
  /**
   * Runs statements, and gives the last one's tag, or its rows a line each with values between
   * bars.
   */
  public String run(String sql, ParameterValue... parameters) {
    String last = "";
    for (SqlStatement statement : session.parse(sql)) {
      last = answer(statement, List.of(parameters));
    }
    return last;
  }

  /** Likewise, but as one message of the protocol, which may be one transaction. */
  public String message(String sql) {
    List<String> answers = new ArrayList<>();
    try {
      runMessage(sql, answers);
    } catch (StowageException e) {
      throw session.settle(e);
    }
    return answers.getLast();
  }

  private void runMessage(String sql, List<String> answers) {
    session.runMessage(
        session.parse(sql),
        new MessageResponder<RuntimeException>() {
          @Override
          public void runAndReply(SqlStatement statement) {
            answers.add(answer(statement, List.of()));
          }

          @Override
          public void acknowledge(CommandTag tag) {
            answers.add(tag.toString());
          }
        });
  }

  private String answer(SqlStatement statement, List<ParameterValue> parameters) {
    try {
      return unsettledAnswer(statement, parameters);
    } catch (StowageException e) {
      throw session.settle(e);
    }
  }

  private String unsettledAnswer(SqlStatement statement, List<ParameterValue> parameters) {
    return switch (session.execute(statement, parameters)) {
      case StatementReply.Done(CommandTag tag) -> tag.toString();
      case StatementReply.Rows(ResultRowStream rows) -> read(rows);
      case StatementReply.CopyOut(ResultRowStream rows) ->
          new String(copied(rows), StandardCharsets.UTF_8);
      case StatementReply.CopyIn _ -> throw new IllegalArgumentException("use copy()");
    };
  }

  CompletableFuture<String> start(String sql) {
    return CompletableFuture.supplyAsync(() -> run(sql), Thread::startVirtualThread);
  }

  CompletableFuture<String> startMessage(String sql) {
    return CompletableFuture.supplyAsync(() -> message(sql), Thread::startVirtualThread);
  }

  /** The SQLSTATE and message that the statements must end in. */
  String error(String sql) {
    return errorOf(start(sql));
  }

  static String errorOf(CompletableFuture<String> outcome) {
    return outcome
        .handle(
            (answer, failure) ->
                failure != null && failure.getCause() instanceof StowageException e
                    ? e.state().code() + " " + e.getMessage()
                    : "no error, but " + (failure == null ? answer : failure))
        .join();
  }

  StatementReply reply(String sql) {
    return session.execute(session.parse(sql).getFirst(), List.of());
  }

  /** Sends the input in pieces that take no notice of its lines. */
  String copy(String sql, String input) {
    return copy(sql, input.getBytes(StandardCharsets.UTF_8));
  }

  String copy(String sql, byte[] bytes) {
    try (CopyInSink sink = ((StatementReply.CopyIn) reply(sql)).sink()) {
      for (int from = 0; from < bytes.length; from += 7919) {
        sink.write(ByteBuffer.wrap(bytes, from, Math.min(7919, bytes.length - from)));
      }
      return sink.finish().toString();
    }
  }

  /** Some columns of the latest job. */
  String lastJob(String columns) {
    return run("SELECT " + columns + " FROM system.jobs ORDER BY id DESC LIMIT 1");
  }

  private static String read(ResultRowStream rows) {
    List<Field> texts =
        rows.fields().stream().map(field -> new Field(field.name(), DataType.TEXT)).toList();
    try (rows) {
      return pages(rows)
          .flatMap(page -> RowPageCodec.decode(texts, page).stream())
          .map(
              row ->
                  row.stream()
                      .map(value -> value instanceof Value.Text(String text) ? text : "NULL")
                      .collect(Collectors.joining("|")))
          .collect(Collectors.joining("\n"));
    }
  }

  static byte[] copied(ResultRowStream rows) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (rows) {
      pages(rows).forEach(page -> page.forEach(out::write));
    }
    return out.toByteArray();
  }

  private static Stream<EncodedResultRows> pages(ResultRowStream rows) {
    return Stream.iterate(rows.next(), Optional::isPresent, _ -> rows.next())
        .flatMap(Optional::stream);
  }
}
