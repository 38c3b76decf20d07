package io.stowage.gateway.wire;

import java.util.List;

/**
 * The format codes of a message, which say for each value whether it is text or binary. An empty
 * list means that all are text, and a single code applies to all values.
 */
public record ValueFormatCodes(List<Integer> codes) {
  public static final ValueFormatCodes TEXT = new ValueFormatCodes(List.of());

  public ValueFormatCodes {
    if (codes.stream().anyMatch(code -> code > 1)) {
      throw FrontendMessage.violation("a format is neither text nor binary");
    }
  }

  public static ValueFormatCodes read(FrontendMessage message) {
    return new ValueFormatCodes(message.list(message::int16));
  }

  public void requireFor(int values) {
    if (codes.size() > 1 && codes.size() != values) {
      throw FrontendMessage.violation(
          "it gave %d formats for %d values".formatted(codes.size(), values));
    }
  }

  public boolean isBinary(int value) {
    return !codes.isEmpty() && codes.get(codes.size() == 1 ? 0 : value) == 1;
  }

  public boolean anyBinary() {
    return codes.contains(1);
  }
}
