package io.stowage.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.model.stage.ImmutableBytes;

/**
 * The answer to an HTTP request.
 *
 * @param whenGone is run once the answer has been sent, or its connection has ended
 */
public record WebResponse(int status, String contentType, ImmutableBytes body, Runnable whenGone) {
  public WebResponse(int status, String contentType, ImmutableBytes body) {
    this(status, contentType, body, () -> {});
  }

  public WebResponse andThen(Runnable action) {
    return new WebResponse(status, contentType, body, action);
  }

  public static WebResponse text(int status, String text) {
    return new WebResponse(
        status, "text/plain; charset=utf-8", ImmutableBytes.adopt(text.getBytes(UTF_8)));
  }

  public static WebResponse json(int status, byte[] json) {
    return new WebResponse(status, "application/json", ImmutableBytes.adopt(json));
  }
}
