package io.stowage.acceptance.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/**
 * Tests the job API and the console against a running cluster. Screenshots are left in
 * target/console.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class WebConsoleTest {
  private static final File CHROMIUM = new File("/usr/bin/chromium");
  private static final File CHROMEDRIVER = new File("/usr/bin/chromedriver");
  private static final String HOSTILE_NAME = "<img src=x onerror=alert(1)>'/#%";
  private static final String HOSTILE_TEXT = "</pre><script>alert(2)</script>";
  private static final String ENDLESS =
      "CREATE TABLE endless AS SELECT max(md5(i::text)) AS m FROM generate_series(1, 100000000000) g(i)";
  private static final ObjectMapper JSON = new ObjectMapper();

  @AutoClose
  private static final MultiProcessTestCluster CLUSTER =
      new MultiProcessTestCluster(
          "--catalogs",
          "1",
          "--coordinators",
          "2",
          "--workers",
          "3",
          "--layout-budget",
          "0",
          "--no-tls");

  private static final String ADMIN = CLUSTER.urls().getFirst().getUserInfo();
  private static final String ANA = "ana:pässword";
  private static final URI CONSOLE = consoleAddress();

  @BeforeAll
  static void runANight() throws SQLException {
    CLUSTER.execute(
        """
        CREATE USER ana PASSWORD 'pässword';
        CREATE TABLE shipments PARTITIONED BY HASH (id) PARTITIONS 12 SORTED BY (id) AS
          SELECT i AS id, i * 7919 % 50000 AS customer, i % 977 AS weight FROM generate_series(1, 200000) g(i);
        CREATE TABLE scans PARTITIONED BY HASH (shipment) PARTITIONS 12 AS
          SELECT i / 2 AS shipment, i % 40 AS depot FROM generate_series(1, 400000) g(i);
        CREATE TABLE routes AS SELECT id, max(depot) AS depot FROM shipments JOIN scans ON shipment = id GROUP BY id;
        ALTER TABLE scans ADD LAYOUT by_depot PARTITIONED BY HASH (depot, shipment)""");
    for (int run = 0; run < 8; run++) {
      CLUSTER.execute(
          "SET incremental = off; CREATE OR REPLACE TABLE ranks AS SELECT id, rank() OVER (PARTITION BY customer ORDER BY weight) AS r FROM shipments");
    }
    CLUSTER.execute(
        "CREATE TABLE \"%s\" AS SELECT '%s' AS t".formatted(HOSTILE_NAME, HOSTILE_TEXT));
  }

  @Test
  void rightsHoldThroughTheApi() throws SQLException {
    JsonNode endless = call(ADMIN, "POST", "/api/jobs", Map.of("sql", ENDLESS, "key", "rights"));
    String id = awaitJob("rights");

    for (String sql :
        List.of(
            "SELECT * FROM shipments",
            "DROP TABLE shipments",
            "CREATE USER eve PASSWORD 'x'",
            "CANCEL JOB " + id)) {
      assertThat(run(ANA, Map.of("sql", sql)).at("/error/code").asText())
          .as(sql)
          .isEqualTo("42501");
    }
    assertThat(
            call(ADMIN, "POST", pathOf(endless) + "/cancel?wait=30", Map.of())
                .path("state")
                .asText())
        .isEqualTo("cancelled");
    assertThat(rows(ANA, "SELECT DISTINCT user_name, current_user FROM system.jobs"))
        .isEqualTo("[[\"ana\",\"ana\"]]");
    CLUSTER.execute("GRANT SELECT ON routes TO ana");
    assertThat(rows(ANA, "SELECT name FROM system.tables")).isEqualTo("[[\"routes\"]]");
    assertThat(rows(ANA, "SELECT count(*) FROM routes")).isEqualTo("[[\"200000\"]]");
    CLUSTER.execute("REVOKE SELECT ON routes FROM ana");
  }

  @Test
  void aRevokedMembershipEndsThePagesOfAResult() throws SQLException {
    CLUSTER.execute(
        "CREATE ROLE team; CREATE USER dee PASSWORD 'x' IN ROLE team; GRANT SELECT ON shipments TO team");
    Map<String, Object> query =
        Map.of("sql", "TABLE shipments", "settings", Map.of("query_tag", "pages"));
    String pages = pathOf(run("dee:x", query)) + "/rows?page=";
    assertThat(call("dee:x", "GET", pages + 0, Map.of()).path("last").asBoolean(true)).isFalse();
    assertThat(
            rows(
                ADMIN, "SELECT user_name, object_name FROM system.audit WHERE query_tag = 'pages'"))
        .isEqualTo("[[\"dee\",\"shipments\"]]");

    CLUSTER.execute("REVOKE team FROM dee");

    for (JsonNode answer :
        List.of(
            call("dee:x", "GET", pages + 0, Map.of()),
            call("dee:x", "GET", pages + 1, Map.of()),
            run("dee:x", query))) {
      assertThat(answer.has("rows")).isFalse();
      assertThat(answer.toString()).containsAnyOf("42501", "55000");
    }
  }

  @Test
  void aJobThatIsSubmittedTwiceUnderOneKeyRunsOnce() throws SQLException {
    CLUSTER.execute("CREATE TABLE depots (id INTEGER)");
    Map<String, Object> insert =
        Map.of("sql", "INSERT INTO depots VALUES ($1)", "parameters", List.of("7"), "key", "once");

    for (JsonNode job : List.of(run(ADMIN, insert), run(ADMIN, insert))) {
      assertThat(job.path("tag").asText()).isEqualTo("INSERT 0 1");
      assertThat(job.path("id").asText()).isEqualTo(awaitJob("once"));
    }
    assertThat(CLUSTER.rows("SELECT id FROM depots")).containsExactly("7");
    assertThat(
            run(ADMIN, Map.of("sql", "SELECT $2 + 1", "parameters", List.of("1")))
                .at("/error/code")
                .asText())
        .isEqualTo("42P02");
  }

  @Test
  void anotherCoordinatorShowsARunningJobsFiguresAndItsPlan() throws SQLException {
    JsonNode job =
        call(
            ADMIN,
            "POST",
            "/api/jobs",
            Map.of(
                "sql",
                "SELECT max(md5((id + i)::text)) FROM shipments, generate_series(1, 1000000) g(i)",
                "key",
                "watched"));
    String id = awaitJob("watched");
    try (Connection other = MultiProcessTestCluster.connect(CLUSTER.urls().getLast())) {
      await(
          () ->
              value(
                  other,
                  "SELECT state = 'running' AND scanned_rows > 0 AND running_ms > 0 AND waiting_for IS NULL FROM system.jobs WHERE id = "
                      + id),
          "t");
      assertThat(value(other, "SELECT plan FROM system.plans WHERE job_id = " + id))
          .contains("shipments");
      await(
          () ->
              value(
                  other,
                  "SELECT busy_cores > 0 FROM system.worker_load ORDER BY busy_cores DESC LIMIT 1"),
          "t");
      assertThat(rows(ANA, "SELECT plan FROM system.plans WHERE job_id = " + id)).isEqualTo("[]");
    } finally {
      call(ADMIN, "POST", pathOf(job) + "/cancel?wait=30", Map.of());
    }
  }

  @Test
  void metricsCountJobsAndTheLogSaysWhyOneFailed() throws IOException {
    String id =
        run(ADMIN, Map.of("sql", "SELECT 1 / (id - id) FROM shipments")).path("id").asText();

    try (InputStream metrics = CONSOLE.resolve("/metrics").toURL().openStream()) {
      assertThat(new String(metrics.readAllBytes(), UTF_8))
          .containsPattern("stowage_jobs_total\\{state=\"failed\"} [1-9]")
          .containsPattern("stowage_job_seconds_bucket\\{phase=\"running\",le=\"\\+Inf\"} [1-9]")
          .contains("stowage_sent_bytes_total ")
          .contains(
              "stowage_workers_up 3\n", "stowage_worker_speed{worker=", "stowage_worker_health{");
    }
    assertThat(CLUSTER.folder().resolve("logs/coordinator-0.log"))
        .content()
        .contains("job %s of admin ended as failed (22012)".formatted(id))
        .doesNotContain("division by zero");
  }

  private static String value(Connection connection, String sql) {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return result.next() ? result.getString(1) : "";
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @Test
  void aNightIsShownAsItsGraphAndATableWithItsHistory(@TempDir Path folder) throws Exception {
    String file =
        Files.writeString(
                folder.resolve("n.sql"),
                """
        CREATE TABLE heavy AS SELECT id FROM shipments WHERE weight > 900;
        CREATE TABLE heaviest AS SELECT max(id) AS id FROM heavy;
        CREATE TABLE slow AS SELECT max(md5((id + i)::text)) AS m FROM heaviest, generate_series(1, 100000000000) g(i);
        CREATE TABLE after_slow AS SELECT m FROM slow, heavy;
        CREATE TABLE aside AS SELECT id FROM heaviest; INSERT INTO aside VALUES (1), (2)""")
            .toString();
    ChromeDriver browser = openBrowser();
    var night =
        CompletableFuture.supplyAsync(
            () ->
                CLUSTER.stowage(
                    "run", "--night", HOSTILE_NAME, "--deadline", "2099-01-01 06:00Z", file));
    try {
      String running = "SELECT id FROM system.jobs WHERE target = 'slow' AND running_ms > 2000";
      String slow = await(() -> rows(ADMIN, running), "[[").replaceAll("\\D", "");
      browser.get(CONSOLE.toString());
      logIn(browser, ADMIN);
      awaitText(browser, "The night");
      visit(browser, "runs", HOSTILE_NAME, "Last started");
      browser.findElement(By.cssSelector("main td a")).click();
      awaitText(browser, "4 of 6");
      awaitText(browser, "no earlier run tells the times");
      awaitText(browser, "not reached yet");
      await(
          () ->
              String.valueOf(
                  browser.executeScript(
                      "return [...document.querySelectorAll('.kept .name')].map(job => job.innerText.split(' ')[0])")),
          "[heavy, heaviest, slow, after_slow]");
      assertThat(browser.findElements(By.cssSelector(".plan path"))).hasSize(6);
      screenshot(browser, "run");

      CLUSTER.execute("CANCEL JOB " + slow);
      awaitText(browser, "and 2 failed, stale or skipped");
      assertThat(night.get().out()).contains("4 done, 1 failed, 1 skipped");
      visit(browser, "table/aside", "History", "current");
      CLUSTER.execute("DROP TABLE aside");
      awaitText(browser, "It has been dropped");
      assertThat(browser.findElements(By.cssSelector("tbody tr"))).hasSize(2);
      assertThat(browser.manage().logs().get(LogType.BROWSER).getAll()).isEmpty();
    } finally {
      browser.quit();
    }
  }

  @Test
  void aRunsPageAgreesWithItsCommandAlsoAfterAMend(@TempDir Path folder) throws Exception {
    String file =
        Files.writeString(
                folder.resolve("m.sql"),
                """
        BEGIN; CREATE TABLE mended_first AS SELECT 1 AS k; COMMIT;
        CREATE TABLE mended_second AS TABLE mended_input; CREATE TABLE mended_third AS TABLE mended_second;
        SET planner = misspelled; CREATE TABLE mended_never AS SELECT 1 AS k""")
            .toString();
    assertThat(CLUSTER.stowage("run", "--night", "mended", file).out())
        .contains("1 done, 2 failed, 1 skipped");
    String id =
        rows(ADMIN, "SELECT id FROM system.nights WHERE name = 'mended'").replaceAll("\\D", "");
    ChromeDriver browser = openBrowser();
    try {
      browser.get(CONSOLE.toString());
      logIn(browser, ADMIN);
      awaitText(browser, "The night");
      visit(
          browser,
          "run/" + id,
          "1 of 4",
          "and 3 failed, stale or skipped",
          "planner cannot be",
          "a job that must come before it");
      CLUSTER.execute("CREATE TABLE mended_input AS SELECT 1 AS k");
      assertThat(CLUSTER.stowage("run", "--night", "mended", file).out())
          .contains("3 done, 1 failed");
      awaitText(browser, "3 of 4");
    } finally {
      browser.quit();
    }
  }

  @Test
  void aPlanOutlastsARestartOfItsCoordinator() throws IOException, SQLException {
    try (Connection other = MultiProcessTestCluster.connect(CLUSTER.urls().getLast());
        Statement statement = other.createStatement()) {
      statement.execute(
          "CREATE TABLE remembered AS SELECT count(DISTINCT customer) FROM shipments");
    }
    String plan = "SELECT plan FROM system.plans WHERE job_id = " + jobThatWrote("remembered");
    List<String> before = CLUSTER.rows(plan);
    assertThat(before.getFirst()).contains("time_ms");

    CLUSTER.signal("TERM", Objects.requireNonNull(CLUSTER.nodes().get("coordinator-1")));
    await(() -> CLUSTER.stowage("status").out(), " down");
    CLUSTER.stowage("up").succeeded();

    await(() -> rows(ADMIN, plan), "time_ms");
    assertThat(CLUSTER.rows(plan)).isEqualTo(before);
  }

  @Test
  void aPageShowsWhatHasFailedAsSuch() throws IOException, SQLException {
    CLUSTER.execute("CREATE TABLE written AS SELECT 1 AS n");
    assertThat(
            run(ADMIN, Map.of("sql", "INSERT INTO written SELECT 1 / (n - n) FROM written"))
                .path("state")
                .asText())
        .isEqualTo("failed");
    ChromeDriver browser = openBrowser();
    try {
      browser.get(CONSOLE.toString());
      logIn(browser, ADMIN);
      awaitText(browser, "Log out");
      visit(browser, "table/written", "Jobs that wrote it", "CREATE TABLE written");
      assertThat(browser.findElement(By.tagName("main")).getText())
          .doesNotContain("INSERT INTO written");
      visit(browser, "job/abc", "\"abc\"");
      assertThat(browser.findElement(By.tagName("main")).getText()).doesNotContain("Loading");
    } finally {
      browser.quit();
    }
  }

  @Test
  void aTablesWritersFollowItThroughARename() throws IOException, SQLException {
    CLUSTER.execute("CREATE TABLE former AS SELECT 'its first row' AS note");
    CLUSTER.execute("ALTER TABLE former RENAME TO latter");
    CLUSTER.execute(
        "CREATE TABLE former AS SELECT 'a namesake %s' AS note".formatted("x".repeat(5000)));
    ChromeDriver browser = openBrowser();
    try {
      browser.get(CONSOLE.toString());
      logIn(browser, ADMIN);
      awaitText(browser, "Log out");
      visit(browser, "table/former", "a namesake");
      assertThat(browser.findElement(By.tagName("main")).getText())
          .doesNotContain("its first row")
          .contains("x…");
      visit(browser, "table/latter", "its first row");
      visit(browser, "job/" + jobThatWrote("former"), "the first 4,096 characters");
    } finally {
      browser.quit();
    }
  }

  @Test
  void anOpenPageShowsARollbackAndKeepsItsUsersPlace() throws IOException, SQLException {
    ChromeDriver browser = openBrowser();
    try (Connection session = MultiProcessTestCluster.connect(CLUSTER.urls().getFirst());
        Statement statement = session.createStatement()) {
      statement.execute(
          "BEGIN; CREATE TABLE undone AS "
              + "SELECT max(id) FROM routes UNION ALL ".repeat(9)
              + "SELECT 1");
      browser.get(CONSOLE.toString());
      logIn(browser, ADMIN);
      awaitText(browser, "Log out");
      visit(browser, "job/" + jobThatWrote("undone"), "Its row");
      browser.executeScript(
          "document.querySelector('main dd a').focus(); document.querySelector('.plan').scrollLeft = 70; scrollTo(0, 1e6)");
      String place =
          "return [document.activeElement.text, document.querySelector('.plan').scrollLeft, scrollY > 0].join()";
      assertThat(browser.executeScript(place)).isEqualTo("undone,70,true");

      statement.execute("ROLLBACK");
      awaitText(browser, "cancelled");
      await(() -> String.valueOf(browser.executeScript(place)), "undone,70,true");
    } finally {
      browser.quit();
    }
  }

  /** It runs last, because it kills the workers. */
  @Test
  @Order(Integer.MAX_VALUE)
  void everyPageWorksInABrowserAndShowsHostileNamesAsText() throws IOException, SQLException {
    ChromeDriver browser = openBrowser();
    try {
      browser.get(CONSOLE.toString());
      screenshot(browser, "login");
      logIn(browser, "admin:wrong");
      awaitText(browser, "password authentication failed");
      call(ADMIN, "POST", "/api/jobs", Map.of("sql", ENDLESS, "key", "button"));
      String endless = awaitJob("button");
      // Reading the log empties it of the refused login.
      assertThat(browser.manage().logs().get(LogType.BROWSER).getAll()).isNotEmpty();
      logIn(browser, ADMIN);
      awaitText(browser, "CREATE TABLE endless");
      visit(browser, "night/15 minutes", "last 15 minutes");
      assertThat(browser.findElements(By.tagName("canvas"))).hasSize(4);
      browser.executeScript("document.querySelector('button.cancel').click()");
      assertThat(browser.switchTo().alert().getText()).contains("job " + endless);
      browser.switchTo().alert().accept();
      awaitText(browser, "No job is running");
      assertThat(CLUSTER.rows("SELECT state FROM system.jobs WHERE id = " + endless))
          .containsExactly("cancelled");

      visit(browser, "jobs", HOSTILE_NAME);
      visit(browser, "job/" + jobThatWrote("<img%"), "Its row", "final stage", HOSTILE_TEXT);
      visit(
          browser,
          "job/" + jobThatWrote("ranks"),
          "exchange kept",
          "sort kept",
          "estimated 200,000",
          "skew");
      assertThat(browser.findElements(By.cssSelector(".plan path.moved"))).hasSize(1);
      visit(browser, "job/" + jobThatWrote("routes"), "exchange skipped", "shipments@");
      visit(browser, "tables", "by_depot", HOSTILE_NAME);
      browser.executeScript(
          "[...document.links].find(link => link.text === arguments[0]).click()", HOSTILE_NAME);
      awaitText(browser, HOSTILE_NAME + "\nOwned by admin");
      visit(browser, "table/scans", "400,000", "by_depot");
      visit(browser, "advice", "ALTER TABLE");
      visit(browser, "nodes", "3 of 3");
      assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
          .as("errors, and violations of the security policy")
          .isEmpty();
      assertThat(
              browser.executeScript(
                  "try { document.body.innerHTML = '<b>'; } catch (e) { return e.message; }"))
          .asString()
          .contains("TrustedHTML");

      CLUSTER
          .nodes()
          .forEach(
              (name, node) -> {
                if (name.startsWith("worker")) {
                  CLUSTER.signal("KILL", node);
                }
              });
      awaitText(browser, "0 of 3");
      for (List<String> page :
          List.of(
              List.of("night", "jobs have ended"),
              List.of("jobs/cancelled", "CREATE TABLE endless"),
              List.of("table/scans", "400,000"),
              List.of("nodes", "0 of 3"))) {
        browser.get(CONSOLE + "/#" + page.getFirst());
        awaitText(browser, page.getLast());
      }

      browser.findElement(By.id("logout")).click();
      logIn(browser, ANA);
      awaitText(browser, "0 of 3");
      browser.get(CONSOLE + "/#tables");
      awaitText(browser, "There are no tables that you may see");
    } finally {
      browser.quit();
    }
  }

  private static String jobThatWrote(String pattern) throws SQLException {
    return CLUSTER
        .rows("SELECT max(id) FROM system.jobs WHERE target LIKE '%s'".formatted(pattern))
        .getFirst();
  }

  private static ChromeDriver openBrowser() {
    assumeTrue(
        (CHROMIUM.exists() && CHROMEDRIVER.exists()) || Boolean.parseBoolean(System.getenv("CI")),
        "install Debian's chromium and chromium-driver to run this test");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(CHROMIUM)
            .addArguments(
                "--headless",
                "--no-sandbox",
                "--disable-dev-shm-usage",
                "--window-size=1400,1300",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(CHROMEDRIVER).build(), options);
  }

  private static void logIn(ChromeDriver browser, String credentials) {
    String[] parts = credentials.split(":", 2);
    browser.findElement(By.name("user")).clear();
    browser.findElement(By.name("user")).sendKeys(parts[0]);
    browser.findElement(By.name("password")).sendKeys(parts[1] + "\n");
  }

  private static void visit(ChromeDriver browser, String page, String... expected)
      throws IOException {
    browser.get(CONSOLE + "/#" + page);
    for (String text : expected) {
      awaitText(browser, text);
    }
    assertThat(browser.findElements(By.cssSelector("main img, main script"))).isEmpty();
    screenshot(browser, page.split("/", -1)[0]);
  }

  private static void screenshot(ChromeDriver browser, String name) throws IOException {
    Files.write(
        Files.createDirectories(Path.of("target", "console")).resolve(name + ".png"),
        browser.getScreenshotAs(OutputType.BYTES));
  }

  private static void awaitText(ChromeDriver browser, String text) {
    await(
        () ->
            String.valueOf(browser.executeScript("return document.body.innerText"))
                .replace("\n\n", "\n"),
        text);
  }

  /** The id of the job with that key, once the catalog has it. */
  private static String awaitJob(String key) {
    return await(
            () -> rows(ADMIN, "SELECT id FROM system.jobs WHERE job_key = '%s'".formatted(key)),
            "[[")
        .replaceAll("\\D", "");
  }

  private static String await(Supplier<String> observe, String expected) {
    Instant deadline = Instant.now().plusSeconds(60);
    String seen = observe.get();
    while (!seen.contains(expected) && Instant.now().isBefore(deadline)) {
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      seen = observe.get();
    }
    assertThat(seen).contains(expected);
    return seen;
  }

  private static String rows(String credentials, String sql) {
    return call(
            credentials, "GET", pathOf(run(credentials, Map.of("sql", sql))) + "/rows", Map.of())
        .path("rows")
        .toString();
  }

  private static JsonNode run(String credentials, Map<String, ?> request) {
    JsonNode job = call(credentials, "POST", "/api/jobs", request);
    while (job.path("state").asText().equals("running")) {
      job = call(credentials, "GET", pathOf(job) + "?wait=30", Map.of());
    }
    return job;
  }

  private static String pathOf(JsonNode job) {
    return "/api/jobs/" + job.path("handle").asText();
  }

  private static JsonNode call(
      String credentials, String method, String path, Map<String, ?> body) {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(CONSOLE.resolve(path))
              .header(
                  "Authorization",
                  "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)))
              .header("Content-Type", "application/json")
              .method(method, HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(body)))
              .build();
      return JSON.readTree(
          client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static URI consoleAddress() {
    try {
      return URI.create(
          JSON.readTree(CLUSTER.stowage("status", "--json").succeeded()).path("console").asText());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
