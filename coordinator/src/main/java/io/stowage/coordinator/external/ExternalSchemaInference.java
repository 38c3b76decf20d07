package io.stowage.coordinator.external;

import static io.stowage.storage.external.ExternalFileSummary.SAMPLE_BYTES;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.FileColumnNames;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.external.ValueConvention;
import io.stowage.model.limit.ListingLimit;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import io.stowage.storage.external.CsvColumnTally;
import io.stowage.storage.external.ExternalFileSummary;
import io.stowage.storage.external.ExternalFileSummary.FoundColumn;
import io.stowage.storage.external.FileTypeUnion;
import io.stowage.storage.external.JsonLineTypes;
import io.stowage.storage.objectstore.ObjectStore;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The union, by name, of the columns of some files. If Monday's file has {@code id INTEGER, note
 * TEXT} and Tuesday's has {@code id BIGINT, weight DOUBLE}, it is {@code id BIGINT, note TEXT,
 * weight DOUBLE}. Tuesday's may as well spell it {@code ID}.
 *
 * <p>Every file is looked at, since a column that only a few have would otherwise be lost without a
 * word. Where the user has declared all columns, a sample is enough if it has them all. If there
 * are too many files, a sample stands for them, and the workers hold each file that they read to
 * it.
 */
final class ExternalSchemaInference {
  private static final int SAMPLED_FILES = 32;
  private static final int FILES_AT_ONCE = 32;
  private static final Duration PLANNING_TIME = Duration.ofSeconds(3);

  /** So long is a declared name looked for among too many files. */
  private static final Duration TIME_TO_SEARCH = Duration.ofSeconds(2);

  /** So many files show the store's pace, and so many more then stand for all the others. */
  private static final int FILES_TO_JUDGE = 128;

  /**
   * If so few are slow to open, that is the fault of the store or the machine, and not the query's.
   */
  private static final int ALWAYS_OPENED_FILES = 900;

  /**
   * An idle machine opens about so many in time. Up to here only a slow store has its files
   * sampled, and never a coordinator that is busy or was paused.
   */
  private static final int FILES_OF_AN_IDLE_MACHINE = 20_000;

  private static final int MOST_NOTES = 20;
  private static final int MOST_CACHED_COLUMNS = 200_000;

  /** A column of CSV takes as much memory as so many of Parquet. */
  private static final int TALLY_WEIGHT = 6;

  private record CacheKey(
      Location location, StoredObject file, ExternalFileFormat format, long sampleBytes) {}

  /** A statement is bound when it is described, and again for each attempt. */
  private static final Cache<CacheKey, ExternalFileSummary> SUMMARIES =
      CacheBuilder.newBuilder()
          .maximumWeight(MOST_CACHED_COLUMNS)
          .weigher(
              (CacheKey key, ExternalFileSummary summary) ->
                  4
                      + summary.columns().size()
                          * (key.format() instanceof CsvReadOptions ? TALLY_WEIGHT : 1))
          .build();

  /** What the files seen so far say of one column. */
  static final class InferredColumn {
    private String name;
    private Optional<DataType> type = Optional.empty();
    private final CsvColumnTally tally = new CsvColumnTally();
    private Optional<String> problem = Optional.empty();
    private Optional<String> conflict = Optional.empty();
    private double bytes;

    private InferredColumn(String name) {
      this.name = name;
    }

    /** For CSV. */
    CsvColumnTally tally() {
      return tally;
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

  private final Location location;
  private final List<StoredObject> all;
  private final ExternalReadOptions options;
  private final LongSupplier nanos;
  private final boolean isText;
  private final Map<String, InferredColumn> columns = new LinkedHashMap<>();
  private final Set<StoredObject> unsplittable = new HashSet<>();
  private final AtomicLong quickestNanos = new AtomicLong(Long.MAX_VALUE);
  private final AtomicInteger cachedFiles = new AtomicInteger();
  private final Map<String, String> notes = new LinkedHashMap<>();

  /** Asked for only after all files have been read. */
  private final Supplier<Set<ValueConvention>> evidence = Suppliers.memoize(this::findEvidence);

  private final BitSet seen = new BitSet();
  private boolean sawNames;
  private int files;
  private long rows;
  private long bytes;
  private boolean sawAllRows = true;

  ExternalSchemaInference(
      Location location, List<StoredObject> all, ExternalReadOptions options, LongSupplier nanos) {
    this.nanos = nanos;
    this.location = location;
    this.all = all;
    this.options = options;
    this.isText = options.csv().isPresent() || options.isJson();
  }

  /** Looks at all files, or at as few as it takes to find the columns that were declared. */
  void readUntil(BooleanSupplier foundDeclaredColumns, boolean readsAllText) {
    boolean declared = options.declaresAllColumns();
    int least = declared ? Math.min(SAMPLED_FILES, all.size()) : all.size();
    boolean sampled = all.stream().mapToLong(StoredObject::size).sum() > SAMPLE_BYTES;
    long someText =
        (declared && !options.isJson()) ? 0 : sampled ? SAMPLE_BYTES / least : SAMPLE_BYTES;
    long sampleBytes = !isText ? 0 : readsAllText ? Long.MAX_VALUE : someText;
    boolean mustBeQuick = !declared && !nanos.equals(ListingLimit.UNTIMED);
    read(spread(least), sampleBytes, () -> mustBeQuick && areTooMany());
    if (!declared) {
      read(
          IntStream.concat(
              spread(Math.min(FILES_TO_JUDGE, all.size())), IntStream.of(all.size() - 1)),
          sampleBytes,
          () -> false);
    }
    if (!foundDeclaredColumns.getAsBoolean()) {
      // A column that only some files have is most often a new one.
      long start = nanos.getAsLong();
      read(
          IntStream.range(0, all.size()).map(i -> all.size() - 1 - i),
          sampleBytes,
          () -> {
            requireInTime(Duration.ofNanos(nanos.getAsLong() - start));
            return foundDeclaredColumns.getAsBoolean();
          });
    }
  }

  private IntStream spread(int count) {
    return IntStream.range(0, count).map(i -> (int) ((long) i * all.size() / count));
  }

  private void read(IntStream positions, long sampleBytes, BooleanSupplier isEnough) {
    ObjectStore store = ObjectStore.of(location);
    var _ =
        positions
            .distinct()
            .filter(position -> !seen.get(position))
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    FILES_AT_ONCE,
                    position ->
                        Map.entry(
                            position,
                            summary(
                                store,
                                new CacheKey(
                                    location, all.get(position), options.format(), sampleBytes)))))
            .anyMatch(
                each -> {
                  seen.set(each.getKey());
                  add(all.get(each.getKey()), each.getValue());
                  return isEnough.getAsBoolean();
                });
  }

  private void requireInTime(Duration spent) {
    if (spent.compareTo(TIME_TO_SEARCH) > 0 && areTooMany()) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "looking for columns in the %,d files from %s on would take more than %d s; %s, or name fewer files with a glob or a subfolder%s"
              .formatted(
                  all.size(),
                  all.getFirst().url(),
                  PLANNING_TIME.toSeconds(),
                  options.declaresAllColumns()
                      ? "check the declared names against " + columns.keySet()
                      : "declare them all, as in columns => 'id BIGINT, name TEXT'",
                  ListingLimit.OR_WAIT));
    }
  }

  /** Load only ever adds to the time of a request, so the quickest shows the store's own pace. */
  private boolean areTooMany() {
    long quickest = quickestNanos.get();
    return files >= FILES_TO_JUDGE
        && (all.size() > FILES_OF_AN_IDLE_MACHINE
            || (files - cachedFiles.get() >= FILES_TO_JUDGE
                && areTooManyToOpen(all.size(), quickest)));
  }

  /** Whether planning has no time to open so many files, if a request takes so long. */
  static boolean areTooManyToOpen(long files, long requestNanos) {
    return files > FILES_OF_AN_IDLE_MACHINE
        || (files > ALWAYS_OPENED_FILES
            && (double) files / FILES_AT_ONCE * requestNanos > PLANNING_TIME.toNanos());
  }

  private ExternalFileSummary summary(ObjectStore store, CacheKey key) {
    // Once a job has needed all lines, a statement must be described with the types that it gets.
    CacheKey ofAllLines = new CacheKey(key.location(), key.file(), key.format(), Long.MAX_VALUE);
    boolean knowsAllLines = options.isJson() && SUMMARIES.asMap().containsKey(ofAllLines);
    ExternalFileSummary summary = SUMMARIES.getIfPresent(knowsAllLines ? ofAllLines : key);
    if (summary != null) {
      cachedFiles.incrementAndGet();
    } else {
      long start = nanos.getAsLong();
      summary = ExternalFileSummary.read(store, key.file(), key.format(), key.sampleBytes());
      quickestNanos.accumulateAndGet(nanos.getAsLong() - start, Math::min);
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
    sawNames |= summary.named();
    if (notes.size() < MOST_NOTES) {
      summary.notes().forEach(note -> notes.putIfAbsent(note, file.url()));
    }
    List<String> names = summary.columns().stream().map(FoundColumn::name).toList();
    if (!columns.keySet().containsAll(names)) {
      names = new FileColumnNames(columns.keySet()).respellFile(file.url(), names);
    }
    for (int c = 0; c < names.size(); c++) {
      FoundColumn found = summary.columns().get(c);
      InferredColumn column = columns.computeIfAbsent(names.get(c), InferredColumn::new);
      if (!column.name.equals(found.name()) && found.name().matches("[\\p{Ll}\\d_]+")) {
        column.name = found.name();
      }
      column.bytes += (double) summary.bytesPerRow().get(c) * summary.rows();
      column.problem = column.problem.or(() -> found.problem().map(why -> file.url() + ": " + why));
      found.tally().ifPresent(column.tally::addAll);
      found.type().ifPresent(own -> widen(column, own, file));
    }
  }

  private void widen(InferredColumn column, DataType own, StoredObject file) {
    DataType before = column.type.orElse(own);
    Optional<DataType> both =
        options.isJson()
            ? Optional.of(JsonLineTypes.union(before, own))
            : FileTypeUnion.of(before, own);
    column.type = both.or(() -> Optional.of(before));
    if (both.isEmpty() && column.conflict.isEmpty()) {
      column.conflict =
          Optional.of(
              "column \"%s\" is %s in %s, and %s in the files before it"
                  .formatted(column.name, own, file.url(), before));
    }
  }

  /** By the name with which each first appears, and in that order. */
  Map<String, InferredColumn> columns() {
    return columns;
  }

  /** Of a column's spellings, one that needs no quotes is preferred. */
  String spellingOf(String stored) {
    String name = Objects.requireNonNull(columns.get(stored)).name;
    return columns.containsKey(name) ? stored : name;
  }

  /** Empty if the column has only NULLs. */
  Optional<DataType> typeOf(InferredColumn column) {
    return options
        .csv()
        .flatMap(csv -> column.tally.type(csv, evidence.get()))
        .or(() -> column.type);
  }

  ValueConvention conventionOf(InferredColumn column, DataType type) {
    return options
        .csv()
        .map(csv -> column.tally.convention(type, csv, evidence.get()))
        .orElse(ValueConvention.UNDECIDED);
  }

  List<String> remarksOn(InferredColumn column, DataType type, boolean isDeclared) {
    return options
        .csv()
        .map(csv -> column.tally.remarks(type, isDeclared, csv, evidence.get()))
        .orElse(List.of());
  }

  /** Between commas, a "1,2" that is declared to be text says nothing about decimal marks. */
  private Set<ValueConvention> findEvidence() {
    List<String> texts =
        new FileColumnNames(columns.keySet())
            .respell(
                List.copyOf(Maps.filterValues(options.types(), DataType::isByteString).keySet()));
    return CsvColumnTally.evidenceIn(
        columns.entrySet().stream()
            .filter(
                it ->
                    !texts.contains(it.getKey())
                        || !it.getValue().tally.delimiters().equals(Set.of(',')))
            .map(it -> it.getValue().tally)
            .toList());
  }

  /** Those of the CSV files that were seen. */
  String delimiters() {
    return columns.values().stream()
        .flatMap(column -> column.tally.delimiters().stream())
        .distinct()
        .sorted()
        .map(String::valueOf)
        .collect(Collectors.joining());
  }

  /** Whether the files are CSV without a header. */
  boolean lacksNames() {
    return options.csv().filter(csv -> csv.deniesHeader() || !columns.isEmpty()).isPresent()
        && !sawNames;
  }

  /** Whether all files are known to be CSV without a header or a row, which suit any columns. */
  boolean hasOnlyEmptyFiles() {
    return lacksNames() && files == all.size() && columns.isEmpty();
  }

  /** What was decided about the files, each with the first file that it holds for. */
  List<String> notes() {
    return notes.entrySet().stream()
        .map(note -> "In %s, %s.".formatted(ExternalUrls.nameOf(note.getValue()), note.getKey()))
        .toList();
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
