package io.stowage.model.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Checks with Jackson that texts are JSON. Making a parser costs more than reading a short text, so
 * texts are collected, and one parser reads them all. It belongs to one thread.
 */
public final class JsonValidator {
  private static final int BYTES_AT_ONCE = 32 << 10;

  /** Spaces before the first text keep Jackson from looking for a byte order mark in it. */
  private static final int LEAD = 4;

  /** Jackson reads bytes only with a table of keys. They are users' data, so it is not shared. */
  private final JsonFactory parsers =
      JsonText.limitedParsers().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build();

  private byte[] lines = new byte[LEAD];
  private final List<JsonSpan> pending = new ArrayList<>();
  private int size = LEAD;

  public JsonValidator() {
    Arrays.fill(lines, 0, LEAD, (byte) ' ');
  }

  /** Takes a text in valid UTF-8. If it is not JSON, this call or a later one fails. */
  public void add(byte[] bytes, int from, int to) {
    JsonSpan text = JsonSpan.of(bytes, from, to);
    int length = text.to - text.from;
    if (length >= BYTES_AT_ONCE - size) {
      finish();
    }
    if (length >= BYTES_AT_ONCE - size) {
      JsonText.checked(text.toString());
      return;
    }
    if (length >= lines.length - size) {
      lines = Arrays.copyOf(lines, Math.min(2 * (size + length), BYTES_AT_ONCE));
    }
    System.arraycopy(bytes, text.from, lines, size, length);
    pending.add(new JsonSpan(lines, size, size + length));
    size += length;
    lines[size++] = '\n';
  }

  /** Fails unless all texts so far were JSON. */
  public void finish() {
    try {
      if (!areAllValid()) {
        pending.forEach(text -> JsonText.checked(text.toString()));
      }
    } finally {
      pending.clear();
      size = LEAD;
    }
  }

  /** If each value ends where a text does, each text is one value. */
  private boolean areAllValid() {
    try (JsonParser parser = parsers.createParser(lines, 0, size)) {
      for (JsonSpan text : pending) {
        JsonToken first = parser.nextToken();
        if (first == null) {
          return false;
        }
        parser.skipChildren().finishToken();
        // After a number, the parser has also read the space that ends it.
        if (parser.currentLocation().getByteOffset() - (first.isNumeric() ? 1 : 0) != text.to) {
          return false;
        }
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
