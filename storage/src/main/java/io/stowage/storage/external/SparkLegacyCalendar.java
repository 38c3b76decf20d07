package io.stowage.storage.external;

import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import io.stowage.columns.vector.LongVector;
import io.stowage.model.type.DataType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TimeZone;
import java.util.concurrent.TimeUnit;

/**
 * Converts the dates and instants that Spark wrote in its legacy calendar, which is Julian before
 * 1582 and knows no zone's offsets before 1900. They keep the day and the time that Spark showed,
 * so its 0001-01-01 stays that, and does not become 30 December of 1 BC.
 *
 * @param forDates whether dates and instants of 64 bits are in that calendar
 * @param zone the writer's, or UTC if the footer does not say
 */
record SparkLegacyCalendar(boolean forDates, boolean forInt96, String zone) {
  private static final String KEY = "org.apache.spark.";
  private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();

  /** By then it was 1900 in every zone. */
  private static final long FIRST_COMMON_MICROSECOND =
      TimeUnit.DAYS.toMicros(LocalDate.of(1900, 1, 2).toEpochDay());

  static boolean isOfSpark(FileMetaData footer) {
    return footer.keyValueMetadata().keySet().stream().anyMatch(key -> key.startsWith(KEY));
  }

  /** Spark knew no other calendar until 3.0, and for INT96 until 3.1. */
  static SparkLegacyCalendar of(FileMetaData footer) {
    Map<String, String> keys = footer.keyValueMetadata();
    String version = keys.get(KEY + "version");
    boolean isBefore3 =
        version == null
            ? keys.containsKey(KEY + "sql.parquet.row.metadata")
                && String.valueOf(footer.createdBy()).startsWith("parquet-mr")
            : version.matches("[012]\\..*");
    return new SparkLegacyCalendar(
        isBefore3 || keys.containsKey(KEY + "legacyDateTime"),
        isBefore3
            || (version != null && version.startsWith("3.0."))
            || keys.containsKey(KEY + "legacyINT96"),
        Objects.requireNonNullElse(keys.get(KEY + "timeZone"), "UTC"));
  }

  /** Spark never converted a timestamp without a zone. */
  boolean changes(ColumnSchema column, DataType type) {
    return column.type() == PhysicalType.INT96
        ? forInt96
        : forDates && (type.equals(DataType.DATE) || type.equals(DataType.TIMESTAMPTZ));
  }

  ParquetColumnMapping converting(ColumnSchema column, ParquetColumnMapping stored) {
    if (!changes(column, stored.type())) {
      return stored;
    }
    boolean isDate = stored.type().equals(DataType.DATE);
    return new ParquetColumnMapping(
        stored.type(),
        page -> {
          LongVector vector = (LongVector) stored.conversion().apply(page);
          long[] values = vector.values();
          Arrays.setAll(values, row -> isDate ? day(values[row]) : instant(values[row]));
          return vector;
        });
  }

  private static long day(long stored) {
    return stored >= FIRST_GREGORIAN_DAY
        ? stored
        : dateOf(legacy(TimeUnit.DAYS.toMillis(stored), ZoneOffset.UTC)).toEpochDay();
  }

  private long instant(long micros) {
    if (micros >= FIRST_COMMON_MICROSECOND) {
      return micros;
    }
    ZoneId writers = ZoneId.of(zone, ZoneId.SHORT_IDS);
    Calendar shown = legacy(Math.floorDiv(micros, 1000), writers);
    LocalTime time =
        LocalTime.of(
            shown.get(Calendar.HOUR_OF_DAY),
            shown.get(Calendar.MINUTE),
            shown.get(Calendar.SECOND));
    Instant instant = dateOf(shown).atTime(time).atZone(writers).toInstant();
    return TimeUnit.SECONDS.toMicros(instant.getEpochSecond()) + Math.floorMod(micros, 1_000_000);
  }

  private static Calendar legacy(long millis, ZoneId zone) {
    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(zone), Locale.ROOT);
    calendar.setTimeInMillis(millis);
    return calendar;
  }

  /** A 29 February that only the Julian calendar has becomes 1 March, as in Spark. */
  private static LocalDate dateOf(Calendar shown) {
    int year = shown.get(Calendar.YEAR);
    return LocalDate.of(
            shown.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
            shown.get(Calendar.MONTH) + 1,
            1)
        .plusDays(shown.get(Calendar.DAY_OF_MONTH) - 1);
  }
}
