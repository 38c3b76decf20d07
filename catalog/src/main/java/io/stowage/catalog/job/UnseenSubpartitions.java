package io.stowage.catalog.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Multimap;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The subpartitions that a job of a night must not be able to read, since they were written after
 * its turn. Each value is an SQL constant, as receipts spell it.
 *
 * @param text as in {@code !loads=DATE+%272027-01-02%27:29;7:0}, where a value is followed by the
 *     number of its successors that count too
 */
public record UnseenSubpartitions(String text) {
  public static final UnseenSubpartitions NONE = new UnseenSubpartitions("");
  static final String MARK = "!";

  private static final int MOST_VALUES = 20_000;
  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern LAST_NUMBER = Pattern.compile("(?<!\\d)\\d{1,18}+(?=\\D*+$)");

  public static UnseenSubpartitions of(Multimap<String, String> valuesByTable) {
    StringBuilder text = new StringBuilder();
    valuesByTable
        .asMap()
        .forEach((table, values) -> text.append(startOf(table)).append(runsOf(values)));
    return new UnseenSubpartitions(text.toString());
  }

  private static String startOf(String table) {
    return MARK + URLEncoder.encode(table, UTF_8) + "=";
  }

  private static String runsOf(Collection<String> values) {
    var successors =
        values.stream().flatMap(it -> successorOf(it).stream()).collect(Collectors.toSet());
    return values.stream()
        .filter(value -> !successors.contains(value))
        .map(
            first ->
                URLEncoder.encode(first, UTF_8)
                    + ":"
                    + from(first).skip(1).takeWhile(values::contains).count())
        .collect(Collectors.joining(";"));
  }

  /** Empty if the job may read all of the table. */
  public List<String> valuesOf(String table) {
    int at = text.indexOf(startOf(table));
    List<String> values = new ArrayList<>();
    if (at < 0) {
      return values;
    }
    String runs = text.substring(at + startOf(table).length()).replaceFirst(MARK + ".*", "");
    try {
      for (String run : Splitter.on(';').split(runs)) {
        List<String> parts = Splitter.on(':').splitToList(run);
        long count = Integer.parseInt(parts.getLast()) + 1L;
        if (values.size() + count > MOST_VALUES) {
          throw seenIn(table);
        }
        from(URLDecoder.decode(parts.getFirst(), UTF_8)).limit(count).forEach(values::add);
      }
    } catch (IllegalArgumentException _) {
      throw seenIn(table);
    }
    return values;
  }

  public static StowageException seenIn(String table) {
    return new StowageException(
        SqlState.RERUN_OVERTAKEN,
        "it may read subpartitions of \"%s\" that were written after its turn; exclude them by a condition, or add --rerun FILE:LINE if it may read them"
            .formatted(table));
  }

  private static Stream<String> from(String first) {
    return Stream.iterate(Optional.of(first), Optional::isPresent, it -> successorOf(it.get()))
        .map(Optional::get);
  }

  /** The next day if the value has a date in it, and else the next number. */
  private static Optional<String> successorOf(String value) {
    Matcher date = DATE.matcher(value);
    if (date.find()) {
      try {
        return Optional.of(date.replaceFirst(LocalDate.parse(date.group()).plusDays(1).toString()));
      } catch (DateTimeException _) {
        return Optional.empty();
      }
    }
    Matcher number = LAST_NUMBER.matcher(value);
    if (!number.find()) {
      return Optional.empty();
    }
    String next = String.valueOf(Long.parseLong(number.group()) + 1);
    return Optional.of(number.replaceFirst(Strings.padStart(next, number.group().length(), '0')));
  }
}
