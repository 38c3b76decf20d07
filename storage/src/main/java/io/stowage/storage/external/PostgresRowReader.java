package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.StoredObject;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads some rows of a PostgreSQL table, by parsing the text of a COPY in the session's zone. */
final class PostgresRowReader implements FileColumnReader {
  private static final long BUFFER_BYTES = 4 << 20;

  /** Their parsers would ignore an instant's offset. */
  private static final Set<DataType.Kind> WITHOUT_ZONE =
      EnumSet.of(DataType.Kind.DATE, DataType.Kind.TIME, DataType.Kind.TIMESTAMP);

  private final List<Field> fields;
  private final SqlTimeZone zone;
  private final DelimitedTextReader rows;
  private long position;
  private long nextPosition;

  PostgresRowReader(
      ExternalSource source,
      ExternalFileFormat.PostgresRows moment,
      StoredObject part,
      List<ExternalColumn> columns) {
    zone = source.conventions().zone();
    fields =
        columns.isEmpty()
            ? List.of(new Field("row", DataType.TEXT))
            : columns.stream().map(column -> parsedAs(column, moment.instants())).toList();
    String list =
        columns.isEmpty()
            ? "NULL"
            : fields.stream()
                .map(field -> SqlIdentifiers.quote(field.name()))
                .collect(Collectors.joining(", "));
    rows =
        DelimitedTextReader.of(
            part.url(),
            new PostgresCopyStream(
                source.location(), moment, "SELECT %s %s".formatted(list, part.version())),
            new TextFileDialect.Escaped('\t', "\\N", false),
            fields);
  }

  private static Field parsedAs(ExternalColumn column, List<String> instants) {
    if (!instants.contains(column.name())
        || !WITHOUT_ZONE.contains(StoredValueConverter.scalarOf(column.type()).kind())) {
      return column.field();
    }
    return new Field(
        column.name(),
        column.type() instanceof ArrayType
            ? new ArrayType(DataType.TIMESTAMPTZ)
            : DataType.TIMESTAMPTZ);
  }

  @Override
  public Optional<DataType> typeOf(int wanted) {
    return Optional.of(fields.get(wanted).type());
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = zone.apply(() -> Optional.ofNullable(rows.next())).orElse(null);
    position = nextPosition;
    nextPosition += batch == null ? 0 : batch.rows();
    return batch;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public long retainedBytes() {
    return BUFFER_BYTES;
  }

  @Override
  public void close() {
    rows.close();
  }
}
