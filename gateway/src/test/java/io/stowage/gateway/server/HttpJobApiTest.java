package io.stowage.gateway.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobOutcome;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.gateway.console.WebConsoleServer;
import io.stowage.gateway.login.ClientTlsPolicy;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.protocol.security.TlsKeyring;
import io.stowage.sql.lexer.PasswordHashing;
import io.swagger.v3.oas.models.media.Schema;
import io.swagger.v3.parser.OpenAPIV3Parser;
import io.swagger.v3.parser.core.models.ParseOptions;
import io.swagger.v3.parser.core.models.SwaggerParseResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.KeyStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HttpJobApiTest {
  private static final String ADMIN = basic("admin", GatewayWithFakeBackend.PASSWORD);
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Answer(int status, JsonNode body) {
    String at(String pointer) {
      return body.at(pointer).asText();
    }

    String job() {
      return "/api/jobs/" + at("/handle");
    }
  }

  private volatile Instant now = Instant.EPOCH;
  private volatile TlsKeyring keyring = TlsKeyring.generate(false);

  @AutoClose
  private final GatewayWithFakeBackend backend =
      new GatewayWithFakeBackend(
          new ConnectionLimits(3, 100, Duration.ofSeconds(30), 32 << 20),
          new ClientTlsPolicy(
              () -> keyring,
              new ClientTlsPolicy.Options(List.of("127.0.0.1"), Optional.empty(), false),
              true));

  @AutoClose private final WebConsoleServer server = backend.serveHttp(() -> now);
  @AutoClose private final HttpClient client = HttpClient.newHttpClient();

  @Test
  void parametersComeBackExactly() throws Exception {
    String value = "\"\\\n\u0001 é 🚢";
    Answer job =
        call(
            "POST",
            "/api/jobs?wait=30",
            ADMIN,
            JSON.createObjectNode()
                .put("sql", "SELECT $1, $2 FROM echo")
                .set("parameters", JSON.createArrayNode().add(value).addNull())
                .toString());

    assertThat(job.at("/state")).isEqualTo("ready");
    assertThat(job.at("/columns/1/name")).isEqualTo("n");
    assertThat(get(job.job() + "/rows").body().at("/rows/0"))
        .isEqualTo(JSON.createArrayNode().add(value).addNull());
    assertThat(get(job.job()).at("/tag")).isEqualTo("SELECT 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", "COMMIT", "ROLLBACK", "SET search_path = s", "RESET ALL"})
  void whatWouldEndWithItsJobIsRefused(String sql) {
    assertThat(submit(sql).body().toString()).contains("failed", "0A000");
  }

  @Test
  void aBodyThatIsNotUtf8IsRefused() throws IOException {
    assertThat(raw(submission(ADMIN, "{\"sql\": \"INSERT INTO t SELECT 'Müller'\"}")))
        .startsWith("HTTP/1.1 400")
        .contains("22021");
  }

  @ParameterizedTest
  @ValueSource(strings = {"transaction_read_only", "default_transaction_read_only"})
  void aReadOnlyJobCannotWrite(String setting) {
    String job = "{\"sql\": \"DROP TABLE t\", \"settings\": {\"%s\": \"on\"}}".formatted(setting);
    assertThat(call("POST", "/api/jobs?wait=30", ADMIN, job).at("/error/code")).isEqualTo("25006");
  }

  @Test
  void aJobsOwnReadOnlyModeOverridesADefaultThatFollowsIt() {
    String job =
        """
        {"sql": "DROP TABLE t",
         "settings": {"transaction_read_only": "on", "default_transaction_read_only": "off"}}""";
    assertThat(call("POST", "/api/jobs?wait=30", ADMIN, job).at("/error/code")).isEqualTo("25006");
  }

  @Test
  void answersCountUntilTheyHaveBeenSent() throws Exception {
    backend.shiftingName = "\u0001".repeat(2_000_000);
    String job = call("POST", "/api/jobs", ADMIN, "{\"sql\": \"SELECT n FROM shifting\"}").job();
    for (boolean isUnread = false; !isUnread; ) {
      try (Socket socket = new Socket()) {
        socket.setReceiveBufferSize(1024);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
        socket
            .getOutputStream()
            .write(
                "GET %s?wait=30 HTTP/1.1\r\nAuthorization: %s\r\n\r\n"
                    .formatted(job, ADMIN)
                    .getBytes(StandardCharsets.UTF_8));
        // The answer to the submission may count for a moment longer.
        isUnread =
            new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8)
                .endsWith("200");
        if (isUnread) {
          assertThat(get(job).status()).isEqualTo(503);
        }
      }
    }
    while (get(job).status() != 200) {
      Thread.sleep(10);
    }
  }

  @Test
  void aKeyCannotBeGivenTwice() {
    String body = "{\"sql\": \"DROP TABLE t\", \"key\": \"k\", \"settings\": {\"JOB_KEY\": \"\"}}";
    assertThat(call("POST", "/api/jobs", ADMIN, body).status()).isEqualTo(400);
  }

  @Test
  void aWriteThatHasBeenPublishedIsNotCancelled() throws InterruptedException {
    String job = submit("EXPLAIN ANALYZE INSERT INTO t VALUES (1)").job();
    call("POST", job + "/cancel", ADMIN, "");
    while (get(job).at("/state").equals("ready")) {
      Thread.sleep(10);
    }
    assertThat(get(job).at("/state")).isEqualTo("done");
  }

  @Test
  void theOpenApiDescriptionIsValidAndDescribesWhatIsServed() {
    SwaggerParseResult parsed =
        new OpenAPIV3Parser()
            .readContents(get("/api/openapi.json").body().toString(), null, new ParseOptions());
    assertThat(parsed.getMessages()).isEmpty();
    Schema<?> jobSchema =
        Objects.requireNonNull(parsed.getOpenAPI().getComponents().getSchemas().get("Job"));
    Schema<?> stateSchema = Objects.requireNonNull(jobSchema.getProperties().get("state"));

    parsed
        .getOpenAPI()
        .getPaths()
        .forEach(
            (path, item) ->
                item.readOperationsMap()
                    .forEach(
                        (method, operation) -> {
                          String job = submit("SELECT * FROM numbers").job();
                          Answer answer =
                              call(
                                  method.name(),
                                  path.replace("/api/jobs/{handle}", job) + "?wait=30",
                                  operation.getOperationId().equals("createToken")
                                      ? ADMIN
                                      : "Bearer "
                                          + call("POST", "/api/tokens", ADMIN, "").at("/token"),
                                  "{\"sql\": \"DROP TABLE t\"}");
                          assertThat(operation.getResponses())
                              .as(operation.getOperationId())
                              .containsKey(Integer.toString(answer.status()));
                          if (answer.body().has("handle")) {
                            assertThat(answer.body().fieldNames())
                                .toIterable()
                                .containsAll(jobSchema.getRequired())
                                .isSubsetOf(jobSchema.getProperties().keySet());
                            assertThat(stateSchema.getEnum().toString())
                                .contains(answer.at("/state"));
                          }
                          call("DELETE", job + "?wait=30", ADMIN, "");
                        }));
  }

  @Test
  void pagesAreFetchedOnDemandInOrderAndTheLatestCanBeRepeated() throws Exception {
    String job = submit("SELECT n FROM endless").job();
    assertThat(backend.pagesFetched).hasValue(0);
    long expected = 0;
    // All these pages together would not fit in the pool of memory.
    for (int page = 0; page < 150; page++) {
      for (JsonNode row : get(job + "/rows?page=" + page).body().get("rows")) {
        assertThat(Long.parseLong(row.get(0).asText())).isEqualTo(expected++);
      }
    }

    assertThat(get(job + "/rows?page=149").body().get("rows"))
        .last()
        .hasToString("[\"" + (expected - 1) + "\"]");
    assertThat(backend.pagesFetched).hasValue(expected / 1000);
    assertThat(get(job + "/rows?page=148").status()).isEqualTo(409);
    assertThat(get(job + "/rows?page=151").status()).isEqualTo(409);
    call("DELETE", job, ADMIN, "");
    backend.released.acquire();
    assertThat(get(job).status()).isEqualTo(404);
  }

  @Test
  void aResultThatBreaksEndsInAnErrorAndNotInALastPage() throws Exception {
    String job = submit("SELECT n FROM broken").job();

    assertThat(get(job + "/rows").at("/error/code")).isEqualTo("58030");
    assertThat(get(job).at("/state")).isEqualTo("failed");
  }

  @Test
  void jobsCountAsSessionsUntilTheyAreCancelled() throws Exception {
    try (var _ = backend.connect("")) {
      String slow = "{\"sql\": \"SELECT n FROM slow\"}";
      String first = call("POST", "/api/jobs", ADMIN, slow).job();
      String second = call("POST", "/api/jobs", ADMIN, slow).job();
      assertThat(call("POST", "/api/jobs", ADMIN, slow).at("/error/code")).isEqualTo("57P03");

      assertThat(call("POST", first + "/cancel?wait=30", ADMIN, "").at("/state"))
          .isEqualTo("cancelled");
      assertThat(get(second).at("/state")).isEqualTo("running");
      assertThat(submit("DROP TABLE t").at("/tag")).isEqualTo("DROP TABLE");
      call("DELETE", second, ADMIN, "");
    }
  }

  @Test
  void anAbandonedResultIsReleased() throws Exception {
    String job = submit("SELECT n FROM endless").job();
    now = now.plus(Duration.ofMinutes(6));

    backend.released.acquire();
    assertThat(get(job).status()).isEqualTo(404);
  }

  @Test
  void onlyItsOwnerCanReachAJob() throws Exception {
    backend.created.put("ana", PasswordHashing.verifier("a:b"));
    String job = submit("SELECT n FROM numbers").job();

    for (String operation : List.of("GET ", "GET /rows", "POST /cancel", "DELETE ")) {
      String[] words = operation.split(" ", -1);
      assertThat(call(words[0], job + words[1], basic("ana", "a:b"), "").status()).isEqualTo(404);
      for (String wrong :
          List.of("x", basic("admin", "a:b"), basic("admin", ""), basic("nobody", "a:b"))) {
        assertThat(call(words[0], job + words[1], wrong, "").status()).isEqualTo(401);
      }
    }
    assertThat(get(job).at("/state")).isEqualTo("ready");
  }

  @Test
  void aTokenCannotBeForgedOrRenewedAndEndsWithItsPasswordOrItsTime() throws Exception {
    backend.created.put("ana", PasswordHashing.verifier("one"));
    String token = "Bearer " + call("POST", "/api/tokens", basic("ana", "one"), "").at("/token");
    String adminToken = "Bearer " + call("POST", "/api/tokens", ADMIN, "").at("/token");
    assertThat(List.of(token, adminToken)).allMatch(this::isAccepted);

    assertThat(isAccepted(token.replaceFirst("\\.\\d", ".9"))).isFalse();
    assertThat(call("POST", "/api/tokens", token, "").status()).isEqualTo(401);
    backend.created.put("ana", PasswordHashing.verifier("two"));
    assertThat(isAccepted(token)).isFalse();
    now = now.plus(Duration.ofHours(12));
    assertThat(isAccepted(adminToken)).isFalse();
  }

  @Test
  void whereSqlNeedsTlsOnlyTheHealthCheckDoesWithoutIt() throws Exception {
    keyring = TlsKeyring.generate(true);
    KeyStore roots = KeyStore.getInstance("PKCS12");
    roots.load(null, null);
    roots.setCertificateEntry("cluster", keyring.current().root().certificate());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(roots);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);

    assertThat(submit("DROP TABLE t").status()).isEqualTo(403);
    assertThat(raw("GET / HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 403");
    assertThat(raw("GET /health HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
    try (HttpClient encrypted = HttpClient.newBuilder().sslContext(context).build()) {
      HttpRequest request =
          request("https", "POST", "/api/jobs?wait=30", ADMIN, "{\"sql\": \"DROP TABLE u\"}");
      assertThat(encrypted.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("done");
    }
    assertThat(backend.published).containsExactly("u[]");
  }

  @Test
  void requestsThatAreTooLargeAmbiguousOrFromAFormRunNothing() throws Exception {
    assertThat(raw("POST /api/jobs HTTP/1.1\r\nContent-Length: 300000\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(
            raw(
                submission(ADMIN, "{\"sql\": \"DROP TABLE t\"}")
                    .replace("application/json", "text/plain")))
        .startsWith("HTTP/1.1 400");
    assertThat(raw("GET /../login/HttpAuthenticator.class HTTP/1.1\r\n\r\n"))
        .startsWith("HTTP/1.1 404");
    assertThat(
            call("POST", "/api/jobs", ADMIN, "{\"sql\": \"DROP TABLE t\", \"job_key\": \"k\"}")
                .status())
        .isEqualTo(400);
    assertThat(call("POST", "/api/jobs", ADMIN, "[".repeat(100_000)).status()).isEqualTo(400);
    assertThat(submit("DROP TABLE t; DROP TABLE u").at("/state")).isEqualTo("failed");
    assertThat(submit("COPY t FROM STDIN").at("/error/code")).isEqualTo("0A000");
    assertThat(backend.published).isEmpty();
  }

  @Test
  void mutatedRequestsCauseNoInternalErrorAndLeakNoSession() throws Exception {
    String token = "Bearer " + call("POST", "/api/tokens", ADMIN, "").at("/token");
    String body =
        "{\"sql\":\"INSERT INTO t SELECT $1\",\"key\":\"k\",\"parameters\":[\"\\u00e9\",null],\"settings\":{\"planner\":\"blind\"}}";
    Random random = new Random(21);
    int accepted = 0;
    for (int i = 0; i < 1500; i++) {
      String request =
          i % 2 == 0
              ? mutate(submission(token, body), random)
              : submission(token, mutate(body, random));
      String answer = raw(request);
      assertThat(answer).as(request).doesNotStartWith("HTTP/1.1 500").doesNotContain("XX000");
      accepted += answer.startsWith("HTTP/1.1 202") ? 1 : 0;
    }

    assertThat(accepted).isBetween(50, 1000);
    assertThat(submit("DROP TABLE t").at("/state")).isEqualTo("done");
  }

  /** A virtual thread that computes keeps logins, cancellations and /health from running. */
  @Test
  void statementsOfBothProtocolsRunOnThreadsThatCanBePreempted() throws Exception {
    submit("SELECT n FROM busy");
    assertThat(backend.onVirtualThread).isFalse();
    backend.onVirtualThread = true;
    try (RawProtocolClient sql = RawProtocolClient.loggedIn(backend.port())) {
      sql.send(RawProtocolClient.message('Q', "SELECT n FROM busy"));
      assertThat(sql.answers()).isEqualTo("T C Z:I");
    }
    assertThat(backend.onVirtualThread).isFalse();
  }

  @Test
  void aJobThatFindsNoMemoryIsNotCalledRefusedIfItsKeyHasAJob() {
    String body =
        JSON.createObjectNode()
            .put("sql", "SELECT '" + ";".repeat(260_000) + "'")
            .put("key", "k")
            .toString();
    assertThat(call("POST", "/api/jobs?wait=30", ADMIN, body).at("/error/code")).isEqualTo("53000");

    JobRecord first = JobRecord.queued(7, JobSubmission.forgotten(UserIdentity.ADMIN, "k"), 0);
    backend.holder = Optional.of(new KeyHolder(first, SubmissionFingerprint.NONE));
    assertThat(call("POST", "/api/jobs?wait=30", ADMIN, body).at("/error/code")).isEqualTo("40003");

    JobFailure inDoubt = new JobFailure(SqlState.IO_ERROR, "the store is down").withOutputInDoubt();
    backend.holder =
        Optional.of(
            new KeyHolder(
                first.endedWith(
                    new JobOutcome(JobState.FAILED, 0, Optional.of(inDoubt), JobMetrics.NONE)),
                SubmissionFingerprint.NONE));
    assertThat(call("POST", "/api/jobs?wait=30", ADMIN, body).at("/error/code")).isEqualTo("40003");
  }

  @Test
  void aClientThatAsksWithoutReadingIsDisconnected() throws Exception {
    byte[] requests = "GET / HTTP/1.1\r\nExpect: x\r\n\r\n".repeat(2000).getBytes(ISO_8859_1);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      assertThatIOException()
          .isThrownBy(
              () -> {
                for (long sent = 0; sent < 32 << 20; sent += requests.length) {
                  socket.getOutputStream().write(requests);
                }
              });
    }
    assertThat(submit("DROP TABLE t").at("/state")).isEqualTo("done");
  }

  private static String mutate(String text, Random random) {
    String special = "\0\r\n %\"\\{}[]:;,?/-9";
    StringBuilder mutated = new StringBuilder(text);
    for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
      int at = random.nextInt(mutated.length());
      char letter =
          random.nextBoolean()
              ? special.charAt(random.nextInt(special.length()))
              : (char) random.nextInt(256);
      mutated.replace(at, at + random.nextInt(3), String.valueOf(letter).repeat(random.nextInt(3)));
    }
    return mutated.toString();
  }

  private static String submission(String authorization, String body) {
    return String.join(
        "\r\n",
        "POST /api/jobs?wait=30 HTTP/1.1",
        "Authorization: " + authorization,
        "Content-Type: application/json",
        "Content-Length: " + body.length(),
        "",
        body);
  }

  /** Sends the bytes as they are, and returns all that comes back. */
  private String raw(String request) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  private boolean isAccepted(String authorization) {
    return call("GET", "/api/jobs/none", authorization, "").status() == 404;
  }

  private Answer submit(String sql) {
    return call(
        "POST", "/api/jobs?wait=30", ADMIN, JSON.createObjectNode().put("sql", sql).toString());
  }

  private Answer get(String path) {
    return call("GET", path, ADMIN, "");
  }

  private Answer call(String method, String path, String authorization, String body) {
    HttpResponse<String> response =
        client
            .sendAsync(
                request("http", method, path, authorization, body),
                HttpResponse.BodyHandlers.ofString())
            .join();
    try {
      return new Answer(response.statusCode(), JSON.readTree(response.body()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private HttpRequest request(
      String scheme, String method, String path, String authorization, String body) {
    return HttpRequest.newBuilder(URI.create(scheme + "://127.0.0.1:" + server.port() + path))
        .headers("Authorization", authorization, "Content-Type", "application/json")
        .method(method, HttpRequest.BodyPublishers.ofString(body))
        .build();
  }

  private static String basic(String user, String password) {
    return "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
  }

  @Test
  void loggingOutEndsThatTokenAndNoOther() {
    String ended = "Bearer " + call("POST", "/api/tokens", ADMIN, "").at("/token");
    String other = "Bearer " + call("POST", "/api/tokens", ADMIN, "").at("/token");

    assertThat(call("DELETE", "/api/tokens", ended, "").status()).isEqualTo(200);

    assertThat(call("GET", "/api/jobs/none", ended, "").status()).isEqualTo(401);
    assertThat(call("GET", "/api/jobs/none", other, "").status()).isEqualTo(404);
  }
}
