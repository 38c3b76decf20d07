package io.stowage.coordinator.external;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import io.stowage.storage.external.ExternalFileSummary;
import io.stowage.storage.external.ExternalFileSummary.FoundColumn;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The union, by name, of the columns of some files. If Monday's file has {@code id INTEGER, note
 * TEXT} and Tuesday's has {@code id BIGINT, weight DOUBLE}, it is {@code id BIGINT, note TEXT,
 * weight DOUBLE}.
 *
 * <p>Every file is looked at, since a column that only a few have would otherwise be lost without a
 * word. Where the user has declared all columns, a sample is enough for the estimates.
 */
final class ExternalSchemaInference {
  private static final int SAMPLED_FILES = 32;
  private static final int FILES_AT_ONCE = 32;

  /** The text of all CSV files together from which types are inferred, besides a batch of each. */
  private static final long SAMPLE_BYTES = 16 << 20;

  private static final int MOST_CACHED_COLUMNS = 200_000;

  private record CacheKey(
      Location location, StoredObject file, ExternalFileFormat format, long sampleBytes) {}

  /** A statement is bound when it is described, and again for each attempt. */
  private static final Cache<CacheKey, ExternalFileSummary> SUMMARIES =
      CacheBuilder.newBuilder()
          .maximumWeight(MOST_CACHED_COLUMNS)
          .weigher((CacheKey _, ExternalFileSummary summary) -> 4 + summary.columns().size())
          .build();

  /** What the files seen so far say of one column. */
  static final class InferredColumn {
    private List<DataType> types = List.of();
    private Optional<String> problem = Optional.empty();
    private Optional<String> conflict = Optional.empty();
    private double bytes;

    /** Empty if it has only NULLs. */
    Optional<DataType> type() {
      return types.stream().findFirst();
    }

    /** Why it cannot be read at all. */
    Optional<String> problem() {
      return problem;
    }

    /** Why it cannot be read unless it is given a type. */
    Optional<String> conflict() {
      return conflict;
    }
  }

  private final boolean isText;
  private final Map<String, InferredColumn> columns = new LinkedHashMap<>();
  private final Set<StoredObject> unsplittable = new HashSet<>();
  private int files;
  private long rows;
  private long bytes;
  private boolean sawAllRows = true;

  private ExternalSchemaInference(boolean isText) {
    this.isText = isText;
  }

  static ExternalSchemaInference of(
      Location location, List<StoredObject> all, ExternalReadOptions options) {
    ExternalFileFormat format = options.format();
    boolean isText = format instanceof ExternalFileFormat.Csv;
    int count = options.declaresAllColumns() ? Math.min(SAMPLED_FILES, all.size()) : all.size();
    List<StoredObject> chosen =
        IntStream.range(0, count)
            .mapToObj(i -> all.get((int) ((long) i * all.size() / count)))
            .toList();
    boolean sampled =
        options.declaresAllColumns()
            || all.stream().mapToLong(StoredObject::size).sum() > SAMPLE_BYTES;
    long sampleBytes =
        !isText || options.declaresAllColumns() ? 0 : sampled ? SAMPLE_BYTES / count : SAMPLE_BYTES;
    ObjectStore store = ObjectStore.of(location);
    ExternalSchemaInference schema = new ExternalSchemaInference(isText);
    chosen.stream()
        .gather(
            Gatherers.mapConcurrent(
                FILES_AT_ONCE,
                file ->
                    Map.entry(
                        file, summary(store, new CacheKey(location, file, format, sampleBytes)))))
        .forEachOrdered(each -> schema.add(each.getKey(), each.getValue()));
    return schema;
  }

  private static ExternalFileSummary summary(ObjectStore store, CacheKey key) {
    ExternalFileSummary summary = SUMMARIES.getIfPresent(key);
    if (summary == null) {
      summary = ExternalFileSummary.read(store, key.file(), key.format(), key.sampleBytes());
      if (!key.file().version().isEmpty()) {
        SUMMARIES.put(key, summary);
      }
    }
    return summary;
  }

  private void add(StoredObject file, ExternalFileSummary summary) {
    RowSizeAndCancellationGuard.checkCancelled();
    files++;
    rows += summary.rows();
    bytes += file.size();
    sawAllRows &= summary.complete();
    if (!summary.splittable()) {
      unsplittable.add(file);
    }
    for (int c = 0; c < summary.columns().size(); c++) {
      FoundColumn found = summary.columns().get(c);
      InferredColumn column = columns.computeIfAbsent(found.name(), _ -> new InferredColumn());
      column.bytes += (double) summary.bytesPerRow().get(c) * summary.rows();
      column.problem = column.problem.or(() -> found.problem().map(why -> file.url() + ": " + why));
      merge(column, found, file);
    }
  }

  private void merge(InferredColumn column, FoundColumn found, StoredObject file) {
    if (column.types.isEmpty() || found.types().isEmpty()) {
      column.types = column.types.isEmpty() ? found.types() : column.types;
    } else if (isText) {
      column.types = column.types.stream().filter(found.types()::contains).toList();
    } else {
      DataType before = column.types.getFirst();
      DataType own = found.types().getFirst();
      Optional<DataType> both = widened(before, own).or(() -> widened(own, before));
      column.types = List.of(both.orElse(before));
      if (both.isEmpty() && column.conflict.isEmpty()) {
        column.conflict =
            Optional.of(
                "column \"%s\" is %s in %s, and %s in the files before it"
                    .formatted(found.name(), own, file.url(), before));
      }
    }
  }

  /** A type that holds all values of both exactly, if it is of the second one's kind. */
  private static Optional<DataType> widened(DataType from, DataType to) {
    if (to.kind() == DataType.Kind.DECIMAL && (from.isInteger() || from.kind() == to.kind())) {
      int scale = Math.max(from.scale(), to.scale());
      int precision = scale + Math.max(wholeDigits(from), wholeDigits(to));
      return precision <= DataType.MAX_PRECISION
          ? Optional.of(DataType.decimal(precision, scale))
          : Optional.empty();
    }
    boolean fits =
        from.equals(to)
            || (from.isInteger()
                && (to.isInteger() || to.equals(DataType.DOUBLE))
                && from.width() < to.width())
            || (from.equals(DataType.REAL) && to.equals(DataType.DOUBLE))
            || (from.equals(DataType.BYTEA) && to.equals(DataType.TEXT))
            || (from.equals(DataType.DATE) && to.equals(DataType.TIMESTAMP))
            || (from.isDateOrTime() && to.equals(DataType.TIMESTAMPTZ));
    return fits ? Optional.of(to) : Optional.empty();
  }

  private static int wholeDigits(DataType type) {
    return type.isInteger()
        ? Long.toString(Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * type.width())).length()
        : type.precision() - type.scale();
  }

  /** By name, in the order in which they first appear. */
  Map<String, InferredColumn> columns() {
    return columns;
  }

  int filesSeen() {
    return files;
  }

  /** Whether the types hold for every row of the files that were seen. */
  boolean sawAllRows() {
    return sawAllRows;
  }

  /**
   * A text file that was not looked at may be compressed, unless its name or the others' say no.
   */
  boolean isSplittable(StoredObject file, boolean sawAllFiles) {
    return (sawAllFiles || !isText) ? !unsplittable.contains(file) : unsplittable.isEmpty();
  }

  /** An estimate of the rows in so many bytes of files. */
  long rowsIn(long fileBytes) {
    return (long) Math.ceil((double) rows * fileBytes / Math.max(1, bytes));
  }

  /** An estimate of a column's uncompressed bytes in a row. */
  double bytesPerRow(String column) {
    InferredColumn inferred = columns.get(column);
    return inferred == null ? 0 : inferred.bytes / Math.max(1, rows);
  }
}
