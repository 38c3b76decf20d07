package io.stowage.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SourceObject;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.ResultFormat;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.coordinator.systemtables.CatalogDatabaseListing;
import io.stowage.gateway.console.WebConsoleServer;
import io.stowage.gateway.http.WebResponse;
import io.stowage.gateway.login.ClientTlsPolicy;
import io.stowage.gateway.login.LoginAccounts;
import io.stowage.model.access.LoginAccount;
import io.stowage.model.access.ScramVerifier;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.limit.UserLimit;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.protocol.engine.CopyToLineFormatter;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.security.TlsKeyring;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.pgcatalog.DatabaseListing;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.statement.SqlStatement;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * A gateway over real sessions, with a backend whose tables behave as tests need: {@code echo}
 * returns the parameters, {@code numbers} has 10,000 rows, {@code endless} never ends, {@code
 * broken} fails after its first page, {@code slow} waits to be cancelled, {@code large} has 1.5 MB
 * in memory, {@code busy} notes the kind of its thread, and {@code shifting} has whatever type it
 * is told.
 */
final class GatewayWithFakeBackend implements StatementExecutor, AutoCloseable {
  static final String PASSWORD = "tide & swell";
  private static final TlsKeyring PLAIN = TlsKeyring.generate(false);
  private static final int PAGE_ROWS = 1000;

  final Semaphore started = new Semaphore(0);
  final Semaphore cancelled = new Semaphore(0);
  final Semaphore released = new Semaphore(0);
  final AtomicLong pagesFetched = new AtomicLong();
  volatile boolean isUserDropped;
  final List<String> published = new CopyOnWriteArrayList<>();

  /** Those of the latest write, as texts in UTC. */
  volatile List<String> parameters = List.of();

  final Map<String, ScramVerifier> created = new ConcurrentHashMap<>();
  volatile DataType shifting = DataType.BIGINT;
  volatile boolean onVirtualThread = true;
  volatile Optional<KeyHolder> holder = Optional.empty();
  volatile String shiftingName = "n";

  /** Whether a transaction fails at its first write. */
  volatile boolean refusesWorkspaces;

  private final PostgresProtocolServer gateway;

  GatewayWithFakeBackend(ConnectionLimits limits) {
    this(
        limits,
        new ClientTlsPolicy(
            () -> PLAIN, new ClientTlsPolicy.Options(List.of(), Optional.empty(), false), true));
  }

  GatewayWithFakeBackend(ConnectionLimits limits, ClientTlsPolicy tls) {
    gateway =
        PostgresProtocolServer.start(
            NodeAddress.loopback(0),
            false,
            new LoginAccounts(
                PASSWORD,
                new UUID(0, 0),
                user ->
                    Optional.ofNullable(created.get(user))
                        .map(
                            password ->
                                new LoginAccount(
                                    new UserIdentity(user, 1),
                                    password,
                                    false,
                                    UserLimit.MAX_SESSIONS.byDefault()))),
            tls,
            user -> new ClientSession(user, this),
            limits);
  }

  WebConsoleServer serveHttp(InstantSource clock) {
    return new WebConsoleServer(
        NodeAddress.loopback(0),
        gateway,
        Map.of("/health", () -> WebResponse.text(200, "up")),
        clock);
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
  public StatementDescription describe(
      JobSettings jobSettings, SqlStatement statement, List<Optional<DataType>> declared) {
    List<DataType> types =
        declared.stream()
            .map(
                type ->
                    type.orElse(
                        statement.writes().equals(Optional.of("shifting"))
                            ? shifting
                            : DataType.TEXT))
            .toList();
    List<DataType> result = statement.reads().contains("echo") ? types : List.of(shifting);
    return new StatementDescription(
        types.stream().map(PgType::of).toList(),
        statement instanceof SqlStatement.Select
            ? Optional.of(ResultColumn.of(fields(result)))
            : Optional.empty());
  }

  @Override
  public void requireTarget(JobSettings jobSettings, SqlStatement statement) {}

  @Override
  public StatementReply execute(StatementRequest request, StatementCancellation cancellation) {
    SqlStatement statement = request.statement();
    if (statement.equals(SessionWorkspaces.COMMIT)) {
      return new StatementReply.Done(CommandTag.of(statement, 0));
    }
    if (statement instanceof SqlStatement.CopyIn) {
      return new StatementReply.CopyIn(1, new Sink(statement));
    }
    if (statement.writes().isPresent()) {
      parameters =
          SqlTimeZone.UTC.apply(
              () ->
                  literals(request).stream()
                      .filter(each -> !(each.value() instanceof Value.Null))
                      .map(each -> ValueTextFormat.format(each.type(), each.value()))
                      .toList());
      published.add(
          statement.writes().get() + literals(request).stream().map(Literal::value).toList());
      return statement instanceof SqlStatement.Explain
          ? new StatementReply.Rows(new Numbers(1, false))
          : new StatementReply.Done(CommandTag.of(statement, 1));
    }
    ResultRowStream rows = read(request, cancellation);
    return statement instanceof SqlStatement.CopyOut
        ? new StatementReply.CopyOut(new Lines(rows, ResultFormat.of(statement, rows.fields())))
        : new StatementReply.Rows(rows);
  }

  @Override
  public <T> T withListing(
      JobSettings jobSettings,
      StatementCancellation cancellation,
      Function<DatabaseListing, T> work) {
    return work.apply(
        new CatalogDatabaseListing(
            new InMemoryCatalog(InstantSource.system()), jobSettings.user(), _ -> {}));
  }

  @Override
  public SessionWorkspaces workspaces() {
    return new FakeWorkspaces(refusesWorkspaces);
  }

  @Override
  public boolean isCrowded() {
    return false;
  }

  @Override
  public Optional<KeyHolder> recordFailure(
      JobSettings jobSettings, String text, StowageException failure) {
    return Optional.empty();
  }

  @Override
  public Optional<KeyHolder> holderOfKey(UserIdentity user, String key) {
    return holder;
  }

  @Override
  public void close() {
    gateway.close();
  }

  /** They hide nothing, and every key is free. */
  private record FakeWorkspaces(boolean areRefused) implements SessionWorkspaces {
    @Override
    public WorkspaceHandle open() {
      if (areRefused) {
        throw new StowageException(SqlState.INSUFFICIENT_RESOURCES, "no workspace");
      }
      return new WorkspaceHandle(1, "");
    }

    @Override
    public void close(WorkspaceHandle workspace) {}

    @Override
    public NameResolution resolve(
        UserIdentity user,
        SessionScope scope,
        List<String> searchPath,
        List<String> names,
        Optional<String> filled) {
      return NameResolution.PUBLIC;
    }

    @Override
    public Claim claim(JobSettings settings, String text, Optional<JobFailure> error) {
      return new Claim.Granted(open());
    }

    @Override
    public JobRecord awaitEnd(JobRecord job, StatementCancellation cancellation) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<SourceObject> sourcesOf(StatementRequest request) {
      return List.of();
    }

    @Override
    public Optional<Table> findTable(SessionScope scope, String name) {
      return Optional.empty();
    }

    @Override
    public boolean hasTemporaryIndex(SessionScope scope, String name) {
      return false;
    }

    @Override
    public List<JobRecord> jobsOfTransaction(long commit) {
      return List.of();
    }

    @Override
    public boolean isPublished(String table) {
      throw new UnsupportedOperationException();
    }
  }

  private ResultRowStream read(StatementRequest request, StatementCancellation cancellation) {
    return switch (request.statement().reads().stream().findFirst().orElse("")) {
      case "echo" ->
          ResultRowStream.of(
              fields(literals(request).stream().map(Literal::type).toList()),
              List.of(literals(request).stream().map(Literal::value).toList()));
      case "numbers" -> new Numbers(10, false);
      case "endless" -> new Numbers(Long.MAX_VALUE, false);
      case "broken" -> new Numbers(1, true);
      case "shifting" ->
          ResultRowStream.of(
              List.of(new Field(shiftingName, shifting)),
              List.of(List.of(ValueTextFormat.parse(shifting, "7"))));
      case "large" ->
          ResultRowStream.of(
              fields(List.of(DataType.TEXT)),
              Collections.nCopies(3, List.of(new Value.Text("x".repeat(500_000)))));
      case "busy" -> noteThread();
      case "slow" -> stall(cancellation);
      default -> throw new StowageException(SqlState.UNDEFINED_TABLE, "there is no such table");
    };
  }

  private ResultRowStream noteThread() {
    onVirtualThread = Thread.currentThread().isVirtual();
    return ResultRowStream.of(fields(List.of(DataType.BIGINT)), List.of());
  }

  private ResultRowStream stall(StatementCancellation cancellation) {
    started.release();
    try {
      cancellation.sleep(Duration.ofHours(1));
    } finally {
      cancelled.release();
    }
    throw new AssertionError("nobody cancelled");
  }

  private static List<Literal> literals(StatementRequest request) {
    return request.parameters().stream()
        .map(
            parameter ->
                switch (parameter) {
                  case ParameterValue.TypedArray array -> Literal.text(array.text());
                  case ParameterValue.Text(String text) -> Literal.text(text);
                  case ParameterValue.Described described -> Literal.text(described.text());
                  case ParameterValue.Padded(String text) -> Literal.text(text);
                  case ParameterValue.Typed(Literal literal) -> literal;
                  case ParameterValue.Untyped(Optional<String> text) ->
                      text.map(Literal::text).orElse(Literal.nullOf(DataType.TEXT));
                })
        .toList();
  }

  private static List<Field> fields(List<DataType> types) {
    return types.stream().map(type -> new Field("n", type)).toList();
  }

  private static final class Lines implements ResultRowStream {
    private final ResultRowStream rows;
    private final ResultRowFormat.Lines form;
    private Optional<EncodedResultRows> header;

    Lines(ResultRowStream rows, ResultFormat format) {
      this.rows = rows;
      this.form = (ResultRowFormat.Lines) format.form();
      this.header = format.header();
    }

    @Override
    public List<Field> fields() {
      return rows.fields();
    }

    @Override
    public Optional<EncodedResultRows> next() {
      Optional<EncodedResultRows> page =
          header.or(
              () ->
                  rows.next().map(values -> CopyToLineFormatter.of(values, fields().size(), form)));
      header = Optional.empty();
      return page;
    }

    @Override
    public void close() {
      rows.close();
    }
  }

  private final class Numbers implements ResultRowStream {
    private final long pages;
    private final boolean breaks;
    private long page;

    Numbers(long pages, boolean breaks) {
      this.pages = pages;
      this.breaks = breaks;
    }

    @Override
    public List<Field> fields() {
      return GatewayWithFakeBackend.fields(List.of(DataType.BIGINT));
    }

    @Override
    public long bufferBytes() {
      return 1 << 20;
    }

    @Override
    public Optional<EncodedResultRows> next() {
      if (page == pages) {
        if (breaks) {
          throw new StowageException(SqlState.IO_ERROR, "the worker with the rows is gone");
        }
        return Optional.empty();
      }
      pagesFetched.incrementAndGet();
      long first = PAGE_ROWS * page++;
      return ResultRowStream.of(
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

  private final class Sink implements CopyInSink {
    private final SqlStatement statement;
    private final StringBuilder input = new StringBuilder();

    Sink(SqlStatement statement) {
      this.statement = statement;
    }

    @Override
    public void write(ByteBuffer bytes) {
      if (input.append(UTF_8.decode(bytes)).indexOf("bad") == 0) {
        throw new StowageException(SqlState.BAD_COPY_FILE_FORMAT, "line 1 is bad");
      }
    }

    @Override
    public CommandTag finish() {
      published.add(input.toString());
      return CommandTag.of(statement, input.toString().lines().count());
    }

    @Override
    public void close() {
      released.release();
    }
  }

  @Override
  public long lastRevocationOf(UserIdentity user, OptionalLong query) {
    if (isUserDropped) {
      throw new StowageException(SqlState.INVALID_AUTHORIZATION, "the user has been dropped");
    }
    return 0;
  }
}
