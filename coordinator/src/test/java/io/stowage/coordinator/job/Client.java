package io.stowage.coordinator.job;

import io.stowage.coordinator.reply.CopySink;
import io.stowage.coordinator.reply.Pages;
import io.stowage.coordinator.reply.Reply;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.coordinator.reply.Tag;
import io.stowage.coordinator.session.Session;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.engine.TextRows;
import io.stowage.sql.bind.Parameter;
import io.stowage.sql.statement.Statement;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A session, with text in and text out. */
public record Client(Session session) {
  /**
   * Runs statements, and gives the last one's tag, or its rows a line each with values between
   * bars.
   */
  public String run(String sql, Parameter... parameters) {
    String last = "";
    for (Statement statement : session.parse(sql)) {
      last =
          switch (session.execute(statement, List.of(parameters))) {
            case Reply.Done(Tag tag) -> tag.toString();
            case Reply.Rows(RowStream rows) -> read(rows);
            case Reply.CopyOut(RowStream rows) -> new String(copied(rows), StandardCharsets.UTF_8);
            case Reply.CopyIn _ -> throw new IllegalArgumentException("use copy()");
          };
    }
    return last;
  }

  CompletableFuture<String> start(String sql) {
    return CompletableFuture.supplyAsync(() -> run(sql), Thread::startVirtualThread);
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

  Reply reply(String sql) {
    return session.execute(session.parse(sql).getFirst(), List.of());
  }

  /** Sends the input in pieces that take no notice of its lines. */
  String copy(String sql, String input) {
    return copy(sql, input.getBytes(StandardCharsets.UTF_8));
  }

  String copy(String sql, byte[] bytes) {
    try (CopySink sink = ((Reply.CopyIn) reply(sql)).sink()) {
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

  private static String read(RowStream rows) {
    List<Field> texts =
        rows.fields().stream().map(field -> new Field(field.name(), DataType.TEXT)).toList();
    try (rows) {
      return pages(rows)
          .flatMap(page -> Pages.decode(texts, page).stream())
          .map(
              row ->
                  row.stream()
                      .map(value -> value instanceof Value.Text(String text) ? text : "NULL")
                      .collect(Collectors.joining("|")))
          .collect(Collectors.joining("\n"));
    }
  }

  static byte[] copied(RowStream rows) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (rows) {
      pages(rows).forEach(page -> page.forEach(out::write));
    }
    return out.toByteArray();
  }

  private static Stream<TextRows> pages(RowStream rows) {
    return Stream.iterate(rows.next(), Optional::isPresent, _ -> rows.next())
        .flatMap(Optional::stream);
  }
}
