package io.stowage.gateway.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;

/** Builds the body of a message to a client, field by field. */
final class MessageBodyBuilder {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  MessageBodyBuilder letter(char letter) {
    bytes.write(letter);
    return this;
  }

  MessageBodyBuilder int16(int value) {
    bytes.write(value >> 8);
    bytes.write(value);
    return this;
  }

  MessageBodyBuilder int32(int value) {
    return int16(value >> 16).int16(value);
  }

  /** Text that runs to the end of the message. */
  MessageBodyBuilder text(String text) {
    bytes.writeBytes(text.getBytes(UTF_8));
    return this;
  }

  /** Text that a NUL ends, and that therefore cannot hold one. */
  MessageBodyBuilder string(String text) {
    return text(text.replace('\0', '?')).letter('\0');
  }

  byte[] toBytes() {
    return bytes.toByteArray();
  }
}
