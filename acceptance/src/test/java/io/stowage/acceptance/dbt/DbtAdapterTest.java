package io.stowage.acceptance.dbt;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.acceptance.cluster.MultiProcessTestCluster;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Installs dbt-stowage, and has the dbt-core that {@code .ci/run} installs build a project with it.
 */
final class DbtAdapterTest {
  private static final Path PYTHON =
      Path.of(System.getenv().getOrDefault("DBT_PYTHON", "../.ci/dbt/bin/python")).toAbsolutePath();

  @Test
  void aProjectEqualsPostgreSqlsAfterASecondDay(@TempDir Path folder) throws Exception {
    ExternalProcessRun.run("env", PYTHON, "-c", "import dbt.cli.main, psycopg2")
        .require("dbt-core and psycopg2, with their python in DBT_PYTHON,");
    // A build leaves files beside its sources.
    ExternalProcessRun.run("cp", "-r", Path.of("../dbt").toAbsolutePath(), folder.resolve("source"))
        .succeeded();
    ExternalProcessRun.run(
            PYTHON,
            "-m",
            "pip",
            "install",
            "--no-index",
            "--no-deps",
            "--no-build-isolation",
            "--disable-pip-version-check",
            "--target",
            folder.resolve("packages"),
            folder.resolve("source"))
        .succeeded();
    try (var postgres = new PostgresServer(PostgresServer.requirePrograms());
        var cluster = new MultiProcessTestCluster("--catalogs", "1", "--workers", "2")) {
      ExternalProcessRun.run(
              "env",
              "PYTHONPATH=" + folder.resolve("packages"),
              PYTHON,
              "-B",
              Path.of("src/test/resources/io/stowage/acceptance/dbt/two_days.py").toAbsolutePath(),
              cluster.urls().getFirst(),
              postgres.url(),
              folder)
          .succeeded();
    }
  }
}
