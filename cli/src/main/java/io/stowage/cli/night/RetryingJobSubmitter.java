package io.stowage.cli.night;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.codec.NightCallCodec;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.client.CoordinatorWatchdog;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.client.SqlQuoting;
import io.stowage.coordinator.request.AlreadyCommittedException;
import io.stowage.coordinator.request.KeyMismatchException;
import io.stowage.coordinator.request.RowsNotKeptException;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.SqlStatement.Select;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.postgresql.PGConnection;
import org.postgresql.util.ServerErrorMessage;

/**
 * Submits jobs under their idempotency keys, and retries them, also through other coordinators,
 * until each has an outcome.
 */
public final class RetryingJobSubmitter implements AutoCloseable {

  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(20);
  private static final long LONGEST_PAUSE_MILLIS = 5000;
  private static final Duration PAUSE_BETWEEN_QUESTIONS = Duration.ofSeconds(1);

  private final CoordinatorConnector coordinators;
  private final CoordinatorWatchdog watchdog;

  /** How long the cluster may be out of reach, or full, before a job is given up. */
  private final Duration patience;

  /** Idle connections. There are never more than the number of jobs that ran at once. */
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();

  private final List<String> defaults = new ArrayList<>();
  private NightRoles roles = new NightRoles(this, List.of());

  /** Fails at once if the cluster is out of reach from the start. */
  public RetryingJobSubmitter(CoordinatorConnector coordinators, Duration patience)
      throws SQLException {
    this(coordinators, patience, LONGEST_SILENCE);
  }

  /** {@code silence} is how long a coordinator may take to show that it is alive. */
  public RetryingJobSubmitter(
      CoordinatorConnector coordinators, Duration patience, Duration silence) throws SQLException {
    watchdog = new CoordinatorWatchdog(silence);
    this.coordinators = coordinators.watchedBy(watchdog);
    this.patience = patience;
    idle.add(this.coordinators.connect());
  }

  /** The questions of a night are asked in these roles too. */
  void askAlsoAs(List<String> wanted) {
    roles = NightRoles.among(wanted, this);
  }

  ClusterNames clusterNames() {
    return roles.clusterNames();
  }

  static void actAs(Connection connection, String role) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("RESET ALL; SET role = " + SqlQuoting.literal(role));
    }
  }

  <T> T askAs(String role, Question<T> question) {
    return ask(
        connection -> {
          actAs(connection, role);
          return question.askOn(connection);
        });
  }

  IcebergIdentityLookup icebergTables() {
    return new IcebergIdentityLookup(coordinators);
  }

  /**
   * Gives every job a setting that its file can override. It throws if the cluster refuses that.
   */
  public void setDefault(String name, String value) throws SQLException {
    defaults.add("SET %s = %s".formatted(name, SqlQuoting.literal(value)));
    try (Statement statement = idle.element().createStatement()) {
      statement.execute(defaults.getLast());
    }
  }

  /** A run begins under the settings that all its jobs get. */
  NightReply call(NightCall call) {
    if (NightRoles.dependsOnRights(call)) {
      return roles.ask(call);
    }
    return ask(
        connection ->
            call(
                call instanceof NightCall.BeginRun
                    ? prepare(connection, List.of(), "", Optional.empty())
                    : connection,
                call));
  }

  static NightReply call(Connection connection, NightCall call) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet parts = statement.executeQuery("NIGHT '" + NightCallCodec.encode(call) + "'")) {
      StringBuilder reply = new StringBuilder();
      while (parts.next()) {
        reply.append(parts.getString(1));
      }
      return NightCallCodec.replyIn(reply.toString());
    }
  }

  List<ExternalInput.ListedFile> list(ExternalInput input) {
    return ask(input::list);
  }

  interface Question<T> {
    T askOn(Connection connection) throws SQLException;
  }

  private <T> T ask(Question<T> question) {
    for (Duration waited = Duration.ZERO; ; waited = waited.plus(PAUSE_BETWEEN_QUESTIONS)) {
      try {
        Connection connection = takeConnection();
        try {
          T answer = question.askOn(connection);
          idle.add(connection);
          return answer;
        } catch (SQLException e) {
          connection.close();
          throw e;
        }
      } catch (SQLException e) {
        if (!SqlErrorClassifier.isWorthRetrying(e) || waited.compareTo(patience) >= 0) {
          throw new StowageException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, SqlErrorClassifier.describe(e), e);
        }
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE_BETWEEN_QUESTIONS);
    }
  }

  private Connection takeConnection() throws SQLException {
    Connection spare = idle.poll();
    return spare == null ? coordinators.connect() : spare;
  }

  /**
   * An open transaction, on which the steps of a mend run one after another. Nothing is retried.
   */
  final class Branch implements AutoCloseable {
    private final Connection connection;
    private boolean isCommitted;

    private Branch(Connection connection) {
      this.connection = connection;
    }

    void prepare(List<SqlStatement> settings, ReceiptRequest receipt) throws SQLException {
      var _ = RetryingJobSubmitter.this.prepare(connection, settings, "", Optional.of(receipt));
    }

    NightReply call(NightCall call) throws SQLException {
      return RetryingJobSubmitter.call(connection, call);
    }

    /** A job's own transaction becomes a part of this one. */
    long run(ScriptJob job, ReceiptRequest receipt) throws SQLException, IOException {
      execute(settingOf(receipt));
      long rows = 0;
      for (SqlStatement next : job.statements()) {
        if (!(next instanceof SqlStatement.Begin
            || next instanceof SqlStatement.Commit
            || (next instanceof SqlStatement.SetSetting set
                && set.name().equals(SqlStatement.SetSetting.TRANSACTION)))) {
          rows += RetryingJobSubmitter.execute(connection, next, job.origin());
        }
      }
      return rows;
    }

    void execute(String sql) throws SQLException {
      try (Statement statement = connection.createStatement()) {
        statement.setEscapeProcessing(false);
        statement.execute(sql);
      }
    }

    /** The names of a table's types, by the names of its columns, in their order. */
    Map<String, String> typesOf(String table) throws SQLException {
      Map<String, String> types = new LinkedHashMap<>();
      try (Statement query = connection.createStatement();
          ResultSet rows = query.executeQuery("TABLE " + table + " LIMIT 0")) {
        ResultSetMetaData columns = rows.getMetaData();
        for (int column = 1; column <= columns.getColumnCount(); column++) {
          types.put(columns.getColumnLabel(column), columns.getColumnTypeName(column));
        }
      }
      return types;
    }

    void commit() throws SQLException {
      execute("COMMIT");
      isCommitted = true;
    }

    @Override
    public void close() throws SQLException {
      if (isCommitted) {
        idle.add(connection);
      } else {
        connection.close();
      }
    }
  }

  Branch openBranch() throws SQLException {
    var branch = new Branch(prepare(takeConnection(), List.of(), "", Optional.empty()));
    try {
      branch.execute("BEGIN");
      return branch;
    } catch (SQLException e) {
      branch.close();
      throw e;
    }
  }

  private static String settingOf(ReceiptRequest receipt) {
    return "SET %s = %s".formatted(ReceiptRequest.SETTING, SqlQuoting.literal(receipt.toString()));
  }

  /** Returns the number of rows that the job wrote or returned. */
  long submit(ScriptJob job, String key, ReceiptRequest receipt)
      throws SQLException, IOException, InterruptedException {
    boolean isQuery = job.statements().getFirst() instanceof Select;
    Optional<SQLException> unsettled = Optional.empty();
    long waited = 0;
    for (long pause = 100; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      boolean sent = false;
      try {
        // A query ends with its connection, and its key keeps that failure. It is safe to repeat.
        Connection connection = prepare(job, isQuery && unsettled.isPresent() ? "" : key, receipt);
        sent = true;
        long rows = send(connection, job);
        return StatementEffect.hasNoCount(job.statements().getFirst())
            ? rowsWrittenUnder(key)
            : rows;
      } catch (SQLException e) {
        if (sent && SqlErrorClassifier.leavesOutcomeUnknown(e)) {
          unsettled = Optional.of(e);
        }
        boolean isTransient =
            SqlErrorClassifier.isWorthRetrying(e) && !(sent && hasEndedInDoubt(key, e));
        if (!isTransient || waited > patience.toMillis()) {
          // Only the answer to the job itself says what became of an earlier sending.
          throw sent && !isTransient ? e : unsettled.orElse(e);
        }
      }
      waited += pause;
      Thread.sleep(ThreadLocalRandom.current().nextLong(pause / 2, pause * 3 / 2));
    }
  }

  /** The key of such a job keeps the error, so asking again tells nothing more. */
  private boolean hasEndedInDoubt(String key, SQLException error) {
    if (!SqlState.STATEMENT_COMPLETION_UNKNOWN.code().equals(error.getSQLState())) {
      return false;
    }
    return figureUnder(key, "count(*) FILTER (WHERE error_code = '40003')") > 0;
  }

  /** Whether one of the user's jobs meets a condition. It throws if the cluster does not say. */
  boolean hasJob(String condition) {
    return askAs(
        NightRoles.NONE,
        connection -> {
          try (Statement statement = connection.createStatement();
              ResultSet jobs =
                  statement.executeQuery(
                      "SELECT id FROM system.jobs WHERE user_name = session_user AND %s LIMIT 1"
                          .formatted(condition))) {
            return jobs.next();
          }
        });
  }

  List<Watermarks.Column> columnsOf(String table) {
    return ask(connection -> Watermarks.columnsOf(table, connection));
  }

  /** For a statement whose tag has no count. */
  private long rowsWrittenUnder(String key) {
    return figureUnder(key, "max(output_rows)");
  }

  /** An aggregate of the user's jobs under a key, or zero if the cluster does not answer. */
  private long figureUnder(String key, String aggregate) {
    try (Connection connection = coordinators.connect();
        Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery(
                "SELECT %s FROM system.jobs WHERE user_name = session_user AND job_key = %s"
                    .formatted(aggregate, SqlQuoting.literal(key)))) {
      return row.next() ? row.getLong(1) : 0;
    } catch (SQLException _) {
      return 0;
    }
  }

  @Override
  public void close() throws SQLException {
    watchdog.close();
    for (Connection connection : idle) {
      connection.close();
    }
  }

  /** A connection with the job's settings and its key. */
  private Connection prepare(ScriptJob job, String key, ReceiptRequest receipt)
      throws SQLException {
    return prepare(takeConnection(), job.settings(), key, Optional.of(receipt));
  }

  private Connection prepare(
      Connection connection,
      List<SqlStatement> settings,
      String key,
      Optional<ReceiptRequest> receipt)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      List<String> all = new ArrayList<>(List.of("RESET ALL", "RESET ROLE"));
      all.addAll(defaults);
      settings.forEach(setting -> all.add(setting.text()));
      receipt.ifPresent(it -> all.add(settingOf(it)));
      statement.execute(String.join(";\n", all));
      if (!key.isEmpty()) {
        statement.execute("SET job_key = " + SqlQuoting.literal(key));
      }
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private long send(Connection connection, ScriptJob job) throws SQLException, IOException {
    long rows = 0;
    try {
      for (SqlStatement next : job.statements()) {
        rows += execute(connection, next, job.origin());
      }
    } catch (SQLException e) {
      connection.close();
      if (job.key().isPresent()) {
        // Its writes are not those of that key's job, and no retry changes that.
        throw isCommitted(e) ? new SQLException(e.getMessage(), "22023", e) : e;
      }
      if (!isCommitted(e)) {
        requireDoneBefore(e);
      }
      return 0;
    }
    idle.add(connection);
    return rows;
  }

  private static long execute(Connection connection, SqlStatement next, String origin)
      throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      if (next instanceof Select query && !ScriptJob.queriesCatalogs(query)) {
        // Nobody reads its rows here, and as a result set the driver would hold them all.
        return connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + query.text() + ") TO STDOUT", OutputStream.nullOutputStream());
      }
      statement.setEscapeProcessing(false);
      statement.execute(next.text());
      for (SQLWarning notice = statement.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        System.err.println("Notice for %s: %s".formatted(origin, notice.getMessage()));
      }
      return Math.max(0, statement.getLargeUpdateCount());
    } catch (SQLException e) {
      if (SqlErrorClassifier.raisedBy(RowsNotKeptException.ROUTINE, e).isPresent()
          || (isCommitted(e) && !(next instanceof SqlStatement.Commit))) {
        return 0;
      }
      throw e;
    }
  }

  /**
   * A job's key stands for its words. The cluster also compares their spelling. If nothing else
   * differs, the job that has the key is this one, and this returns only if that is done.
   */
  private void requireDoneBefore(SQLException error) throws SQLException {
    long job =
        SqlErrorClassifier.raisedBy(KeyMismatchException.SAME_CONTEXT_ROUTINE, error)
            .map(ServerErrorMessage::getConstraint)
            .map(Long::parseLong)
            .orElseThrow(() -> error);
    String query = "SELECT state, error, error_code FROM system.jobs WHERE id = " + job;
    try (Connection connection = coordinators.connect();
        Statement statement = connection.createStatement();
        ResultSet holder = statement.executeQuery(query)) {
      if (!holder.next()) {
        throw error;
      }
      if (holder.getString(2) != null) {
        throw new SQLException(holder.getString(2), holder.getString(3), error);
      }
      if (!holder.getString(1).equals("done")) {
        throw new SQLException("an earlier sending is still running", "40003", error);
      }
    }
  }

  private static boolean isCommitted(SQLException error) {
    return SqlErrorClassifier.raisedBy(AlreadyCommittedException.ROUTINE, error).isPresent();
  }
}
