package io.stowage.sql.reference;

import static java.util.stream.Collectors.joining;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.Value;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Functions of TEXT, counting in code points. */
final class ReferenceTextFunctions {
  private static final Pattern WORD = Pattern.compile("[A-Za-z0-9]+");

  private ReferenceTextFunctions() {}

  static Value apply(ScalarFunction function, List<Value> values) {
    if (function == ScalarFunction.CHR) {
      return new Value.Text(
          Character.toString((int) ReferenceNumericFunctions.whole(values.getFirst())));
    }
    String text = text(values.getFirst());
    IntFunction<String> textAt = i -> text(values.get(i));
    return switch (function) {
      case LENGTH -> new Value.Whole(length(text));
      case OCTET_LENGTH -> new Value.Whole(text.getBytes(StandardCharsets.UTF_8).length);
      case ASCII -> new Value.Whole(text.codePoints().findFirst().orElse(0));
      case STRPOS -> {
        int at = text.indexOf(textAt.apply(1));
        yield new Value.Whole(at < 0 ? 0 : text.codePointCount(0, at) + 1);
      }
      case STARTS_WITH -> Value.of(text.startsWith(textAt.apply(1)));
      case LIKE -> Value.of(like(textAt.apply(1), textAt.apply(2)).matcher(text).matches());
      case REGEXP_LIKE -> Value.of(matcher(text, textAt.apply(1), textAt.apply(2)).find());
      case REGEXP_SUBSTR -> {
        Matcher matcher = matcher(text, textAt.apply(1), textAt.apply(2));
        String group =
            matcher.find()
                ? matcher.group((int) ReferenceNumericFunctions.whole(values.get(3)))
                : null;
        yield group == null ? Value.NULL : new Value.Text(group);
      }
      default -> new Value.Text(transform(function, text, values));
    };
  }

  static String text(Value value) {
    return ((Value.Text) value).value();
  }

  private static String transform(ScalarFunction function, String text, List<Value> values) {
    IntFunction<String> textAt = i -> text(values.get(i));
    long n = values.size() > 1 && values.get(1) instanceof Value.Whole(long whole) ? whole : 0;
    return switch (function) {
      case CONCAT -> values.stream().map(ReferenceTextFunctions::text).collect(joining());
      case LOWER -> lower(text);
      case UPPER -> upper(text);
      case INITCAP ->
          WORD.matcher(text)
              .replaceAll(
                  word -> upper(word.group().substring(0, 1)) + lower(word.group().substring(1)));
      case SUBSTRING ->
          substring(
              text,
              n,
              values.size() > 2
                  ? ReferenceNumericFunctions.whole(values.get(2))
                  : Integer.MAX_VALUE);
      case LEFT -> slice(text, 0, n < 0 ? length(text) + n : n);
      case RIGHT -> slice(text, n < 0 ? -n : length(text) - n, length(text));
      case LTRIM -> trimStart(text, textAt.apply(1));
      case RTRIM -> reverse(trimStart(reverse(text), textAt.apply(1)));
      case BTRIM -> trimStart(reverse(trimStart(reverse(text), textAt.apply(1))), textAt.apply(1));
      case LPAD -> padding(text, n, textAt.apply(2)) + slice(text, 0, n);
      case RPAD -> slice(text, 0, n) + padding(text, n, textAt.apply(2));
      case REPLACE ->
          textAt.apply(1).isEmpty() ? text : text.replace(textAt.apply(1), textAt.apply(2));
      case TRANSLATE -> translate(text, textAt.apply(1), textAt.apply(2));
      case REPEAT -> text.repeat((int) Math.max(0, n));
      case REVERSE -> reverse(text);
      case SPLIT_PART ->
          part(text, textAt.apply(1), (int) ReferenceNumericFunctions.whole(values.get(2)));
      case MD5 -> md5(text);
      case REGEXP_REPLACE -> {
        Matcher matcher = matcher(text, textAt.apply(1), textAt.apply(3));
        String replacement = textAt.apply(2).replace("$", "\\$").replaceAll("\\\\(\\d)", "\\$$1");
        yield textAt.apply(3).contains("g")
            ? matcher.replaceAll(replacement)
            : matcher.replaceFirst(replacement);
      }
      default -> throw new AssertionError(function + " takes no text");
    };
  }

  private static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  private static String substring(String text, long start, long count) {
    if (count < 0) {
      throw new StowageException(SqlState.SUBSTRING_ERROR, "negative substring length");
    }
    return slice(text, start - 1, start - 1 + count);
  }

  private static String slice(String text, long from, long to) {
    return of(text.codePoints().limit(Math.max(0, to)).skip(Math.max(0, from)));
  }

  private static String lower(String text) {
    return of(text.codePoints().map(c -> c < 128 ? Character.toLowerCase(c) : c));
  }

  private static String upper(String text) {
    return of(text.codePoints().map(c -> c < 128 ? Character.toUpperCase(c) : c));
  }

  private static String trimStart(String text, String characters) {
    return of(text.codePoints().dropWhile(c -> characters.indexOf(c) >= 0));
  }

  private static String reverse(String text) {
    return new StringBuilder(text).reverse().toString();
  }

  private static String padding(String text, long length, String fill) {
    return slice(fill.repeat((int) Math.max(0, length)), 0, length - length(text));
  }

  private static String translate(String text, String from, String to) {
    List<Integer> sought = from.codePoints().boxed().toList();
    return text.codePoints()
        .mapToObj(
            c ->
                sought.contains(c)
                    ? slice(to, sought.indexOf(c), sought.indexOf(c) + 1L)
                    : Character.toString(c))
        .collect(joining());
  }

  private static String part(String text, String delimiter, int number) {
    String[] parts =
        delimiter.isEmpty() ? new String[] {text} : text.split(Pattern.quote(delimiter), -1);
    int index = number < 0 ? parts.length + number : number - 1;
    return index >= 0 && index < parts.length ? parts[index] : "";
  }

  private static String md5(String text) {
    try {
      return HexFormat.of()
          .formatHex(
              MessageDigest.getInstance("MD5").digest(text.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has MD5", e);
    }
  }

  private static Pattern like(String pattern, String escape) {
    StringBuilder regex = new StringBuilder();
    Iterator<String> characters = pattern.codePoints().mapToObj(Character::toString).iterator();
    while (characters.hasNext()) {
      String next = characters.next();
      if (next.equals(escape)) {
        regex.append(Pattern.quote(characters.next()));
      } else {
        regex.append(Map.of("%", ".*", "_", ".").getOrDefault(next, Pattern.quote(next)));
      }
    }
    return Pattern.compile(regex.toString(), Pattern.DOTALL);
  }

  private static Matcher matcher(String text, String regex, String flags) {
    return Pattern.compile(
            regex, Pattern.DOTALL | (flags.contains("i") ? Pattern.CASE_INSENSITIVE : 0))
        .matcher(text);
  }

  private static String of(IntStream codePoints) {
    return codePoints.mapToObj(Character::toString).collect(joining());
  }
}
