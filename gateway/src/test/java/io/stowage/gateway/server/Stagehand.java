package io.stowage.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.coordinator.order.Backend;
import io.stowage.coordinator.order.Cancellation;
import io.stowage.coordinator.order.Order;
import io.stowage.coordinator.order.Terms;
import io.stowage.coordinator.reply.CopySink;
import io.stowage.coordinator.reply.Presentation;
import io.stowage.coordinator.reply.Reply;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.coordinator.reply.Tag;
import io.stowage.coordinator.session.Session;
import io.stowage.gateway.login.Accounts;
import io.stowage.gateway.login.ClientTls;
import io.stowage.model.access.Account;
import io.stowage.model.access.Principal;
import io.stowage.model.access.UserLimit;
import io.stowage.model.access.Verifier;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueText;
import io.stowage.protocol.engine.CopyLines;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TextRows;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.security.Keyring;
import io.stowage.sql.bind.Description;
import io.stowage.sql.bind.Parameter;
import io.stowage.sql.statement.Statement;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * A gateway over real sessions, with a backend whose tables behave as tests need: {@code echo}
 * returns the parameters, {@code numbers} has 10,000 rows, {@code endless} never ends, {@code
 * broken} fails after its first page, {@code slow} waits to be cancelled, and {@code shifting} has
 * whatever type it is told.
 */
final class Stagehand implements Backend, AutoCloseable {
  static final String PASSWORD = "tide & swell";
  private static final Keyring PLAIN = Keyring.generate(false);
  private static final int PAGE_ROWS = 1000;

  final Semaphore started = new Semaphore(0);
  final Semaphore cancelled = new Semaphore(0);
  final Semaphore released = new Semaphore(0);
  final AtomicLong pagesFetched = new AtomicLong();
  final List<String> published = new CopyOnWriteArrayList<>();
  final Map<String, Verifier> created = new ConcurrentHashMap<>();
  volatile DataType shifting = DataType.BIGINT;

  private final Gateway gateway;

  Stagehand(Limits limits) {
    this(
        limits,
        new ClientTls(
            () -> PLAIN, new ClientTls.Options(List.of(), Optional.empty(), false), true));
  }

  Stagehand(Limits limits, ClientTls tls) {
    gateway =
        Gateway.start(
            Address.loopback(0),
            new Accounts(
                PASSWORD,
                new UUID(0, 0),
                user ->
                    Optional.ofNullable(created.get(user))
                        .map(
                            password ->
                                new Account(
                                    new Principal(user, 1),
                                    password,
                                    false,
                                    UserLimit.MAX_SESSIONS.byDefault()))),
            tls,
            user -> new Session(user, this),
            limits);
  }

  int port() {
    return gateway.port();
  }

  Connection connect(String options) throws SQLException {
    return connect(options, "admin", PASSWORD);
  }

  Connection connect(String options, String user, String password) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port() + "/stowage?" + options, user, password);
  }

  @Override
  public Description describe(
      Principal user, Statement statement, List<Optional<DataType>> declared) {
    List<DataType> types = declared.stream().map(type -> type.orElse(DataType.TEXT)).toList();
    List<DataType> result = statement.reads().contains("echo") ? types : List.of(shifting);
    return new Description(
        types,
        statement instanceof Statement.Select ? Optional.of(fields(result)) : Optional.empty());
  }

  @Override
  public Reply execute(Order order, Cancellation cancellation) {
    Statement statement = order.statement();
    if (statement instanceof Statement.CopyIn) {
      return new Reply.CopyIn(1, new Sink(statement));
    }
    if (statement.writes().isPresent()) {
      published.add(
          statement.writes().get() + literals(order).stream().map(Literal::value).toList());
      return new Reply.Done(Tag.of(statement, 1));
    }
    RowStream rows = read(order, cancellation);
    return statement instanceof Statement.CopyOut
        ? new Reply.CopyOut(new Lines(rows, Presentation.of(statement, rows.fields())))
        : new Reply.Rows(rows);
  }

  @Override
  public boolean isCrowded() {
    return false;
  }

  @Override
  public void recordFailure(Terms terms, String text, StowageException failure) {}

  @Override
  public void close() {
    gateway.close();
  }

  private RowStream read(Order order, Cancellation cancellation) {
    return switch (order.statement().reads().stream().findFirst().orElse("")) {
      case "echo" ->
          RowStream.of(
              fields(literals(order).stream().map(Literal::type).toList()),
              List.of(literals(order).stream().map(Literal::value).toList()));
      case "numbers" -> new Numbers(10, false);
      case "endless" -> new Numbers(Long.MAX_VALUE, false);
      case "broken" -> new Numbers(1, true);
      case "shifting" ->
          RowStream.of(fields(List.of(shifting)), List.of(List.of(ValueText.parse(shifting, "7"))));
      case "slow" -> stall(cancellation);
      default -> throw new StowageException(SqlState.UNDEFINED_TABLE, "there is no such table");
    };
  }

  private RowStream stall(Cancellation cancellation) {
    started.release();
    try {
      cancellation.sleep(Duration.ofHours(1));
    } finally {
      cancelled.release();
    }
    throw new AssertionError("nobody cancelled");
  }

  private static List<Literal> literals(Order order) {
    return order.parameters().stream()
        .map(
            parameter ->
                switch (parameter) {
                  case Parameter.Typed(Literal literal) -> literal;
                  case Parameter.Untyped(Optional<String> text) ->
                      text.map(Literal::text).orElse(Literal.nullOf(DataType.TEXT));
                })
        .toList();
  }

  private static List<Field> fields(List<DataType> types) {
    return types.stream().map(type -> new Field("n", type)).toList();
  }

  private static final class Lines implements RowStream {
    private final RowStream rows;
    private final RowForm.Lines form;
    private Optional<TextRows> header;

    Lines(RowStream rows, Presentation presentation) {
      this.rows = rows;
      this.form = (RowForm.Lines) presentation.form();
      this.header = presentation.header();
    }

    @Override
    public List<Field> fields() {
      return rows.fields();
    }

    @Override
    public Optional<TextRows> next() {
      Optional<TextRows> page =
          header.or(() -> rows.next().map(values -> CopyLines.of(values, fields().size(), form)));
      header = Optional.empty();
      return page;
    }

    @Override
    public void close() {
      rows.close();
    }
  }

  private final class Numbers implements RowStream {
    private final long pages;
    private final boolean breaks;
    private long page;

    Numbers(long pages, boolean breaks) {
      this.pages = pages;
      this.breaks = breaks;
    }

    @Override
    public List<Field> fields() {
      return Stagehand.fields(List.of(DataType.BIGINT));
    }

    @Override
    public long bufferBytes() {
      return 1 << 20;
    }

    @Override
    public Optional<TextRows> next() {
      if (page == pages) {
        if (breaks) {
          throw new StowageException(SqlState.IO_ERROR, "the worker with the rows is gone");
        }
        return Optional.empty();
      }
      pagesFetched.incrementAndGet();
      long first = PAGE_ROWS * page++;
      return RowStream.of(
              fields(),
              LongStream.range(first, first + PAGE_ROWS)
                  .mapToObj(n -> List.<Value>of(new Value.Whole(n)))
                  .toList())
          .next();
    }

    @Override
    public void close() {
      released.release();
    }
  }

  private final class Sink implements CopySink {
    private final Statement statement;
    private final StringBuilder input = new StringBuilder();

    Sink(Statement statement) {
      this.statement = statement;
    }

    @Override
    public void write(ByteBuffer bytes) {
      if (input.append(UTF_8.decode(bytes)).indexOf("bad") == 0) {
        throw new StowageException(SqlState.BAD_COPY_FILE_FORMAT, "line 1 is bad");
      }
    }

    @Override
    public Tag finish() {
      published.add(input.toString());
      return Tag.of(statement, input.toString().lines().count());
    }

    @Override
    public void close() {
      released.release();
    }
  }
}
