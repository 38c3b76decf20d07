package io.stowage.storage.external;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which of a file's statistics its writer is known to get right. Wrong ones would drop rows
 * silently, and missing ones only cost time, so a writer that is not listed here gets no trust.
 *
 * @param plainBounds those of integers, dates, times, text, and decimals that are held as integers
 * @param byteDecimalBounds those of decimals that are held as bytes, of which only the first is
 *     signed
 */
record ParquetWriterTrust(boolean plainBounds, boolean byteDecimalBounds, boolean nullCounts) {
  private static final Pattern NAME_AND_VERSION =
      Pattern.compile("(\\S+)(?: version v?(\\d{1,6}))?");

  static ParquetWriterTrust of(@Nullable String createdBy) {
    Matcher writer = NAME_AND_VERSION.matcher(String.valueOf(createdBy));
    String name = writer.lookingAt() ? writer.group(1) : "";
    int major = name.isEmpty() || writer.group(2) == null ? 0 : Integer.parseInt(writer.group(2));
    return switch (name) {
      case "stowage", "parquet-mr", "DuckDB" -> new ParquetWriterTrust(true, true, true);
      // It compared all bytes of a decimal as signed, and counted no NULLs in a dictionary.
      case "parquet-cpp", "parquet-cpp-arrow" ->
          new ParquetWriterTrust(true, major >= 4, major >= 6);
      // Polars merges the bounds of its pages' decimals as unsigned bytes.
      case "Polars", "parquet-rs", "parquet-mr-trino", "impala" ->
          new ParquetWriterTrust(true, false, false);
      default -> new ParquetWriterTrust(false, false, false);
    };
  }
}
