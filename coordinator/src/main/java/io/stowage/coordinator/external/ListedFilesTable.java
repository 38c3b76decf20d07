package io.stowage.coordinator.external;

import io.stowage.coordinator.external.ExternalSchemaInference.InferredColumn;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.FileColumnNames;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.external.TextConventions;
import io.stowage.model.external.ValueConvention;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.storage.external.HivePartitionColumns;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The table of a {@code read_parquet} or {@code read_csv}: the columns of its files, and then those
 * that their {@code name=value} folders add. A column that cannot be read is an error only for a
 * query that reads it.
 */
final class ListedFilesTable implements ExternalTable {
  /** Files say nothing of distinct values, so each is taken to repeat this often. */
  private static final int ROWS_PER_VALUE = 10;

  /** Dictionary encoding hides the length of texts, which are taken to be no shorter than this. */
  private static final int LEAST_TEXT_BYTES = 8;

  /** What the column of a file's URL is called in the files, none of which has it. */
  private static final String NO_STORED_NAME = "\0filename";

  private final ExternalReadOptions options;
  private final ExternalSchemaInference schema;
  private final Optional<HivePartitionColumns> folders;
  private final Location location;
  private final List<String> starts;
  private final List<Field> fields = new ArrayList<>();
  private final List<ExternalColumn> columns = new ArrayList<>();
  private final Map<String, ValueConvention> conventions = new HashMap<>();
  private final List<String> notes = new ArrayList<>();
  private final List<ExternalFile> files;
  private final Table table;
  private final List<String> paths;
  private final boolean sawAllFiles;
  private final boolean maySplit;
  private final SqlTimeZone zone = SqlTimeZone.current();

  private ListedFilesTable(
      ExternalTableName call,
      ExternalReadOptions options,
      Location location,
      List<String> starts,
      List<StoredObject> objects,
      List<String> unlisted,
      CsvTrust trust,
      LongSupplier nanos) {
    this.options = options;
    this.location = location;
    this.starts = starts;
    this.schema = new ExternalSchemaInference(location, objects, options, nanos);
    this.paths =
        Stream.concat(objects.stream().map(StoredObject::url), unlisted.stream())
            .map(this::pathOf)
            .toList();
    this.folders =
        options.hivePartitioning()
            ? Optional.of(HivePartitionColumns.ofPaths(paths))
            : Optional.empty();
    schema.readUntil(
        () -> unknownName().isEmpty(),
        trust == CsvTrust.NOTHING
            || (options.isJson()
                && (trust != CsvTrust.SAMPLE_AND_CUTS
                    || ExternalReadOptions.allowsSlowPlanning(call))));
    this.sawAllFiles = schema.filesSeen() == paths.size();
    chooseColumns(call);
    this.maySplit = trust == CsvTrust.SAMPLE_AND_CUTS || options.csv().isEmpty();
    this.files = filesOf(objects);
    this.table = tableOf(call.toString(), files);
  }

  /**
   * Lists the files, and reads as many as it takes to know their columns.
   *
   * @param starts the folders below which the names of folders add columns
   */
  static ExternalTable open(
      ExternalTableName call,
      Supplier<List<StoredObject>> listing,
      Location location,
      List<String> starts,
      CsvTrust trust,
      LongSupplier nanos) {
    ExternalReadOptions options = ExternalReadOptions.of(call);
    List<StoredObject> objects = listing.get();
    ExternalTable rows =
        new ListedFilesTable(call, options, location, starts, objects, List.of(), trust, nanos);
    return options.csv().filter(CsvReadOptions::returnsBadLines).isPresent()
        ? BadLinesTable.of(rows, objects)
        : rows;
  }

  /** The table of a few files that stand for others, whose URLs are like {@code unlisted}. */
  static ListedFilesTable ofSample(
      ExternalTableName call,
      Location location,
      List<StoredObject> sample,
      List<String> unlisted,
      LongSupplier nanos) {
    return new ListedFilesTable(
        call,
        ExternalReadOptions.of(call),
        location,
        List.of(location.url()),
        sample,
        unlisted,
        CsvTrust.SAMPLE_AND_CUTS,
        nanos);
  }

  /** Throws unless the folders of more files add the same columns, with the same types. */
  void requireSameFolders(List<StoredObject> objects) {
    List<String> more =
        Stream.concat(paths.stream(), objects.stream().map(object -> pathOf(object.url())))
            .toList();
    if (!HivePartitionColumns.ofPaths(more).fields().equals(folderFields())) {
      throw new StowageException(
          SqlState.FALSE_FILE_CLAIM,
          "some folders name values of other types than the sampled ones");
    }
  }

  List<ExternalFile> filesOf(List<StoredObject> objects) {
    return objects.stream()
        .map(
            object ->
                new ExternalFile(
                    object,
                    schema.rowsIn(object.size()),
                    constantsOf(object),
                    maySplit && schema.isSplittable(object, sawAllFiles)))
        .toList();
  }

  Table tableOf(String name, List<ExternalFile> all) {
    long bytes = all.stream().mapToLong(file -> file.object().size()).sum();
    return Table.external(
        name, fields, ExternalTable.unclaimedLayout(bytes), estimate(all, schema.rowsIn(bytes)));
  }

  /** The name of each column that the table may have, and its name in the files or folders. */
  private Map<String, String> availableColumns() {
    Map<String, String> available = new LinkedHashMap<>();
    boolean byPosition = schema.lacksNames() && options.givesNames();
    for (String stored : schema.columns().keySet()) {
      boolean renamed = byPosition && available.size() < options.columns().size();
      available.put(
          renamed ? options.columns().get(available.size()) : schema.spellingOf(stored), stored);
    }
    if (schema.hasOnlyEmptyFiles()) {
      options.columns().forEach(name -> available.put(name, name));
    }
    folderFields().forEach(field -> available.putIfAbsent(field.name(), field.name()));
    if (options.isJson() && !schema.sawAllRows()) {
      // A key may first appear after the sample.
      new FileColumnNames(available.keySet())
          .respell(List.copyOf(options.types().keySet()))
          .forEach(name -> available.putIfAbsent(name, name));
    }
    Iterator<String> asInOptions =
        new FileColumnNames(namesInOptions().distinct().toList())
            .respell(List.copyOf(available.keySet()))
            .iterator();
    Map<String, String> respelled = new LinkedHashMap<>();
    available.values().forEach(stored -> respelled.put(asInOptions.next(), stored));
    return respelled;
  }

  private Stream<String> namesInOptions() {
    return Stream.of(options.columns(), options.types().keySet(), options.excluded())
        .flatMap(Collection::stream);
  }

  /** A name in the options that no file which has been looked at has. */
  private Optional<String> unknownName() {
    Map<String, String> available = availableColumns();
    return namesInOptions().filter(name -> !available.containsKey(name)).findFirst();
  }

  private void chooseColumns(ExternalTableName call) {
    Map<String, String> available = availableColumns();
    unknownName()
        .ifPresent(
            name -> {
              throw new StowageException(
                  SqlState.UNDEFINED_COLUMN,
                  "no file of %s has a column \"%s\"; they have %s"
                      .formatted(call.urls().getFirst(), name, available.keySet()));
            });
    for (String name : options.columns().isEmpty() ? available.keySet() : options.columns()) {
      if (!options.excluded().contains(name)) {
        addColumn(name, Objects.requireNonNull(available.get(name)));
      }
    }
    call.filenameColumn().ifPresent(this::addFilename);
    if (fields.isEmpty()) {
      throw new StowageException(
          SqlState.BAD_COPY_FILE_FORMAT,
          call.urls().getFirst()
              + (available.isEmpty()
                  ? " is empty, so its columns are unknown"
                  : " has no columns to read"));
    }
    Field.requireFewEnough(fields);
  }

  private void addFilename(String name) {
    if (name.isEmpty() || fields.stream().anyMatch(field -> field.name().equals(name))) {
      throw new StowageException(
          SqlState.DUPLICATE_COLUMN,
          "the column of the file's URL cannot be called \"%s\"; choose another name, as in filename => 'source'"
              .formatted(name));
    }
    fields.add(new Field(name, DataType.TEXT));
    columns.add(new ExternalColumn(NO_STORED_NAME, DataType.TEXT));
  }

  private void addColumn(String name, String stored) {
    Optional<DataType> inFiles =
        inferred(stored)
            .flatMap(schema::typeOf)
            .map(found -> suitsFolders(stored, found) ? found : DataType.TEXT);
    boolean isInferred = !options.types().containsKey(name);
    Optional<DataType> declared = Optional.ofNullable(options.types().get(name));
    Optional<DataType> inFolders =
        folderFields().stream().filter(it -> it.name().equals(stored)).map(Field::type).findFirst();
    DataType type =
        declared

            // A VARCHAR(n) is read as TEXT, which changes no value.
            .map(it -> it.unmodified().equals(CharacterType.VARCHAR) ? DataType.TEXT : it)
            .or(() -> inFiles)
            .or(() -> inFolders)
            .orElse(DataType.TEXT);
    boolean guessed =
        isInferred
            && inFolders.isEmpty()
            && (options.csv().isPresent() ? needsChecks(stored, inFiles) : isSampled());
    inferred(stored).ifPresent(column -> noteReading(name, stored, column, type));
    fields.add(new Field(name, type));
    columns.add(
        new ExternalColumn(
            stored,
            type,
            OptionalInt.empty(),
            guessed,
            options.unrounded().contains(name),
            ExternalColumn.IcebergDetails.NONE));
  }

  /** In CSV an empty text suits any type, but in the name of a folder it does not. */
  private boolean suitsFolders(String stored, DataType type) {
    return options.csv().isEmpty()
        || folderFields().stream().noneMatch(field -> field.name().equals(stored))
        || type.equals(DataType.TEXT)
        || paths.stream()
            .map(path -> HivePartitionColumns.textsOf(path).get(stored))
            .noneMatch(Optional.of("")::equals);
  }

  /** Any value suits a column that is known to be text, and all that were seen may be plain. */
  private boolean needsChecks(String stored, Optional<DataType> inFiles) {
    boolean sawAllRows = sawAllFiles && schema.sawAllRows();
    if (inFiles.isEmpty()) {
      return !sawAllRows;
    }
    return !inFiles.get().equals(DataType.TEXT)
        && !(sawAllRows && inferred(stored).orElseThrow().tally().isPlain());
  }

  private void noteReading(String name, String stored, InferredColumn column, DataType type) {
    ValueConvention convention = schema.conventionOf(column, type);
    if (convention != ValueConvention.UNDECIDED) {
      conventions.put(stored, convention);
    }
    schema
        .remarksOn(column, type, options.types().containsKey(name))
        .forEach(it -> notes.add("The column %s %s.".formatted(SqlIdentifiers.quote(name), it)));
  }

  @Override
  public List<String> notices() {
    return Stream.concat(schema.notes().stream(), notes.stream()).toList();
  }

  @Override
  public List<String> notes() {
    List<String> sampling =
        sawAllFiles || options.declaresAllColumns()
            ? List.of()
            : List.of(
                "The columns are those of %d sampled files; slow_planning => true opens all."
                    .formatted(schema.filesSeen()));
    if (options.csv().isEmpty()) {
      return sampling;
    }
    String types =
        fields.stream()
            .map(field -> SqlIdentifiers.quote(field.name()) + " " + field.type())
            .collect(Collectors.joining(", ", "The columns are ", "."));
    return Stream.of(sampling, schema.notes(), List.of(types), notes)
        .flatMap(List::stream)
        .toList();
  }

  private Optional<InferredColumn> inferred(String stored) {
    return Optional.ofNullable(schema.columns().get(stored));
  }

  private List<Field> folderFields() {
    return folders.map(HivePartitionColumns::fields).orElse(List.of());
  }

  /** The folders above a start, such as those of the location's own URL, name no columns. */
  private String pathOf(String url) {
    return url.substring(
        starts.stream()
            .filter(start -> ExternalUrls.isUnder(url, start))
            .mapToInt(String::length)
            .max()
            .orElse(0));
  }

  private Map<Integer, Value> constantsOf(StoredObject object) {
    Map<Integer, Value> ofName =
        columns.getLast().name().equals(NO_STORED_NAME)
            ? Map.of(columns.size() - 1, new Value.Text(object.url()))
            : Map.of();
    if (folderFields().isEmpty()) {
      return ofName;
    }
    Map<String, Optional<String>> texts = HivePartitionColumns.textsOf(pathOf(object.url()));
    Map<Integer, Value> constants = new HashMap<>(ofName);
    for (int c = 0; c < columns.size(); c++) {
      ExternalColumn column = columns.get(c);
      Optional<String> text = texts.get(column.name());
      try {
        if (text != null) {
          constants.put(c, text.map(it -> parse(column, it)).orElse(Value.NULL));
        }
      } catch (StowageException e) {
        throw new StowageException(
            e.state(), "a folder of %s: %s".formatted(object.url(), e.getMessage()), e);
      }
    }
    return constants;
  }

  private static Value parse(ExternalColumn column, String text) {
    return column.unrounded()
        ? ValueTextFormat.parseExactly(column.type(), text)
        : ValueTextFormat.parse(column.type(), text);
  }

  private TableStatistics estimate(List<ExternalFile> files, long rows) {
    List<FieldStatistics> statistics = new ArrayList<>();
    for (ExternalColumn column : columns) {
      int field = statistics.size();
      double text =
          column.type().isByteString()
              ? Math.max(LEAST_TEXT_BYTES, schema.bytesPerRow(column.name()))
              : 0;
      long distinct =
          files.getFirst().constants().containsKey(field)
              ? files.stream().map(file -> file.constants().get(field)).distinct().count()
              : column.type().equals(DataType.BOOLEAN) ? 2 : Math.ceilDiv(rows, ROWS_PER_VALUE);
      long bytes = Math.round(rows * (column.type().width() + text));
      statistics.add(new FieldStatistics(0, bytes, distinct, Value.NULL, Value.NULL, List.of()));
    }
    return new TableStatistics(rows, 0, files.size(), statistics);
  }

  @Override
  public Table table() {
    return table;
  }

  @Override
  public boolean makesClaims() {
    return (isSampled() && !options.declaresAllColumns()) || cutsText(files);
  }

  /** Whether a file, or a line of JSON, may have a column or a type that planning has not seen. */
  private boolean isSampled() {
    return !sawAllFiles || (options.isJson() && !schema.sawAllRows());
  }

  boolean cutsText(List<ExternalFile> read) {
    return options.csv().isPresent()
        && read.stream()
            .anyMatch(file -> file.splittable() && file.object().size() > SMALLEST_PIECE);
  }

  @Override
  public ExternalSource source() {
    return new ExternalSource(
        location,
        options.format(),
        columns,
        List.copyOf(schema.columns().keySet()),
        new TextConventions(conventions, schema.delimiters(), zone.name()),
        isSampled() && options.columns().isEmpty(),
        options.isOfCopy());
  }

  @Override
  public List<ExternalFile> files(Scan scan) {
    scan.fields().forEach(this::requireReadable);
    return ConstantColumnPruner.prune(files, scan);
  }

  void requireReadable(int field) {
    String name = fields.get(field).name();
    String quoted = SqlIdentifiers.quote(name).replace("'", "''");
    Optional<InferredColumn> column = inferred(columns.get(field).name());
    Optional<String> problem = column.flatMap(InferredColumn::problem);
    if (problem.isPresent()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s, by selecting only other columns, with exclude => '%s', or with import --exclude"
              .formatted(problem.get(), quoted));
    }
    Optional<String> day = column.flatMap(it -> it.tally().dayNumber(name));
    if (day.isPresent() && !options.types().containsKey(name)) {
      throw new StowageException(
          SqlState.INVALID_DATETIME_FORMAT,
          "%s, column %s: numbers such as %s may be a spreadsheet's dates; convert them with types => '%s DATE', or keep them with types => '%s %s'"
              .formatted(
                  files.getFirst().object().url(),
                  name,
                  day.get(),
                  quoted,
                  quoted,
                  fields.get(field).type()));
    }
    Optional<String> conflict = column.flatMap(InferredColumn::conflict);
    if (conflict.isPresent() && !options.types().containsKey(name)) {
      throw new StowageException(
          SqlState.DATATYPE_MISMATCH,
          "%s; choose a type, as in types => '%s TEXT', or leave it out with exclude => '%s'"
              .formatted(conflict.get(), quoted, quoted));
    }
  }
}
