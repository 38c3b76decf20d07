package io.stowage.model.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * Reads parts of JSON texts, as PostgreSQL's operators on json do. A part keeps the spelling and
 * the spaces that it had. Every function reads its whole text, and fails unless that is JSON.
 */
public final class JsonText {
  /**
   * Texts are limited by the size of a row already. Nesting is limited for the sake of the stack.
   */
  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(500)
                  .maxNameLength(Integer.MAX_VALUE)
                  .build())
          // On, parsers would share the strings of repeated keys; that gain was not measured. It is
          // off because the keys are users' data, which should stay in no shared table. Turn it on
          // only if a profile shows that keys cost much. No journal entry covers it.
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  /** A number such as 1e999999999 must not be written out in full. */
  private static final int MOST_DIGITS = 16_383;

  /** No row could hold a longer one. */
  private static final int LONGEST_VALUE = 16 << 20;

  /** The order of jsonb: shorter keys first, and then by their bytes. */
  private static final Comparator<String> KEY_ORDER =
      Comparator.comparing(
          (String key) -> key.getBytes(StandardCharsets.UTF_8),
          Comparator.<byte[]>comparingInt(bytes -> bytes.length)
              .thenComparing(Arrays::compareUnsigned));

  private static final Notation SORT_KEY =
      new Notation(
          JsonbSortKey::ofObject,
          String::concat,
          JsonbSortKey::ofArray,
          JsonbSortKey::ofString,
          JsonbSortKey::ofNumber,
          word ->
              switch (word) {
                case VALUE_TRUE -> JsonbSortKey.TRUE;
                case VALUE_FALSE -> JsonbSortKey.FALSE;
                default -> JsonbSortKey.NULL;
              });

  private JsonText() {}

  /** How each kind of a jsonb's values is written, from the texts of its parts. */
  private record Notation(
      Function<Collection<String>, String> object,
      BinaryOperator<String> field,
      Function<Collection<String>, String> array,
      Function<String, String> string,
      Function<BigDecimal, String> number,
      Function<JsonToken, String> word) {}

  /** Reads the value at whose first token a parser stands, up to its last token. */
  private interface ValueReader<T> {
    T read(JsonParser parser) throws IOException;
  }

  public static String checked(String json) {
    return read(
        json,
        parser -> {
          parser.skipChildren();
          return json;
        });
  }

  /** If an object has a key twice, the last one counts. */
  public static Optional<String> field(String json, String key) {
    return read(
        json,
        parser -> {
          Optional<String> found = Optional.empty();
          if (!parser.isExpectedStartObjectToken()) {
            parser.skipChildren();
            return found;
          }
          while (parser.nextToken() != JsonToken.END_OBJECT) {
            boolean wanted = parser.currentName().equals(key);
            parser.nextToken();
            if (wanted) {
              found = Optional.of(spelling(parser, json));
            } else {
              parser.skipChildren();
            }
          }
          return found;
        });
  }

  /** A negative index counts from the end. */
  public static Optional<String> element(String json, long index) {
    List<String> elements = elements(json).orElse(List.of());
    long position = index < 0 ? index + elements.size() : index;
    return 0 <= position && position < elements.size()
        ? Optional.of(elements.get((int) position))
        : Optional.empty();
  }

  /** In jsonb, a scalar is its own first and last element. */
  public static Optional<String> elementOrScalar(String json, long index) {
    String value = json.stripLeading();
    return element(
        value.startsWith("[") || value.startsWith("{") ? json : "[" + checked(json) + "]", index);
  }

  /** One step of a path, which is an index if the text is an array, and otherwise a key. */
  public static Optional<String> step(String json, String step) {
    return json.stripLeading().startsWith("[") && step.matches("\\s*[+-]?\\d{1,10}")
        ? element(json, Long.parseLong(step.strip()))
        : field(json, step);
  }

  public static long arrayLength(String json) {
    return elements(json)
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "cannot get the length of JSON that is not an array"))
        .size();
  }

  /** A string's characters, nothing for null, and the text of any other value. */
  public static Optional<String> unquoted(String json) {
    if (isPlainString(json)) {
      return Optional.of(json.substring(1, json.length() - 1));
    }
    return read(
        json,
        parser ->
            switch (parser.currentToken()) {
              case VALUE_NULL -> Optional.empty();
              case VALUE_STRING -> Optional.of(storable(parser.getText()));
              default -> {
                parser.skipChildren();
                yield Optional.of(json);
              }
            });
  }

  /** Whether it is a string in which nothing is escaped, or should have been. */
  private static boolean isPlainString(String json) {
    int end = json.length() - 1;
    return end > 0
        && json.charAt(0) == '"'
        && json.charAt(end) == '"'
        && needsNoEscape(json, 1, end);
  }

  private static boolean needsNoEscape(String text, int from, int to) {
    for (int at = from; at < to; at++) {
      char c = text.charAt(at);
      if (c < ' ' || c == '"' || c == '\\' || Character.isSurrogate(c)) {
        return false;
      }
    }
    return true;
  }

  /** The text as jsonb writes it. */
  public static String normalized(String json) {
    return read(json, parser -> rewritten(parser, normalForm(BigDecimal::toPlainString)));
  }

  /** The same text for all values that jsonb takes as equal. */
  public static String key(String json) {
    Notation shortest = normalForm(number -> number.stripTrailingZeros().toPlainString());
    return read(json, parser -> rewritten(parser, shortest));
  }

  /** A text that is equal and ordered as the jsonb is. */
  public static String sortKey(String json) {
    return JsonbSortKey.ofWhole(read(json, parser -> rewritten(parser, SORT_KEY)));
  }

  private static Optional<List<String>> elements(String json) {
    return read(
        json,
        parser -> {
          if (!parser.isExpectedStartArrayToken()) {
            parser.skipChildren();
            return Optional.empty();
          }
          List<String> elements = new ArrayList<>();
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            elements.add(spelling(parser, json));
          }
          return Optional.of(elements);
        });
  }

  private static String spelling(JsonParser parser, String json) throws IOException {
    if (parser.currentToken().isScalarValue() && parser.currentToken() != JsonToken.VALUE_STRING) {
      return parser.getText();
    }
    int start = (int) parser.currentTokenLocation().getCharOffset();
    parser.skipChildren().finishToken();
    return json.substring(start, (int) parser.currentLocation().getCharOffset());
  }

  private static Notation normalForm(Function<BigDecimal, String> number) {
    return new Notation(
        fields -> "{" + String.join(", ", fields) + "}",
        (key, value) -> key + ": " + value,
        elements -> "[" + String.join(", ", elements) + "]",
        JsonText::quoted,
        number,
        JsonToken::asString);
  }

  private static String rewritten(JsonParser parser, Notation notation) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        Map<String, String> fields = new TreeMap<>(KEY_ORDER);
        long length = 0;
        while (parser.nextToken() != JsonToken.END_OBJECT) {
          String key = parser.currentName();
          parser.nextToken();
          String field =
              notation
                  .field()
                  .apply(notation.string().apply(storable(key)), rewritten(parser, notation));
          fields.put(key, field);
          length += field.length();
          requireRoom(length);
        }
        yield notation.object().apply(fields.values());
      }
      case START_ARRAY -> {
        List<String> elements = new ArrayList<>();
        long length = 0;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(rewritten(parser, notation));
          length += elements.getLast().length();
          requireRoom(length);
        }
        yield notation.array().apply(elements);
      }
      case VALUE_STRING -> notation.string().apply(storable(parser.getText()));
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          notation.number().apply(inRange(parser.getDecimalValue()));
      default -> notation.word().apply(parser.currentToken());
    };
  }

  private static void requireRoom(long length) {
    if (length > LONGEST_VALUE) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a jsonb value is too large: it may have %d MB of text".formatted(LONGEST_VALUE >> 20));
    }
  }

  private static BigDecimal inRange(BigDecimal number) {
    if (Math.abs((long) number.scale()) > MOST_DIGITS) {
      throw new StowageException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a number in JSON overflows the numeric format");
    }
    return number;
  }

  private static String quoted(String text) {
    if (needsNoEscape(text, 0, text.length())) {
      return "\"" + text + "\"";
    }
    StringBuilder quoted = new StringBuilder("\"");
    text.chars()
        .forEach(
            c -> {
              int brief = "\"\\\b\f\n\r\t".indexOf(c);
              if (brief >= 0) {
                quoted.append('\\').append("\"\\bfnrt".charAt(brief));
              } else if (c < ' ') {
                quoted.append("\\u00").append(HexFormat.of().toHexDigits((byte) c));
              } else {
                quoted.append((char) c);
              }
            });
    return quoted.append('"').toString();
  }

  /** JSON can spell two things that a TEXT cannot hold: a zero, and half of a surrogate pair. */
  private static String storable(String text) {
    if (needsNoEscape(text, 0, text.length())) {
      return text;
    }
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
