package io.stowage.gateway.query;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.session.MessageResponder;
import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.FrontendMessage;
import io.stowage.gateway.wire.PlanningCharge;
import io.stowage.gateway.wire.ValueFormatCodes;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.statement.SqlStatement;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Handles an authenticated client's messages, one after another, until it disconnects. */
public final class ClientMessageLoop {
  /** How long an error waits for the rest of its batch, if the client sends nothing. */
  private static final Duration ERROR_PATIENCE = Duration.ofSeconds(1);

  private final AuthenticatedClient client;
  private final BackendMessageWriter out;
  private final ExtendedQueryProtocol extended;
  private final Map<String, String> reportedSettings = new HashMap<>();

  /** After an error in an extended query, the client's messages are ignored until its next Sync. */
  private boolean awaitingSync;

  /** That error is held back until the client asks for output, since a job key may yet follow. */
  private @Nullable StowageException unsent;

  private BatchPreview ignored;

  /** What is reserved for the session's settings and savepoints. */
  private long stateBytes;

  private interface MessageHandler {
    void handle(FrontendMessage message) throws IOException;
  }

  public ClientMessageLoop(AuthenticatedClient client) {
    this.client = client;
    this.out = client.out();
    this.extended = new ExtendedQueryProtocol(client);
    this.ignored = extended.newPreview();
  }

  /** Ends only by throwing: an IOException when the client goes, or a protocol violation. */
  public void run() throws IOException {
    client.session().chargeStateTo(this::reserveForState);
    try {
      ready();
      while (true) {
        if (unsent != null && client.in().peek(0, ERROR_PATIENCE).isEmpty()) {
          sendError();
        }
        requireMessageInTime();
        receive(client.in().take());
      }
    } finally {
      extended.closePortals();
    }
  }

  private void requireMessageInTime() {
    Optional<Duration> limit = client.session().idleLimit();
    if (limit.isPresent() && client.in().peek(0, limit.get()).isEmpty()) {
      throw client
          .session()
          .settle(
              new StowageException(
                  SqlState.IDLE_IN_TRANSACTION_TIMEOUT,
                  "the transaction was rolled back and the connection closed, by idle_in_transaction_session_timeout"));
    }
  }

  private void receive(FrontendMessage message) throws IOException {
    switch (message.type()) {
      case FrontendMessage.QUERY -> {
        if (!awaitingSync) {
          attempt(this::query, message);
          ready();
        }
      }
      case FrontendMessage.PARSE -> step(extended::parse, message);
      case FrontendMessage.BIND -> step(extended::bind, message);
      case FrontendMessage.DESCRIBE -> step(extended::describe, message);
      case FrontendMessage.EXECUTE -> step(extended::execute, message);
      case FrontendMessage.CLOSE -> step(extended::close, message);
      case FrontendMessage.FLUSH -> {
        sendError();
        client.session().noteIdle();
        out.flush();
      }
      case FrontendMessage.SYNC -> {
        sendError();
        attempt(_ -> client.session().endMessage(), message);
        ready();
      }
      case FrontendMessage.COPY_DATA, FrontendMessage.COPY_DONE, FrontendMessage.COPY_FAIL -> {
        // The rest of a COPY that has failed.
        sendError();
      }
      default ->
          throw FrontendMessage.violation("there is no message of type " + (int) message.type());
    }
  }

  private void query(FrontendMessage message) throws IOException {
    String text = message.string();
    long bytes =
        MessageMemoryEstimator.of(message, text.chars().filter(letter -> letter == ';').count());
    client.memory().reserveOrWait(bytes);
    try {
      execute(client.session().parse(text));
    } finally {
      client.memory().release(bytes);
    }
  }

  private void execute(List<SqlStatement> statements) throws IOException {
    client
        .session()
        .runMessage(
            statements,
            new MessageResponder<IOException>() {
              @Override
              public void runAndReply(SqlStatement statement) throws IOException {
                execute(statement);
              }

              @Override
              public void acknowledge(CommandTag tag) throws IOException {
                out.complete(tag.toString());
              }
            });
  }

  private void execute(SqlStatement statement) throws IOException {
    client.session().requireAccepted(statement);
    try (StatementPortal portal = extended.portalFor(statement)) {
      Optional<List<ResultColumn>> fields = portal.fields();
      if (fields.isPresent()) {
        out.fields(fields.get(), ValueFormatCodes.TEXT);
      }
      portal.execute(StatementPortal.ALL_ROWS);
    }
  }

  private void step(MessageHandler handler, FrontendMessage message) throws IOException {
    if (!awaitingSync) {
      client.session().beginMessage();
      awaitingSync = !attempt(handler, message);
      ignored = extended.newPreview();
    } else if (unsent != null) {
      StowageException error = unsent;
      unsent =
          ignored.follow(message).map(next -> client.session().skip(next, error)).orElse(error);
    }
  }

  /**
   * Handles a message. Returns false if that failed, in which case {@link #sendError} must follow.
   */
  private boolean attempt(MessageHandler handler, FrontendMessage message) throws IOException {
    Optional<StowageException> error =
        PlanningCharge.during(
            client.memory(), () -> StatementErrors.of(() -> handler.handle(message)));
    if (error.isPresent()) {
      unsent = client.session().settle(error.get());
    }
    return error.isEmpty();
  }

  private void sendError() throws IOException {
    if (unsent != null) {
      out.error(unsent);
      unsent = null;
    }
  }

  private void ready() throws IOException {
    sendError();
    client.session().noteIdle();
    awaitingSync = false;
    if (!client.session().inTransaction()) {
      extended.endTransaction();
    }
    long freed = Math.max(0, stateBytes - client.session().stateBytes());
    client.memory().release(freed);
    stateBytes -= freed;
    for (var setting : client.session().reportedSettings().entrySet()) {
      if (!setting.getValue().equals(reportedSettings.put(setting.getKey(), setting.getValue()))) {
        out.setting(setting.getKey(), setting.getValue());
      }
    }
    out.ready(client.session().inTransaction(), client.session().inFailedTransaction());
  }

  private void reserveForState(long bytes) {
    if (bytes > stateBytes) {
      client.memory().reserve(bytes - stateBytes);
      stateBytes = bytes;
    }
  }
}
