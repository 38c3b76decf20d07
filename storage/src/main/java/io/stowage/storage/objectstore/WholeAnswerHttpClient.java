package io.stowage.storage.objectstore;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.PushbackInputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Turns an answer that breaks off into a lost one, which the SDK asks for again. A URL connection
 * takes the end of the stream for the end of the headers, and the SDK takes an empty body for a
 * result without fields. So a bare {@code 200 OK} would be a published file, or an empty folder.
 *
 * <p>A file's own bytes are counted by their reader.
 */
final class WholeAnswerHttpClient implements SdkHttpClient {
  private static final int LEAST_STATUS = 100;
  private static final Pattern ROOT_ELEMENT = Pattern.compile("<([\\w:]++)[^>]*+>");
  private static final Pattern WHOLE_TAG = Pattern.compile("[^\"]++|[^\"]*+\"[^\"]*+\"");

  /** Nothing follows the headers of a HEAD's answer, so it needs a client that sees their end. */
  private static final Map<S3Route, HttpClient> HEAD_CLIENTS = new ConcurrentHashMap<>();

  private static final Map<S3Route, SdkHttpClient> OTHER_CLIENTS = new ConcurrentHashMap<>();

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    SdkHttpRequest sent = request.httpRequest();
    S3Route route = S3Route.to(sent.getUri());
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        return sent.method() == SdkHttpMethod.HEAD
            ? head(sent, route)
            : requireWhole(
                sent,
                OTHER_CLIENTS
                    .computeIfAbsent(route, S3Route::newSdkClient)
                    .prepareRequest(request)
                    .call());
      }

      // Only the SDK's limits on the time of a whole call abort one, and none is set.
      @Override
      public void abort() {}
    };
  }

  private static HttpExecuteResponse head(SdkHttpRequest sent, S3Route route) throws IOException {
    HttpRequest.Builder request = route.newRequest(sent.getUri()).HEAD();
    sent.toBuilder()
        .removeHeader("Host")
        .forEachHeader((name, values) -> values.forEach(value -> request.header(name, value)));
    try {
      HttpResponse<Void> answer =
          HEAD_CLIENTS
              .computeIfAbsent(route, S3Route::newJdkClient)
              .send(request.build(), HttpResponse.BodyHandlers.discarding());
      SdkHttpResponse headers =
          SdkHttpResponse.builder()
              .statusCode(answer.statusCode())
              .headers(answer.headers().map())
              .build();
      require(!headers.isSuccessful() || headers.firstMatchingHeader("Content-Length").isPresent());
      return HttpExecuteResponse.builder().response(headers).build();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static HttpExecuteResponse requireWhole(SdkHttpRequest sent, HttpExecuteResponse answer)
      throws IOException {
    SdkHttpResponse headers = answer.httpResponse();
    require(headers.statusCode() >= LEAST_STATUS);
    if (!headers.isSuccessful()) {
      return answer;
    }
    if (sent.firstMatchingRawQueryParameter("partNumber").isPresent()) {
      require(headers.firstMatchingHeader("ETag").filter(WHOLE_TAG.asMatchPredicate()).isPresent());
    }
    InputStream body = answer.responseBody().orElseGet(AbortableInputStream::createEmpty);
    boolean isFile = sent.method() == SdkHttpMethod.GET && sent.numRawQueryParameters() == 0;
    boolean hasBody = sent.method() == SdkHttpMethod.GET || sent.method() == SdkHttpMethod.POST;
    if (!hasBody || (isFile && headers.matchingHeaders("Content-Length").contains("0"))) {
      return answer;
    }
    return HttpExecuteResponse.builder()
        .response(headers)
        .responseBody(AbortableInputStream.create(isFile ? started(body) : wholeDocument(body)))
        .build();
  }

  /** A first byte shows that the headers before it were whole. */
  private static InputStream started(InputStream body) throws IOException {
    int first = body.read();
    require(first >= 0);
    PushbackInputStream bytes = new PushbackInputStream(body);
    bytes.unread(first);
    return bytes;
  }

  private static InputStream wholeDocument(InputStream body) throws IOException {
    try (body) {
      byte[] document = body.readAllBytes();
      require(closesItsRoot(new String(document, StandardCharsets.ISO_8859_1).strip()));
      return new ByteArrayInputStream(document);
    }
  }

  private static boolean closesItsRoot(String xml) {
    Matcher root = ROOT_ELEMENT.matcher(xml);
    return root.find() && (root.group().endsWith("/>") || xml.endsWith("</" + root.group(1) + ">"));
  }

  private static void require(boolean isWhole) throws EOFException {
    if (!isWhole) {
      throw new EOFException("the answer broke off");
    }
  }

  @Override
  public String clientName() {
    return "UrlConnection";
  }

  /** Connections belong to the JVM. */
  @Override
  public void close() {}
}
