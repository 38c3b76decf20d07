package io.stowage.catalog.schema;

import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * What a table's definition says about its past.
 *
 * @param retentionMillis if it was set by hand, and so is never cut short
 * @param origins the tables whose rows it got by CLONE, directly or not, newest first
 */
public record HistorySettings(OptionalLong retentionMillis, List<Origin> origins) {
  /** A table, and up to which version it had erased what it deleted when the rows were taken. */
  public record Origin(long table, long erasedThrough) {}

  static final HistorySettings NONE = new HistorySettings(OptionalLong.empty(), List.of());

  private static final Duration DEFAULT_RETENTION = Duration.ofDays(1);
  private static final int MOST_ORIGINS = 1000;

  boolean isGuaranteed() {
    return retentionMillis.orElse(0) > 0;
  }

  long retentionOrDefault() {
    return retentionMillis.orElse(DEFAULT_RETENTION.toMillis());
  }

  HistorySettings clonedFrom(Origin source, HistorySettings ofSource) {
    return new HistorySettings(
        retentionMillis,
        Streams.concat(Stream.of(source), ofSource.origins.stream(), origins.stream())
            .distinct()
            .limit(MOST_ORIGINS)
            .toList());
  }
}
