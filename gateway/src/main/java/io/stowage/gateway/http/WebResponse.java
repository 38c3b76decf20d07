package io.stowage.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.model.stage.ImmutableBytes;

/** The answer to an HTTP request. */
public record WebResponse(int status, String contentType, ImmutableBytes body) {
  public static WebResponse text(int status, String text) {
    return new WebResponse(
        status, "text/plain; charset=utf-8", ImmutableBytes.adopt(text.getBytes(UTF_8)));
  }

  public static WebResponse json(int status, byte[] json) {
    return new WebResponse(status, "application/json", ImmutableBytes.adopt(json));
  }
}
