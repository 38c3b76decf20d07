package io.stowage.gateway.query;

import io.stowage.gateway.wire.Formats;
import io.stowage.gateway.wire.Message;
import io.stowage.gateway.wire.Outbox;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.sql.statement.Statement;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Handles an authenticated client's messages, one after another, until it disconnects. */
public final class Conversation {
  private static final System.Logger LOGGER = System.getLogger(Conversation.class.getName());

  private final Client client;
  private final Outbox out;
  private final ExtendedQuery extended;
  private final Map<String, String> toldSettings = new HashMap<>();

  /** After an error in an extended query, the client's messages are ignored until its next Sync. */
  private boolean awaitingSync;

  private interface Answer {
    void give(Message message) throws IOException;
  }

  public Conversation(Client client) {
    this.client = client;
    this.out = client.out();
    this.extended = new ExtendedQuery(client);
  }

  /** Ends only by throwing: an IOException when the client goes, or a protocol violation. */
  public void run() throws IOException {
    try {
      ready();
      while (true) {
        receive(client.in().take());
      }
    } finally {
      extended.closePortals();
    }
  }

  private void receive(Message message) throws IOException {
    switch (message.type()) {
      case Message.QUERY -> {
        if (!awaitingSync) {
          attempt(this::query, message);
          ready();
        }
      }
      case Message.PARSE -> step(extended::parse, message);
      case Message.BIND -> step(extended::bind, message);
      case Message.DESCRIBE -> step(extended::describe, message);
      case Message.EXECUTE -> step(extended::execute, message);
      case Message.CLOSE -> step(extended::close, message);
      case Message.FLUSH -> out.flush();
      case Message.SYNC -> ready();
      case Message.COPY_DATA, Message.COPY_DONE, Message.COPY_FAIL -> {
        // The rest of a COPY that has failed.
      }
      default -> throw Message.violation("there is no message of type " + (int) message.type());
    }
  }

  private void query(Message message) throws IOException {
    String text = message.string();
    long bytes = MemoryEstimator.of(message, text.chars().filter(letter -> letter == ';').count());
    client.memory().reserve(bytes);
    try {
      execute(client.session().parse(text));
    } finally {
      client.memory().release(bytes);
    }
  }

  private void execute(List<Statement> statements) throws IOException {
    for (Statement statement : statements) {
      try (Portal portal =
          new Portal(client, new Prepared(statement, List.of()), List.of(), Formats.TEXT)) {
        Optional<List<Field>> fields = portal.fields();
        if (fields.isPresent()) {
          out.fields(fields.get(), Formats.TEXT);
        }
        portal.execute(Portal.ALL_ROWS);
      }
    }
  }

  private void step(Answer answer, Message message) throws IOException {
    awaitingSync = awaitingSync || !attempt(answer, message);
  }

  /**
   * Handles a message. Returns false if that failed, in which case the client has been sent the
   * error.
   */
  private boolean attempt(Answer answer, Message message) throws IOException {
    try {
      answer.give(message);
      return true;
    } catch (StowageException e) {
      out.error(e);
    } catch (StackOverflowError e) {
      out.error(
          new StowageException(
              SqlState.STATEMENT_TOO_COMPLEX,
              "the statement nests too deeply; split it into several",
              e));
    } catch (RuntimeException e) {
      LOGGER.log(System.Logger.Level.ERROR, "a statement failed unexpectedly", e);
      out.error(
          new StowageException(
              SqlState.INTERNAL_ERROR,
              "internal error; please report it, with the details from the coordinator's log: " + e,
              e));
    }
    return false;
  }

  private void ready() throws IOException {
    awaitingSync = false;
    if (!client.session().inTransaction()) {
      extended.closePortals();
    }
    for (var setting : client.session().reportedSettings().entrySet()) {
      if (!setting.getValue().equals(toldSettings.put(setting.getKey(), setting.getValue()))) {
        out.setting(setting.getKey(), setting.getValue());
      }
    }
    out.ready(client.session().inTransaction());
  }
}
