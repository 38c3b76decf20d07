package io.stowage.gateway.query;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.coordinator.session.ParameterOrigin;
import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.FrontendMessage;
import io.stowage.gateway.wire.ValueFormatCodes;
import io.stowage.model.error.StowageException;
import io.stowage.sql.bind.ParameterValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Runs a write together with the executions of it that its client has sent behind it, as a driver's
 * batch does. It looks at the next messages, and takes them only if they are one more sound
 * execution. Anything else ends the group, and is then handled as usual.
 */
final class ExecutionGatherer {
  /** A client that sends neither Sync nor Flush has not asked for an answer. */
  private static final Duration PATIENCE = Duration.ofMillis(100);

  /** What the values of one group may take, which bounds the time to plan it. */
  private static final long MOST_BYTES = 8 << 20;

  /**
   * The messages {@code [Parse] Bind [Describe] Execute} on the unnamed portal.
   *
   * @param parsedBytes what its statement takes, if it has a Parse
   */
  private record Execution(
      PreparedSqlStatement statement,
      OptionalLong parsedBytes,
      boolean isDescribed,
      List<ParameterValue> parameters,
      long bytes) {
    int messages() {
      return 2 + (parsedBytes.isPresent() ? 1 : 0) + (isDescribed ? 1 : 0);
    }
  }

  private final AuthenticatedClient client;
  private final ClientSession session;
  private final StatementOrPortalRegistry<PreparedSqlStatement> statements;
  private final StatementPortal first;
  private final List<Execution> following = new ArrayList<>();
  private long reserved;
  private boolean hasWaited;

  /** What the latest gathered Parse has made. It is registered only when it is answered. */
  private Optional<PreparedSqlStatement> unnamed = Optional.empty();

  ExecutionGatherer(
      AuthenticatedClient client,
      StatementOrPortalRegistry<PreparedSqlStatement> statements,
      StatementPortal first) {
    this.client = client;
    this.session = client.session();
    this.statements = statements;
    this.first = first;
  }

  /** Returns false, having done nothing, if no other execution follows. */
  boolean run() throws IOException {
    try {
      gather();
      if (!following.isEmpty()) {
        execute();
      }
      return !following.isEmpty();
    } finally {
      client.memory().release(reserved);
    }
  }

  private void gather() throws IOException {
    while (reserved < MOST_BYTES) {
      Optional<Execution> next = peekExecution();
      if (next.isEmpty() || !client.memory().tryReserve(next.get().bytes())) {
        return;
      }
      Execution execution = next.get();
      reserved += execution.bytes();
      following.add(execution);
      unnamed = execution.parsedBytes().isPresent() ? Optional.of(execution.statement()) : unnamed;
      for (int i = 0; i < execution.messages(); i++) {
        var _ = client.in().take();
      }
    }
  }

  private void execute() throws IOException {
    List<List<ParameterValue>> all =
        Stream.concat(Stream.of(first.handOver()), following.stream().map(Execution::parameters))
            .toList();
    var origin = new ParameterOrigin(first.prepared().describedTypes(), Optional.empty());
    for (int done = 0; done < all.size(); ) {
      for (CommandTag tag :
          session.executeSome(first.statement(), all.subList(done, all.size()), origin)) {
        session.takeNotices().forEach(client.out()::notice);
        client.out().complete(tag.toString());
        if (done < following.size()) {
          acknowledgeUpToExecute(following.get(done));
        }
        done++;
      }
    }
  }

  private void acknowledgeUpToExecute(Execution execution) throws IOException {
    if (execution.parsedBytes().isPresent()) {
      statements.makeAvailable("");
      statements.put("", execution.statement(), execution.parsedBytes().getAsLong());
      client.out().signal(BackendMessageWriter.EmptyMessage.PARSE_COMPLETE);
    }
    client.out().signal(BackendMessageWriter.EmptyMessage.BIND_COMPLETE);
    if (execution.isDescribed()) {
      client.out().signal(BackendMessageWriter.EmptyMessage.NO_DATA);
    }
  }

  private Optional<Execution> peekExecution() {
    try {
      Optional<FrontendMessage> parse = peek(0, FrontendMessage.PARSE);
      Optional<PreparedSqlStatement> parsed = parse.flatMap(this::sameTextIn);
      int at = parsed.isPresent() ? 1 : 0;
      Optional<FrontendMessage> bind =
          peek(at++, FrontendMessage.BIND).filter(it -> it.string().isEmpty());
      if (bind.isEmpty()) {
        return Optional.empty();
      }
      String name = bind.get().string();
      Optional<PreparedSqlStatement> statement =
          (name.isEmpty()
                  ? parsed.or(() -> unnamed).or(() -> statements.find(""))
                  : statements.find(name))
              .filter(this::isAlike);
      boolean isDescribed =
          peek(at, FrontendMessage.DESCRIBE)
              .filter(it -> it.letter() == ExtendedQueryProtocol.PORTAL && it.string().isEmpty())
              .isPresent();
      if (statement.isEmpty()
          || (parsed.isPresent() && !name.isEmpty())
          || peek(isDescribed ? at + 1 : at, FrontendMessage.EXECUTE)
              .filter(it -> it.string().isEmpty() && it.int32() >= 0)
              .isEmpty()) {
        return Optional.empty();
      }
      OptionalLong parsedBytes =
          parse.stream()
              .mapToLong(it -> MessageMemoryEstimator.of(it, statement.get().parameterCount()))
              .findAny();
      return parametersIn(bind.get(), statement.get())
          .map(
              values ->
                  new Execution(
                      statement.get(),
                      parsedBytes,
                      isDescribed,
                      values,
                      MessageMemoryEstimator.of(bind.get(), values.size())));
    } catch (StowageException _) {
      // The message fails when its turn comes.
      return Optional.empty();
    }
  }

  private Optional<PreparedSqlStatement> sameTextIn(FrontendMessage parse) {
    return parse.string().isEmpty() && parse.string().equals(first.statement().text())
        ? Optional.of(
            first
                .prepared()
                .declaring(
                    parse.list(() -> ExtendedQueryProtocol.declaredType(parse.int32())), session))
        : Optional.empty();
  }

  /** A driver prepares one text again for each combination of its values' types. */
  private boolean isAlike(PreparedSqlStatement other) {
    return other.equals(first.prepared())
        || (other.statement().text().equals(first.statement().text())
            && other.parameterCount() == first.prepared().parameterCount()
            && other.describedTypes().equals(first.prepared().describedTypes())
            && other.mayBeGathered(session));
  }

  private Optional<List<ParameterValue>> parametersIn(
      FrontendMessage bind, PreparedSqlStatement statement) {
    ValueFormatCodes formats = ValueFormatCodes.read(bind);
    List<Optional<ByteBuffer>> values = bind.list(bind::value);
    formats.requireFor(values.size());
    var _ = ValueFormatCodes.read(bind);
    return statement.knowsTypesOf(values, formats)
        ? Optional.of(statement.parameters(values, formats, session))
        : Optional.empty();
  }

  private Optional<FrontendMessage> peek(int others, char type) {
    return hasWaited
        ? Optional.empty()
        : peek(others).filter(message -> message.type() == type).map(FrontendMessage::fromStart);
  }

  private Optional<FrontendMessage> peek(int others) {
    Optional<FrontendMessage> message = client.in().peekMessage(others, PATIENCE);
    hasWaited = message.isEmpty();
    return message;
  }
}
