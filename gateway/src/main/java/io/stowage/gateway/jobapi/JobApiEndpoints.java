package io.stowage.gateway.jobapi;

import io.stowage.gateway.http.WebRequest;
import io.stowage.gateway.http.WebResponse;
import io.stowage.gateway.login.ClientTlsPolicy;
import io.stowage.gateway.login.HttpAuthenticator;
import io.stowage.gateway.query.MessageMemoryEstimator;
import io.stowage.gateway.wire.ClientMemoryPool.SessionMemory;
import io.stowage.model.access.LoginAccount;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Authenticates the requests of the job API, and carries them out. Credentials come only in the
 * Authorization header, never in cookies, so another site cannot make a browser act as its user.
 */
public final class JobApiEndpoints {
  private static final Pattern JOB_PATH = Pattern.compile("/api/jobs/([\\w-]+)(/\\w+)?");
  private static final int MAX_WAIT_SECONDS = 30;

  private final HttpAuthenticator authenticator;
  private final ClientTlsPolicy tls;
  private final HttpJobRegistry jobs;

  public JobApiEndpoints(
      HttpAuthenticator authenticator, ClientTlsPolicy tls, HttpJobRegistry jobs) {
    this.authenticator = authenticator;
    this.tls = tls;
    this.jobs = jobs;
  }

  public WebResponse answer(WebRequest request) {
    try {
      return route(request);
    } catch (StowageException e) {
      return WebResponse.json(statusOf(e.state()), JobApiJson.error(e));
    }
  }

  /** Whether a request came in the clear from where a SQL client would need TLS. */
  public boolean lacksTls(WebRequest request) {
    return !request.encrypted() && tls.isRequiredOf(request.client());
  }

  private WebResponse route(WebRequest request) {
    if (lacksTls(request)) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "this coordinator takes only encrypted connections; use https on the same port");
    }
    String authorization = request.authorization().orElse("");
    if (isPostTo("/api/tokens", request)) {
      return WebResponse.json(
          200,
          JobApiJson.token(
              authenticator.issueToken(authorization, request.client(), request.encrypted())));
    }
    if (request.method().equals("DELETE") && request.path().equals("/api/tokens")) {
      authenticator.revokeToken(authorization);
      return WebResponse.json(200, "{}".getBytes(StandardCharsets.UTF_8));
    }
    LoginAccount account =
        authenticator.authenticate(authorization, request.client(), request.encrypted());
    if (isPostTo("/api/jobs", request)) {
      return submit(request, account);
    }
    Matcher path = JOB_PATH.matcher(request.path());
    if (!path.matches()) {
      throw noSuchOperation();
    }
    String handle = path.group(1);
    HttpJob job = jobs.find(handle, account.user());
    switch (request.method() + " " + Objects.requireNonNullElse(path.group(2), "/")) {
      case "GET /rows" -> {
        byte[] page = job.page(number(request, "page"));
        return charged(job, page.length, () -> WebResponse.json(200, page));
      }
      case "GET /" -> {}
      case "POST /cancel" -> job.cancel();
      case "DELETE /" -> jobs.discard(handle);
      default -> throw noSuchOperation();
    }
    return describe(200, handle, job, job.await(waitOf(request)));
  }

  private WebResponse describe(int status, String handle, HttpJob job, HttpJobState state) {
    return charged(
        job,
        JobApiJson.bytesToDescribe(state),
        () -> WebResponse.json(status, JobApiJson.job(handle, state, job.id())));
  }

  /**
   * A client can ask on many connections and read on none, so an answer counts until it is sent.
   */
  private WebResponse charged(HttpJob job, long bytes, Supplier<WebResponse> answer) {
    SessionMemory memory = jobs.openMemoryOf(job.owner());
    try {
      memory.reserve(memory.chargeFor(bytes));
      return answer.get().andThen(memory::close);
    } catch (RuntimeException e) {
      memory.close();
      throw e;
    }
  }

  private WebResponse submit(WebRequest request, LoginAccount account) {
    // A browser sends this type to another site only after asking it, and this server never agrees.
    if (!request.contentType().matches("(?i)application/json\\s*(;.*)?")) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, "send the job with Content-Type: application/json");
    }
    Duration wait = waitOf(request);
    String body =
        request
            .body()
            .orElseThrow(
                () ->
                    new StowageException(
                        SqlState.CHARACTER_NOT_IN_REPERTOIRE, "the request is not UTF-8"));
    HttpJobRequest submitted = HttpJobRequest.of(JobApiJson.parse(body));
    String handle = jobs.open(account);
    HttpJob job = jobs.find(handle, account.user());
    // The text is held twice, as the body and as the statement.
    job.start(
        submitted,
        MessageMemoryEstimator.of(
            2L * body.length(),
            submitted.parameters().size()
                + submitted.settings().size()
                + submitted.sql().chars().filter(letter -> letter == ';').count()));
    HttpJobState state = job.await(wait);
    try {
      return describe(202, handle, job, state);
    } catch (StowageException _) {
      // The job has been accepted, so its client must get the handle, and ask again.
      return describe(202, handle, job, new HttpJobState.Running());
    }
  }

  private static boolean isPostTo(String path, WebRequest request) {
    return request.method().equals("POST") && request.path().equals(path);
  }

  private static Duration waitOf(WebRequest request) {
    return Duration.ofSeconds(Math.min(number(request, "wait"), MAX_WAIT_SECONDS));
  }

  private static int number(WebRequest request, String name) {
    String text = request.parameter(name).orElse("0");
    if (!text.matches("\\d{1,9}")) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, "\"%s\" must be a whole number from 0".formatted(name));
    }
    return Integer.parseInt(text);
  }

  private static StowageException noSuchOperation() {
    return new StowageException(
        SqlState.UNDEFINED_FUNCTION, "the API has no such operation; see /api/openapi.json");
  }

  private static int statusOf(SqlState error) {
    return switch (error) {
      case INVALID_AUTHORIZATION, INVALID_PASSWORD -> 401;
      case INSUFFICIENT_PRIVILEGE -> 403;
      case INVALID_CURSOR_NAME, UNDEFINED_FUNCTION -> 404;
      case OBJECT_IN_USE, OBJECT_NOT_IN_PREREQUISITE_STATE, QUERY_CANCELED -> 409;
      case INTERNAL_ERROR, IO_ERROR, SYSTEM_ERROR, DATA_CORRUPTED -> 500;
      case CANNOT_CONNECT_NOW,
          INSUFFICIENT_RESOURCES,
          CONNECTION_FAILURE,
          ADMIN_SHUTDOWN,
          STATEMENT_COMPLETION_UNKNOWN ->
          503;
      default -> 400;
    };
  }
}
