package io.stowage.coordinator.session;

import io.stowage.coordinator.order.Backend;
import io.stowage.coordinator.order.Order;
import io.stowage.coordinator.reply.CopySink;
import io.stowage.coordinator.reply.Reply;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.coordinator.reply.Tag;
import io.stowage.model.access.Principal;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.sql.bind.Description;
import io.stowage.sql.bind.Parameter;
import io.stowage.sql.statement.Statement;
import io.stowage.sql.statement.StatementParser;
import io.stowage.sql.text.Passwords;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The server side of one client connection. Its calls block, and must come from one thread at a
 * time, which must not be interrupted. {@link #cancel} and {@link #close} may be called from any
 * other thread.
 */
public final class Session implements AutoCloseable {
  private final Principal user;
  private final Backend backend;
  private final SessionSettings settings = new SessionSettings();
  private final Transaction transaction = new Transaction();
  private final Underway underway = new Underway();

  /**
   * How long the latest text took to parse. The first statement that runs after it counts this as
   * planning time.
   */
  private Duration parsing = Duration.ZERO;

  public Session(Principal user, Backend backend) {
    this.user = user;
    this.backend = backend;
  }

  public String user() {
    return user.name();
  }

  /** As SET does, for the settings that a client sends when it connects. */
  public void set(String name, String value) {
    settings.set(name, value);
  }

  /** The settings that a client expects to be told of, at the start and whenever they change. */
  public Map<String, String> reportedSettings() {
    return settings.reported();
  }

  /** Whether a BEGIN has not been ended. An error does not spoil the block. */
  public boolean inTransaction() {
    return transaction.isOpen();
  }

  /**
   * Parses a text into one or more statements. A text that does not parse is recorded as a failed
   * job.
   */
  public List<Statement> parse(String text) {
    try {
      long start = System.nanoTime();
      List<Statement> statements = StatementParser.skim(text);
      if (!(isOneWrite(statements) && backend.isCrowded() && !Passwords.mayBeIn(text))) {
        statements.forEach(StatementParser::check);
      }
      parsing = Duration.ofNanos(System.nanoTime() - start);
      return statements;
    } catch (StowageException e) {
      backend.recordFailure(settings.take(user, true), Passwords.cutFrom(text), e);
      throw e;
    }
  }

  /**
   * Whether a text is one write, after any SETs. Under overload such a text is not fully parsed
   * before admission, since parsing is most of the cost of a refusal. If its query turns out to be
   * invalid, only settings have been changed by the time its job fails.
   */
  private static boolean isOneWrite(List<Statement> statements) {
    return statements.getLast().writes().isPresent()
        && statements.subList(0, statements.size() - 1).stream()
            .allMatch(Statement.SetSetting.class::isInstance);
  }

  /**
   * The types of a statement's parameters, and the fields of its {@link Reply.Rows}. This binds a
   * SELECT, as executing it does again: where both are wanted at once, take the fields from the
   * reply.
   */
  public Description describe(Statement statement, List<Optional<DataType>> declared) {
    if (statement instanceof Statement.ShowSetting show) {
      return new Description(List.of(), Optional.of(SessionSettings.fields(show)));
    }
    try {
      return backend.describe(user, statement, declared);
    } catch (StowageException e) {
      if (Order.isJob(statement) && e.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
        backend.recordFailure(settings.take(user, true), statement.text(), e);
      }
      throw e;
    }
  }

  /** Runs a statement. After a reply with rows, {@link Tag#of} gives the tag. */
  public Reply execute(Statement statement, List<Parameter> parameters) {
    switch (statement) {
      case Statement.SetSetting set -> settings.set(set.name(), set.value());
      case Statement.ResetSetting reset -> settings.reset(reset.name());
      case Statement.Begin _ -> transaction.begin();
      case Statement.Commit _ -> transaction.commit();
      case Statement.Rollback _ -> transaction.rollBack();
      case Statement.Empty _ -> {}
      case Statement.ShowSetting show -> {
        return new Reply.Rows(settings.show(show));
      }
      case Statement.Planned _,
          Statement.Explain _,
          Statement.CreateTable _,
          Statement.CreateTableFrom _,
          Statement.CopyIn _,
          Statement.DropTable _,
          Statement.Administer _,
          Statement.SplitPartition _ -> {
        Order order =
            new Order(settings.take(user, Order.isJob(statement)), statement, parameters, parsing);
        parsing = Duration.ZERO;
        return place(order);
      }
    }
    return new Reply.Done(Tag.of(statement, 0));
  }

  /** Cancels the statement that is running, if one is. It may succeed all the same. */
  public void cancel() {
    underway.cancel();
  }

  /**
   * Says that the client has gone. A running job is cancelled unless it has a key, and open results
   * and sinks are closed, which may block.
   */
  @Override
  public void close() {
    underway.close();
  }

  private Reply place(Order order) {
    Underway.Entry entry = underway.start(order.terms().key().isPresent());
    settings.timeout().ifPresent(entry::limitTo);
    try {
      return switch (transaction.run(
          order.statement(), () -> backend.execute(order, entry.cancellation()))) {
        case Reply.Done done -> {
          entry.end();
          yield done;
        }
        case Reply.Rows(RowStream rows) -> new Reply.Rows(OpenRows.of(rows, entry));
        case Reply.CopyOut(RowStream rows) -> new Reply.CopyOut(OpenRows.of(rows, entry));
        case Reply.CopyIn(int columns, CopySink sink) ->
            new Reply.CopyIn(
                columns,
                OpenSink.of(sink, entry, () -> transaction.run(order.statement(), sink::finish)));
      };
    } catch (RuntimeException e) {
      entry.end();
      throw e;
    }
  }
}
