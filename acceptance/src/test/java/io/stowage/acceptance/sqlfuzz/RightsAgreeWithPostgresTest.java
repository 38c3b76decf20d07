package io.stowage.acceptance.sqlfuzz;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.gateway.server.PostgresProtocolServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Sends random histories of roles, grants, revokes and changes of owner to Stowage and to
 * PostgreSQL. Each statement must be allowed or refused alike, and give the same rows. {@code
 * -Dseed} and {@code -Dseeds} choose the histories.
 */
class RightsAgreeWithPostgresTest {
  private static final String PASSWORD = "secret";
  private static final String ADMIN = "admin";
  private static final String REFUSED = "refused";
  private static final int STEPS = 80;
  private static final List<String> USERS = List.of("ann", "bob", "cay");
  private static final List<String> TEAMS = List.of("red", "green", "blue");
  private static final List<String> ROLES = Stream.concat(USERS.stream(), TEAMS.stream()).toList();
  private static final List<String> SCHEMAS = List.of("north", "south");
  private static final List<String> TABLES = List.of("north.a", "north.b", "south.a", "south.b");

  /** PostgreSQL only warns that it has granted or revoked nothing. */
  private static final Set<String> REFUSING_WARNINGS = Set.of("01006", "01007");

  /** An owner can revoke her own privileges only in PostgreSQL. */
  private static final String RESTORE_OWNERS =
      """
      DO $$ DECLARE t record; BEGIN
        FOR t IN SELECT * FROM pg_tables WHERE schemaname IN ('north', 'south') LOOP
          EXECUTE format('GRANT ALL ON %I.%I TO %I', t.schemaname, t.tablename, t.tableowner);
        END LOOP;
      END $$""";

  @AutoClose private final InProcessCluster cluster = new InProcessCluster(2);
  @AutoClose private final PostgresProtocolServer gateway = cluster.listen(PASSWORD);

  /** By the first words of a statement, and by whether it was allowed. */
  private final Map<String, Integer> outcomes = new TreeMap<>();

  private record Session(Connection ours, Connection theirs) {}

  @Test
  void randomHistoriesAreAllowedAndRefusedAlike() throws Exception {
    long first = Long.getLong("seed", 1);
    try (var postgres = new PostgresServer(PostgresServer.requirePrograms());
        Connection ours = connect(gateway.port(), "stowage", ADMIN);
        Connection theirs = postgres.connect("preferQueryMode=simple")) {
      for (long seed = first; seed < first + Long.getLong("seeds", 12); seed++) {
        new History(seed, new Session(ours, theirs)).run(postgres.url().getPort());
      }
    }
    System.out.println(outcomes);
    for (String kind : List.of("SELECT", "INSERT", "CREATE", "SET", "GRANT", "REVOKE", "ALTER")) {
      assertThat(outcomes).containsKeys(kind + " true", kind + " false");
    }
  }

  /** Stowage is stricter here, since PostgreSQL checks rights only when a cursor is opened. */
  @Test
  void aRevokedMembershipEndsCursorsAndPortals() throws Exception {
    try (Connection admin = connect(gateway.port(), "stowage", ADMIN)) {
      outcome(admin, "CREATE ROLE team; CREATE USER dee PASSWORD 'secret' IN ROLE team");
      outcome(
          admin, "CREATE TABLE t AS SELECT generate_series(1, 10) AS k; GRANT SELECT ON t TO team");
      String url = "jdbc:postgresql://127.0.0.1:%d/stowage".formatted(gateway.port());
      try (Connection cursor = connect(gateway.port(), "stowage", "dee");
          Connection portal = DriverManager.getConnection(url, "dee", PASSWORD);
          Statement paged = portal.createStatement()) {
        outcome(cursor, "DECLARE c CURSOR WITH HOLD FOR SELECT k FROM t ORDER BY k");
        assertThat(outcome(cursor, "FETCH 2 FROM c")).isEqualTo("[1, 2]");
        portal.setAutoCommit(false);
        paged.setFetchSize(1);
        ResultSet rows = paged.executeQuery("TABLE t");
        assertThat(rows.next()).isTrue();

        outcome(admin, "REVOKE team FROM dee");

        assertThat(outcome(cursor, "FETCH 2 FROM c")).isEqualTo(REFUSED);
        assertThatThrownBy(rows::next).hasMessageContaining("lost a role");
      }
      outcome(admin, "ALTER USER dee NOLOGIN");
      assertThatThrownBy(() -> connect(gateway.port(), "stowage", "dee"))
          .hasMessageContaining("authentication failed");
    }
  }

  private static Connection connect(int port, String database, String user) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/%s?preferQueryMode=simple".formatted(port, database),
        user,
        PASSWORD);
  }

  @CanIgnoreReturnValue
  private static String outcome(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      List<String> values = new ArrayList<>();
      if (statement.execute(sql)) {
        try (ResultSet rows = statement.getResultSet()) {
          while (rows.next()) {
            values.add(rows.getString(1));
          }
        }
      }
      SQLWarning warning = statement.getWarnings();
      return warning != null && REFUSING_WARNINGS.contains(warning.getSQLState())
          ? REFUSED
          : values.toString();
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("%s: %s", sql, e).matches("42(501|P01|P07)|0LP01");
      return REFUSED;
    }
  }

  private final class History {
    private final Random random;
    private final Map<String, Session> sessions = new LinkedHashMap<>();
    private final List<String> sent = new ArrayList<>();

    History(long seed, Session admin) {
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      sessions.put(ADMIN, admin);
      sent.add("-Dseed=%d -Dseeds=1".formatted(seed));
    }

    void run(int postgresPort) throws SQLException {
      for (String role : ROLES) {
        send(
            ADMIN,
            "CREATE ROLE %s %s %s"
                .formatted(
                    role,
                    USERS.contains(role) ? "LOGIN PASSWORD '" + PASSWORD + "'" : "NOLOGIN",
                    pick("INHERIT", "INHERIT", "", "NOINHERIT")));
      }
      for (String user : USERS) {
        sessions.put(
            user,
            new Session(
                connect(gateway.port(), "stowage", user), connect(postgresPort, "postgres", user)));
      }
      for (String schema : SCHEMAS) {
        send(ADMIN, "CREATE SCHEMA " + schema);
        send(
            ADMIN, "GRANT USAGE ON SCHEMA %s TO %s".formatted(schema, pick("PUBLIC", pick(TEAMS))));
        send(ADMIN, "GRANT ALL ON SCHEMA %s TO %s, %s".formatted(schema, pick(TEAMS), pick(USERS)));
      }
      for (String user : USERS) {
        send(ADMIN, "GRANT %s TO %s".formatted(pick(TEAMS), user));
      }
      for (int step = 0; step < STEPS; step++) {
        step();
      }
      compareListings();
      end();
    }

    private void step() {
      String user = pick(USERS);
      String anybody = random.nextBoolean() ? ADMIN : user;
      String table = pick(TABLES);
      switch (random.nextInt(20)) {
        case 0, 1 ->
            send(
                anybody,
                "GRANT %s TO %s%s"
                    .formatted(pick(ROLES), pick(ROLES), pick("", " WITH ADMIN OPTION")));
        case 2 -> {
          send(
              anybody,
              "REVOKE %s%s FROM %s"
                  .formatted(pick("", "", "ADMIN OPTION FOR "), pick(TEAMS), pick(ROLES)));
          // PostgreSQL lets a session keep a role that has been revoked.
          USERS.forEach(each -> send(each, "RESET ROLE"));
        }
        case 3 ->
            send(anybody, "ALTER ROLE %s %s".formatted(pick(TEAMS), pick("INHERIT", "NOINHERIT")));
        case 4, 5 -> {
          send(user, "SET ROLE " + pick(pick(ROLES), pick(TEAMS), "NONE"));
          send(user, "SELECT current_user || ' ' || session_user");
        }
        case 6, 7 -> send(anybody, change("ON " + table));
        case 8 -> send(ADMIN, change("ON ALL TABLES IN SCHEMA " + pick(SCHEMAS)));
        case 9 ->
            send(anybody, change(pick("USAGE", "CREATE", "ALL"), "ON SCHEMA " + pick(SCHEMAS)));
        case 10 ->
            send(
                anybody,
                "ALTER DEFAULT PRIVILEGES %s %s %s"
                    .formatted(
                        anybody.equals(ADMIN) || random.nextBoolean()
                            ? "FOR ROLE " + pick(ROLES)
                            : "",
                        pick("", "IN SCHEMA " + pick(SCHEMAS)),
                        change("ON TABLES")));
        case 11, 12 ->
            send(user, "CREATE TABLE %s %s".formatted(table, pick("(k int)", "AS SELECT 1 AS k")));
        case 13 -> send(anybody, "ALTER TABLE %s OWNER TO %s".formatted(table, pick(ROLES)));
        case 14 -> send(user, pick("DROP TABLE ", "TRUNCATE ", "DELETE FROM ") + table);
        case 15, 16 ->
            send(
                user,
                pick("INSERT INTO %s VALUES (1)", "UPDATE %s SET k = k + 1").replace("%s", table));
        default -> send(user, "SELECT sum(k) FROM " + table);
      }
    }

    private String change(String object) {
      return change(pick("SELECT", "SELECT", "INSERT", "UPDATE, DELETE", "ALL"), object);
    }

    private String change(String privileges, String object) {
      String grantee = pick(pick(TEAMS), pick(TEAMS), pick(USERS), "PUBLIC");
      return random.nextInt(3) > 0
          ? "GRANT %s %s TO %s".formatted(privileges, object, grantee)
          : "REVOKE %s %s FROM %s".formatted(privileges, object, grantee);
    }

    private void compareListings() {
      String roles =
          "(SELECT rolname FROM pg_roles WHERE rolname IN ('%s'))"
              .formatted(String.join("', '", ROLES));
      send(
          ADMIN,
          "SELECT concat(a.rolname, b.rolname, pg_has_role(a.rolname, b.rolname, 'USAGE'), pg_has_role(a.rolname, b.rolname, 'MEMBER')) FROM %s a, %1$s b ORDER BY 1"
              .formatted(roles));
      send(
          ADMIN,
          "SELECT concat(pg_get_userbyid(roleid), pg_get_userbyid(member), admin_option) FROM pg_auth_members WHERE pg_get_userbyid(member) IN %s ORDER BY 1"
              .formatted(roles));
      send(
          ADMIN,
          "SELECT concat(rolname, schemaname, tablename, tableowner, has_table_privilege(rolname, schemaname || '.' || tablename, 'SELECT')) FROM %s r, pg_tables WHERE schemaname IN ('north', 'south') ORDER BY 1"
              .formatted(roles));
    }

    private void end() throws SQLException {
      for (String user : USERS) {
        sessionOf(user).ours().close();
        sessionOf(user).theirs().close();
      }
      SCHEMAS.forEach(schema -> send(ADMIN, "DROP SCHEMA %s CASCADE".formatted(schema)));
      ROLES.forEach(role -> outcome(sessionOf(ADMIN).theirs(), "DROP OWNED BY " + role));
      ROLES.forEach(role -> send(ADMIN, "DROP ROLE " + role));
    }

    private void send(String user, String sql) {
      Session session = sessionOf(user);
      String expected = outcome(session.theirs(), sql);
      sent.add("%s: %s -- %s".formatted(user, sql, expected));
      assertThat(outcome(session.ours(), sql))
          .as(() -> String.join("\n", sent).replace("%", "%%"))
          .isEqualTo(expected);
      if (sql.startsWith("REVOKE") || sql.startsWith("CREATE TABLE")) {
        assertThat(outcome(sessionOf(ADMIN).theirs(), RESTORE_OWNERS)).isNotEqualTo(REFUSED);
      }
      outcomes.merge(
          sql.substring(0, sql.indexOf(' ') + 1) + !expected.equals(REFUSED), 1, Integer::sum);
    }

    private Session sessionOf(String user) {
      return requireNonNull(sessions.get(user));
    }

    private String pick(String... choices) {
      return pick(List.of(choices));
    }

    private String pick(List<String> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
