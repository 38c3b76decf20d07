package io.stowage.acceptance.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tests {@code stowage sql} in a pipe and in a terminal, and the other commands' progress bars and
 * completion.
 */
final class SqlShellTest {
  private static final String ENDLESS =
      "SELECT max(md5(i::text)) FROM generate_series(1, 100000000000) g(i)";

  @AutoClose
  private static final MultiProcessTestCluster CLUSTER =
      new MultiProcessTestCluster("--catalogs", "1", "--workers", "2");

  @Test
  void csvAndJsonHoldExactlyTheRows() {
    String sql =
        """
        SET planner = aware;
        SELECT * FROM (VALUES (9007199254740993, 1.50, 'NaN'::float8, true, 'a,"b"'), (NULL, -2, 1e30, false, '')) v(n, d, f, b, "t,")""";

    assertThat(CLUSTER.stowage("sql", "--csv", "-c", sql).succeeded())
        .isEqualTo(
            """
            n,d,f,b,"t,"
            9007199254740993,1.50,NaN,t,"a,""b""\"
            ,-2,1e+30,f,""
            """);
    assertThat(
            CLUSTER
                .stowage("sql", "--format", "json", "-c", sql, "-c", "SELECT 1 WHERE false")
                .succeeded())
        .isEqualTo(
            """
            [{"n":9007199254740993,"d":1.50,"f":"NaN","b":true,"t,":"a,\\"b\\""},
             {"n":null,"d":-2,"f":1e+30,"b":false,"t,":""}]
            []
            """);
  }

  @Test
  void aTerminalHasCompletionAProgressBarCtrlCAndAHistoryWithoutPasswords(@TempDir Path home)
      throws IOException, SQLException {
    assumeTrue(
        ExternalProcessRun.run("script", "--version").exit() == 0
            || Boolean.parseBoolean(System.getenv("CI")),
        "install util-linux's script to run this test");
    CLUSTER.execute("CREATE TABLE shipments AS SELECT 4711 AS weight_in_kilos");
    Path screen = home.resolve("screen");
    // script gives its command a terminal. A build that runs in the background ignores SIGINT, and
    // so would the shell.
    ProcessBuilder builder =
        ExternalProcessRun.builder(
                "script",
                "-qfec",
                "stty rows 50 cols 200; exec env --default-signal=INT '%s' sql --dir '%s'"
                    .formatted(ExternalProcessRun.STOWAGE, CLUSTER.folder()),
                "/dev/null")
            .redirectErrorStream(true)
            .redirectOutput(screen.toFile());
    builder
        .environment()
        .putAll(Map.of("HOME", home.toString(), "TERM", "xterm", "SHELL", "/bin/sh"));
    Process shell = builder.start();
    try (Writer keys = shell.outputWriter(UTF_8)) {
      type(keys, "", screen, "stowage>");
      type(keys, "SELECT 1 FROM shipm\t\nWHERE weight_i\t= 4711;\n", screen, "(1 row)", "stowage>");
      type(keys, "\\d shipments\n", screen, "weight_in_kilos | int4", "stowage>");
      type(keys, "CREATE USER ana PASSWORD 'hidden';\n", screen, "Done", "stowage>");
      type(keys, ENDLESS + ";\n", screen, "rows scanned");
      type(keys, "\003", screen, "cancelled at its client's request", "stowage>");
      type(keys, "\\q\n", screen);
      assertThat(shell.onExit().orTimeout(2, TimeUnit.MINUTES).join().exitValue()).isZero();
    } finally {
      shell.destroy();
    }

    assertThat(home.resolve(".stowage_history"))
        .content()
        .contains("FROM shipments \\nWHERE weight_in_kilos = 4711;")
        .doesNotContain("hidden");
    assertThat(Files.getPosixFilePermissions(home.resolve(".stowage_history")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aNightDrawsItsProgressOnStandardError(@TempDir Path folder) throws IOException {
    Path night =
        Files.writeString(
            folder.resolve("night.sql"),
            "CREATE TABLE a AS SELECT 1 AS x; CREATE TABLE b AS SELECT x FROM a;");

    ExternalProcessRun run = CLUSTER.stowage("run", "--progress", night);

    assertThat(run.succeeded()).contains("2 done").doesNotContain("%");
    assertThat(run.err())
        .contains("[##########          ]  50% 1 of 2 jobs have ended")
        .endsWith("\r");
  }

  @Test
  void bashCompletesOptions() {
    String completing =
        "source <(\"$0\" completion); COMP_WORDS=(stowage up --worker-m) COMP_CWORD=2 COMP_LINE='stowage up --worker-m'; _complete_stowage; echo \"${COMPREPLY[@]}\"";

    assertThat(
            ExternalProcessRun.run("bash", "-c", completing, ExternalProcessRun.STOWAGE)
                .succeeded())
        .isEqualTo("--worker-memory\n");
  }

  /** Types, and waits until these texts have appeared in this order. */
  private static void type(Writer keys, String text, Path screen, String... expected)
      throws IOException {
    int seen = new String(Files.readAllBytes(screen), UTF_8).length();
    keys.write(text);
    keys.flush();
    Pattern wanted =
        Pattern.compile(
            Stream.of(expected).map(Pattern::quote).collect(Collectors.joining(".*")),
            Pattern.DOTALL);
    Instant deadline = Instant.now().plusSeconds(120);
    String fresh;
    do {
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      fresh = new String(Files.readAllBytes(screen), UTF_8).substring(text.isEmpty() ? 0 : seen);
    } while (!wanted.matcher(fresh).find() && Instant.now().isBefore(deadline));
    assertThat(fresh).containsPattern(wanted);
  }
}
