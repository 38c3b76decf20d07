package io.stowage.model.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.ValueBuffer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** Checks and normalizes one JSON text at a time. Jackson decides what is JSON. */
public final class JsonText {
  /** Nesting is limited for the sake of the stack. Length is limited by the size of a row. */
  public static final int MOST_LEVELS = 500;

  private static final Pattern INDEX = Pattern.compile("\\s*[+-]?\\d{1,10}");

  private static final JsonFactory PARSERS =
      limitedParsers()
          // On, parsers would share the strings of repeated keys; that gain was not measured. It is
          // off because the keys are users' data, which should stay in no shared table. Turn it on
          // only if a profile shows that keys cost much. No journal entry covers it.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  private JsonText() {}

  /** Reads the value at whose first token a parser stands, up to its last token. */
  private interface ValueReader<T> {
    T read(JsonParser parser) throws IOException;
  }

  static JsonFactoryBuilder limitedParsers() {
    return new JsonFactoryBuilder()
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNestingDepth(MOST_LEVELS)
                .maxNameLength(Integer.MAX_VALUE)
                .build());
  }

  /** Returns its argument, or fails unless that is JSON. */
  public static String checked(String json) {
    return read(
        json,
        parser -> {
          parser.skipChildren();
          return json;
        });
  }

  /** The text as jsonb writes it. */
  public static String normalized(String json) {
    ValueBuffer out = new ValueBuffer("a jsonb value");
    JsonbWriter.write(spanOf(json), JsonbWriter.Style.NORMAL, out);
    return out.toString();
  }

  /** A text that is equal and ordered as the jsonb is. */
  public static String sortKey(String json) {
    return JsonbSortKey.of(spanOf(json));
  }

  private static JsonSpan spanOf(String json) {
    byte[] bytes = checked(json).getBytes(StandardCharsets.UTF_8);
    return JsonSpan.of(bytes, 0, bytes.length);
  }

  /** A step of a path, as the index of an element. */
  public static OptionalLong index(String step) {
    return INDEX.matcher(step).matches()
        ? OptionalLong.of(Long.parseLong(step.strip()))
        : OptionalLong.empty();
  }

  /** The characters of a JSON string. */
  static String unescaped(String string) {
    return read(string, JsonParser::getText);
  }

  /** Functions can nest values more deeply than a text may be. Whatever recurses calls this. */
  public static int deeper(int depth) {
    if (depth >= MOST_LEVELS) {
      throw new StowageException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "JSON may be nested %d levels deep".formatted(MOST_LEVELS));
    }
    return depth + 1;
  }

  /** JSON can spell two things that a TEXT cannot hold: a zero, and half of a surrogate pair. */
  static String storable(String text) {
    if (text.indexOf(0) >= 0) {
      throw new StowageException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "the character zero in JSON cannot be converted to text");
    }
    if (text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
      throw invalid("a surrogate is not part of a pair");
    }
    return text;
  }

  private static <T> T read(String json, ValueReader<T> reader) {
    try (JsonParser parser = PARSERS.createParser(json.toCharArray())) {
      if (parser.nextToken() == null) {
        throw invalid("the text is empty");
      }
      T result = reader.read(parser);
      if (parser.nextToken() != null) {
        throw invalid("there is more after its value");
      }
      return result;
    } catch (JsonProcessingException e) {
      throw invalid(e.getOriginalMessage());
    } catch (IOException | NumberFormatException e) {
      throw invalid(String.valueOf(e.getMessage()));
    }
  }

  private static StowageException invalid(String reason) {
    return new StowageException(
        SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json: " + reason);
  }
}
