package io.stowage.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.acceptance.cluster.MultiProcessTestCluster;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs each client's script, from this package's resources, against one cluster. Where a client
 * only prints what it finds, that is compared with what it finds in PostgreSQL.
 */
final class ThirdPartyClientsTest {
  @AutoClose
  private static final MultiProcessTestCluster CLUSTER =
      new MultiProcessTestCluster("--catalogs", "1", "--workers", "2");

  private static final URI URL = CLUSTER.urls().getFirst();
  private static final Path SCRIPTS =
      Path.of("src/test/resources/io/stowage/acceptance/clients").toAbsolutePath();

  /** Debian's Python, for which its packages are installed. */
  private static final String PYTHON = "/usr/bin/python3";

  /** Where {@code .ci/run} installs node's pg, and where Debian's node-pg has it. */
  private static final String NODE_PATH =
      "NODE_PATH=%s:/usr/share/nodejs".formatted(Path.of("../.ci/node_modules").toAbsolutePath());

  @AutoClose private static @Nullable PostgresServer postgres;

  @BeforeAll
  static void createSample() throws Exception {
    CLUSTER.execute(Files.readString(SCRIPTS.resolve("sample.sql")));
  }

  @ParameterizedTest
  @CsvSource({
    "psycopg2_client.py, import psycopg2, python3-psycopg2",
    "psycopg3_client.py, import psycopg, python3-psycopg",
    "asyncpg_client.py, import asyncpg, python3-asyncpg",
    "sqlalchemy_client.py, 'import sqlalchemy, pandas, psycopg2', python3-sqlalchemy and python3-pandas",
    "pgcli_client.py, import pgcli, pgcli",
    "odbc_client.py, import pyodbc; assert \"PostgreSQL Unicode\" in pyodbc.drivers(), python3-pyodbc and odbc-postgresql"
  })
  void pythonClientWorks(String script, String probe, String packages) {
    ExternalProcessRun.run(PYTHON, "-c", probe).require(packages);
    ExternalProcessRun.run(PYTHON, "-B", SCRIPTS.resolve(script), URL).succeeded();
  }

  /** {@code -Dbatch.seeds=N} runs more, from {@code -Dseed}. */
  @Test
  void randomBatchesAgreeWithPostgreSql() throws Exception {
    ExternalProcessRun.run(PYTHON, "-c", "import psycopg").require("python3-psycopg");
    ExternalProcessRun.run(
            PYTHON,
            "-B",
            SCRIPTS.resolve("batch_fuzzer.py"),
            URL,
            postgres(),
            Long.getLong("seed", 0),
            Integer.getInteger("batch.seeds", 6))
        .succeeded();
  }

  @Test
  void nodePostgresWorks() {
    ExternalProcessRun.run("env", NODE_PATH, "node", "-e", "require('pg')")
        .require("node and its package pg");
    ExternalProcessRun.run("env", NODE_PATH, "node", SCRIPTS.resolve("node_client.js"), URL)
        .succeeded();
  }

  @Test
  void psqlPrintsWhatItPrintsForPostgreSql() throws Exception {
    Path script = SCRIPTS.resolve("same-as-postgresql.psql");
    ExternalProcessRun expected = psql(postgres(), "-f", script);
    ExternalProcessRun actual = psql(URL, "-f", script);
    assertThat(actual.out().lines()).containsExactlyElementsOf(expected.out().lines().toList());
    assertThat(actual.err().lines()).containsExactlyElementsOf(expected.err().lines().toList());
  }

  @Test
  void psqlShowsLayoutsUsersSchemasAndTheDatabase() {
    ExternalProcessRun psql =
        psql(
            URL,
            "-A",
            "-c",
            "\\d+ parcels",
            "-c",
            "\\dt+",
            "-c",
            "\\du",
            "-c",
            "\\dn",
            "-c",
            "\\l",
            "-c",
            "\\dp",
            "-c",
            "\\dv system.*");
    assertThat(psql.err()).isEmpty();
    assertThat(psql.succeeded())
        .contains(
            "Options: layout=UNPARTITIONED",
            "admin|Superuser",
            "public|admin",
            "stowage|admin|UTF8|C|C",
            "clerk=ar/admin",
            "system|jobs|view")
        .containsPattern(
            "public\\|parcels\\|table\\|admin\\|permanent\\|columnar\\|[1-9]\\d* (kB|bytes)");
  }

  /** Calls every method of DatabaseMetaData that lists something in the sample, or should not. */
  @Test
  void jdbcMetadataIsThatOfPostgreSql() throws Exception {
    Set<String> ownAnswers =
        Set.of(
            "getCatalogs",
            "getSchemas",
            "getTypeInfo",
            "getUDTs",
            "getTablePrivileges",
            "getColumnPrivileges",
            "getVersionColumns");
    try (Connection stowage = CLUSTER.connect();
        Connection reference = MultiProcessTestCluster.connect(postgres())) {
      for (Method method : DatabaseMetaData.class.getMethods()) {
        if (method.getReturnType().equals(ResultSet.class)
            && !method.getName().equals("getPseudoColumns")
            && !Set.of("getSuperTypes", "getSuperTables", "getAttributes")
                .contains(method.getName())) {
          List<String> rows = list(stowage, method);
          if (!ownAnswers.contains(method.getName())) {
            assertThat(rows).as(method.getName()).isEqualTo(list(reference, method));
          }
        }
      }
      assertThat(rows(stowage.getMetaData().getSchemas())).contains("public|stowage");
      assertThat(rows(stowage.getMetaData().getTablePrivileges(null, "public", "parcels")))
          .contains("stowage|public|parcels|admin|clerk|INSERT|NO");
      assertThat(stowage.getMetaData().getSQLKeywords()).contains("ilike");
      assertThat(stowage.getSchema()).isEqualTo("public");
    }
  }

  /** From its sixth run a statement is prepared on the server. */
  @Test
  void jdbcSendsArrays() throws SQLException {
    try (Connection connection = CLUSTER.connect();
        PreparedStatement select =
            connection.prepareStatement(
                "SELECT id FROM parcels WHERE id = ANY (?) AND depot <> ALL (?)")) {
      for (long id = 2; id < 9; id++) {
        select.setArray(1, connection.createArrayOf("bigint", new Long[] {1L, id, null}));
        select.setObject(2, new String[] {"d1", "a \"b\""});
        assertThat(rows(select.executeQuery())).containsExactly(Long.toString(id));
      }
    }
  }

  /** Nearly all these methods take a catalog, a schema and a table, in that order. */
  private static List<String> list(Connection connection, Method method) throws Exception {
    List<@Nullable Object> arguments = new ArrayList<>();
    for (Class<?> type : method.getParameterTypes()) {
      if (type.equals(String.class)) {
        arguments.add(
            arguments.size() % 3 == 0
                ? null
                : arguments.size() % 3 == 1
                    ? "public"
                    : method.getName().matches("getTables|getColumns") ? "%" : "parcels");
      } else {
        arguments.add(
            type.equals(int.class) ? (Object) 0 : type.equals(boolean.class) ? false : null);
      }
    }
    return rows((ResultSet) method.invoke(connection.getMetaData(), arguments.toArray()));
  }

  private static List<String> rows(ResultSet result) throws SQLException {
    return MultiProcessTestCluster.rows(result);
  }

  private static ExternalProcessRun psql(URI url, Object... arguments) {
    ExternalProcessRun.run("psql", "--version").require("psql (postgresql-client)");
    return ExternalProcessRun.run("psql", url, "-X", List.of(arguments));
  }

  /** A PostgreSQL with the same user, database and sample. */
  private static URI postgres() throws IOException, SQLException {
    boolean isNew = postgres == null;
    if (postgres == null) {
      postgres = new PostgresServer(PostgresServer.requirePrograms());
    }
    URI url =
        URI.create(
            "postgresql://admin:secret@127.0.0.1:%d/stowage".formatted(postgres.url().getPort()));
    if (isNew) {
      psql(
              postgres.url(),
              "-c",
              "CREATE USER admin SUPERUSER PASSWORD 'secret'",
              "-c",
              "CREATE DATABASE stowage")
          .succeeded();
      psql(url, "-v", "ON_ERROR_STOP=1", "-f", SCRIPTS.resolve("sample.sql")).succeeded();
    }
    return url;
  }
}
