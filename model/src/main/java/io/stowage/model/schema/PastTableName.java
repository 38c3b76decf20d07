package io.stowage.model.schema;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A table FOR ... AS OF. Its text, such as {@code public.orders.as of 57}, is the name under which
 * plans scan it and Begin pins it. No other name has two dots with something between them.
 *
 * @param table the name that the table had then
 * @param value a data version, or microseconds since 1970
 */
public record PastTableName(String table, boolean byVersion, long value) {
  /** The time that stands for a parameter without a value. It means the table as it is now. */
  public static final long LATEST = Long.MAX_VALUE;

  private static final String MARK = ".as of ";
  private static final Pattern SPELLING =
      Pattern.compile("([^.]+)\\.([^.]+)\\.as of (?:(\\d{1,18})|([-+\\d]+T[\\d:.]+Z))");

  public static Optional<PastTableName> parse(String name) {
    return Optional.of(name)
        .filter(text -> text.contains(MARK))
        .map(SPELLING::matcher)
        .filter(Matcher::matches)
        .map(
            parts ->
                new PastTableName(
                    ObjectNames.of(parts.group(1), parts.group(2)),
                    parts.group(3) != null,
                    parts.group(3) != null
                        ? Long.parseLong(parts.group(3))
                        : microsOf(Instant.parse(parts.group(4)))));
  }

  public static boolean isOne(String name) {
    return parse(name).isPresent();
  }

  /** Any name, without its AS OF. */
  public static String tableOf(String name) {
    return parse(name).map(PastTableName::table).orElse(name);
  }

  /** The version, or the time in UTC. */
  public String point() {
    return byVersion
        ? Long.toString(value)
        : Instant.EPOCH.plus(value, ChronoUnit.MICROS).toString();
  }

  @Override
  public String toString() {
    return ObjectNames.schemaOf(table) + "." + ObjectNames.localName(table) + MARK + point();
  }

  private static long microsOf(Instant time) {
    return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
  }
}
