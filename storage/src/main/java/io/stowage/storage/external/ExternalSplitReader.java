package io.stowage.storage.external;

import io.stowage.columns.function.DeclaredTypeFitter;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.FieldSelection;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads some fields of one split of an external table, in the table's types. Every error names the
 * file. For one thread.
 */
public final class ExternalSplitReader implements AutoCloseable {
  private final String url;
  private final Optional<ObjectReader> object;
  private final FileColumnReader file;
  private final List<ExternalColumn> columns;
  private final List<Optional<Value>> constants;
  private final Optional<DeletedPositions> deleted;
  private final StoredValueConverter converter;

  private ExternalSplitReader(
      String url,
      Optional<ObjectReader> object,
      FileColumnReader file,
      List<ExternalColumn> columns,
      List<Optional<Value>> constants,
      Optional<DeletedPositions> deleted,
      StoredValueConverter converter) {
    this.converter = converter;
    this.deleted = deleted;
    this.url = url;
    this.object = object;
    this.file = file;
    this.columns = columns;
    this.constants = constants;
  }

  /** Opens a reader of all rows. */
  public static ExternalSplitReader open(
      ExternalSource source, ExternalSplit split, List<Integer> fields) {
    return open(source, split, fields, _ -> true);
  }

  /**
   * Opens a reader that may skip rows.
   *
   * @param fields the positions of the source's columns to read
   * @param mayMatch whether any row is wanted of those with the given bounds, which are asked for
   *     by position in {@code fields}
   */
  public static ExternalSplitReader open(
      ExternalSource source,
      ExternalSplit split,
      List<Integer> fields,
      Predicate<IntFunction<MinMaxStatistics>> mayMatch) {
    return open(
        source,
        split,
        fields,
        mayMatch,
        _ -> FieldSelection.WHOLE,
        () -> ObjectStore.of(source.location()).open(split.file().object()));
  }

  /**
   * As the other, for a file that {@code opener} may have begun to fetch.
   *
   * @param selections what is needed of each nested field, by its position in {@code fields}
   */
  public static ExternalSplitReader open(
      ExternalSource source,
      ExternalSplit split,
      List<Integer> fields,
      Predicate<IntFunction<MinMaxStatistics>> mayMatch,
      IntFunction<FieldSelection> selections,
      Supplier<ObjectReader> opener) {
    boolean ofBadLines =
        source.format() instanceof CsvReadOptions options && options.returnsBadLines();
    List<ExternalColumn> all =
        ofBadLines
            ? CsvBadLines.FIELDS.stream()
                .map(field -> new ExternalColumn(field.name(), field.type()))
                .toList()
            : source.columns();
    List<ExternalColumn> columns = fields.stream().map(all::get).toList();
    List<Optional<Value>> constants =
        fields.stream()
            .map(field -> Optional.ofNullable(split.file().constants().get(field)))
            .toList();
    Optional<DeletedPositions> deleted =
        Optional.of(split.file().deletes())
            .filter(files -> !files.isEmpty())
            .map(files -> DeletedPositions.of(source.location(), files));
    var converter = new StoredValueConverter(source.conventions().zone());
    String url = split.file().object().url();
    if (source.format() instanceof ExternalFileFormat.PostgresRows rows) {
      var reader = new PostgresRowReader(source, rows, split.file().object(), columns);
      return new ExternalSplitReader(
          url, Optional.empty(), reader, columns, constants, deleted, converter);
    }
    ObjectReader object = opener.get();
    try {
      FileColumnReader file =
          switch (source.format()) {
            case ExternalFileFormat.Parquet _ ->
                new ParquetSplitReader(object, split, source, columns, selections, mayMatch);
            case ExternalFileFormat.JsonLines _ ->
                new JsonLinesSplitReader(object, split, source, columns);
            case CsvReadOptions csv when ofBadLines ->
                new CsvBadLineReader(object, split, source, csv, fields);
            case CsvReadOptions csv -> new CsvSplitReader(object, split, source, csv, columns);
            case ExternalFileFormat.Csv _, ExternalFileFormat.PostgresRows _ ->
                throw new IllegalArgumentException("no file is read in this format");
          };
      return new ExternalSplitReader(
          url, Optional.of(object), file, columns, constants, deleted, converter);
    } catch (RuntimeException e) {
      object.close();
      throw e;
    }
  }

  /** The next rows, at least one, or null at the end. */
  public @Nullable Batch next() {
    Batch stored = nextUndeleted();
    if (stored == null) {
      return null;
    }
    List<Vector> vectors = new ArrayList<>();
    int next = 0;
    for (int c = 0; c < columns.size(); c++) {
      DataType type = columns.get(c).type();
      Optional<DataType> storedType = file.typeOf(c);
      vectors.add(
          storedType.isEmpty()
              ? Vector.constant(
                  type,
                  constants.get(c).orElse(columns.get(c).iceberg().initialValue()),
                  stored.rows())
              : converted(c, storedType.get(), stored.project(next++)));
    }
    return Batch.of(stored.rows(), vectors);
  }

  private @Nullable Batch nextUndeleted() {
    for (Batch batch = file.next(); batch != null; batch = file.next()) {
      Batch kept = deleted.isPresent() ? deleted.get().remove(batch, file.position()) : batch;
      if (kept.rows() > 0) {
        return kept;
      }
    }
    return null;
  }

  /** An estimate of the memory that its buffers take. */
  public long retainedBytes() {
    return file.retainedBytes() + deleted.map(DeletedPositions::retainedBytes).orElse(0L);
  }

  private Vector converted(int c, DataType storedType, Batch stored) {
    ExternalColumn column = columns.get(c);
    try {
      if (column.guessed() && !FileTypeUnion.holds(column.type(), storedType)) {
        throw new StowageException(
            SqlState.FALSE_FILE_CLAIM,
            "it is %s, unlike in the files that were sampled".formatted(storedType));
      }
      Vector typed =
          storedType.heldAs().equals(column.type().heldAs())
              ? stored.column(0)
              : converter.convert(stored, storedType, column);
      // A reader gives a jsonb only if it has written that itself.
      boolean isFitted =
          storedType.equals(column.type())
              && StoredValueConverter.scalarOf(storedType).equals(DataType.JSONB);
      Vector values = isFitted ? typed : DeclaredTypeFitter.fit(typed, column.type());
      return constants.get(c).map(only -> agreeing(only, values, column.type())).orElse(values);
    } catch (StowageException e) {
      throw ParquetFileColumns.inColumn(url, column.name(), e);
    }
  }

  /** Files are skipped by their constants, so a file that stores such a field too must agree. */
  private Vector agreeing(Value constant, Vector values, DataType type) {
    boolean mayLack = file.rowsMayLackColumns();
    for (int row = 0; row < values.size(); row++) {
      boolean lacks = mayLack && values.isNull(row);
      if (!lacks && Value.compare(values.value(row, type), constant) != 0) {
        throw new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "it has other values than the file's folder or partition names; rename the folder or the column");
      }
    }
    return mayLack ? Vector.constant(type, constant, values.size()) : values;
  }

  @Override
  public void close() {
    try {
      file.close();
    } finally {
      object.ifPresent(ObjectReader::close);
    }
  }
}
