package io.stowage.iceberg;

import com.google.common.collect.Maps;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.layout.SortField;
import io.stowage.model.table.Field;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Some top-level columns of an Iceberg table, whose positions are those of our table's fields. */
final class IcebergColumns {
  private static final int ROOT = -1;
  private static final Pattern BUCKET = Pattern.compile("bucket\\[(\\d+)]");
  private static final Pattern TRUNCATE = Pattern.compile("truncate\\[(\\d+)]");

  private final List<Types.NestedField> columns;
  private final Map<Integer, Integer> positionsById = new HashMap<>();

  /** By the id of their parent, the field that each name stands for in a file without field ids. */
  private final Map<Integer, Map<String, Integer>> idsByName = new HashMap<>();

  IcebergColumns(Table table, List<Types.NestedField> columns) {
    this.columns = columns;
    columns.forEach(column -> positionsById.put(column.fieldId(), positionsById.size()));
    String mapping = table.properties().getOrDefault(TableProperties.DEFAULT_NAME_MAPPING, "[]");
    addNames(ROOT, NameMappingParser.fromJson(mapping).asMappedFields());
    new TreeMap<>(table.schemas()).values().forEach(schema -> addNames(ROOT, schema.columns()));
  }

  private void addNames(int parent, MappedFields mapping) {
    for (MappedField field : mapping.fields()) {
      int id = Objects.requireNonNullElse(field.id(), 0);
      field.names().forEach(name -> idsIn(parent).put(name, id));
      if (field.nestedMapping() != null) {
        addNames(id, field.nestedMapping());
      }
    }
  }

  /** A name that the mapping lacks belongs to the first field that had it. */
  private void addNames(int parent, List<Types.NestedField> fields) {
    for (Types.NestedField field : fields) {
      idsIn(parent).putIfAbsent(field.name(), field.fieldId());
      if (field.type().isNestedType()) {
        addNames(field.fieldId(), field.type().asNestedType().fields());
      }
    }
  }

  private Map<String, Integer> idsIn(int parent) {
    return idsByName.computeIfAbsent(parent, _ -> new TreeMap<>());
  }

  List<Types.NestedField> all() {
    return columns;
  }

  List<ExternalColumn> external() {
    return columns.stream().map(column -> external(column, column.initialDefault())).toList();
  }

  /** As queries see them. Other engines know nothing of the limit of a VARCHAR. */
  List<Field> fields() {
    return columns.stream()
        .map(column -> ColumnTypeComment.applyTo(external(column, null).field(), column))
        .map(
            field ->
                field.type().unmodified().equals(CharacterType.VARCHAR)
                    ? field.withType(CharacterType.VARCHAR)
                    : field)
        .toList();
  }

  /** A column of a type that we lack is described as TEXT, and must not be read. */
  ExternalColumn external(Types.NestedField column, @Nullable Object whereMissing) {
    Optional<DataType> type = IcebergTypes.toSql(column.type());
    return new ExternalColumn(
        column.name(),
        type.orElse(DataType.TEXT),
        OptionalInt.of(column.fieldId()),
        false,
        false,
        new ExternalColumn.IcebergDetails(
            namesOf(ROOT, column),
            type.isPresent() ? IcebergTypes.toSql(column.type(), whereMissing) : Value.NULL,
            column.type().equals(Types.TimestampType.withZone()),
            partsOf(column).toList()));
  }

  private Stream<ExternalColumn.StructField> partsOf(Types.NestedField parent) {
    return parent.type().isNestedType()
        ? parent.type().asNestedType().fields().stream()
            .flatMap(
                part ->
                    Stream.concat(
                        Stream.of(
                            new ExternalColumn.StructField(
                                part.fieldId(),
                                parent.fieldId(),
                                part.name(),
                                namesOf(parent.fieldId(), part),
                                part.type().equals(Types.DoubleType.get()))),
                        partsOf(part)))
        : Stream.empty();
  }

  private List<String> namesOf(int parent, Types.NestedField column) {
    List<String> names =
        List.copyOf(
            Maps.filterValues(
                    idsByName.getOrDefault(parent, Map.of()), id -> id == column.fieldId())
                .keySet());
    return names.isEmpty() ? ExternalColumn.IcebergDetails.NO_NAME : names;
  }

  /** Empty if the column is not among these, or cannot be read. */
  Optional<Integer> positionOf(int fieldId) {
    return Optional.ofNullable(positionsById.get(fieldId))
        .filter(position -> IcebergTypes.toSql(columns.get(position).type()).isPresent());
  }

  /** The position of a column whose values we hash and compare as Iceberg does. */
  Optional<Integer> keyPositionOf(int fieldId) {
    return positionOf(fieldId)
        .filter(position -> IcebergTypes.isExact(columns.get(position).type()));
  }

  static OptionalInt bucketsOf(PartitionField field) {
    Matcher bucket = BUCKET.matcher(field.transform().toString());
    return bucket.matches()
        ? OptionalInt.of(Integer.parseInt(bucket.group(1)))
        : OptionalInt.empty();
  }

  /**
   * Whether the library's arithmetic wraps around for a value or its neighbour, so that it gets a
   * partition at the other end of the range. The least integer, truncated to tens, is positive.
   */
  static boolean overflows(PartitionField field, Type source, Value value) {
    String transform = field.transform().toString();
    Matcher truncate = TRUNCATE.matcher(transform);
    long least = source.typeId() == Type.TypeID.INTEGER ? Integer.MIN_VALUE : Long.MIN_VALUE;
    return value instanceof Value.Whole(long whole)
        && (truncate.matches()
            ? truncationOverflows(whole, least, Integer.parseInt(truncate.group(1)))
            : transform.equals("hour")
                && TimeUnit.MICROSECONDS.toHours(whole) >= Integer.MAX_VALUE);
  }

  /** A long column may have been an integer. */
  private static boolean truncationOverflows(long value, long least, int width) {
    return value <= least + width || isTooWideForIntegers(width);
  }

  /** The library adds the width of a truncation to a remainder. */
  static boolean isTooWideForIntegers(int width) {
    return width > (1 << 30);
  }

  /** The steps of a sort order that are not partition fields, and so not constant in each file. */
  static List<org.apache.iceberg.SortField> varyingSteps(SortOrder order, PartitionSpec spec) {
    return order.fields().stream()
        .filter(
            step ->
                spec.getFieldsBySourceId(step.sourceId()).stream()
                    .noneMatch(
                        field -> field.transform().toString().equals(step.transform().toString())))
        .toList();
  }

  /**
   * As many of the varying steps as are plain columns. Under {@code days(at)}, the order {@code
   * (days(at), id, truncate(2, name), weight)} gives {@code (id)}.
   */
  List<SortField> orderWithinFiles(SortOrder order, PartitionSpec spec) {
    List<SortField> steps = new ArrayList<>();
    for (var step : varyingSteps(order, spec)) {
      Optional<Integer> position = keyPositionOf(step.sourceId());
      if (position.isEmpty() || !step.transform().isIdentity()) {
        break;
      }
      steps.add(
          new SortField(
              position.get(),
              new SortDirection(
                  step.direction() == org.apache.iceberg.SortDirection.DESC,
                  step.nullOrder() == NullOrder.NULLS_FIRST)));
    }
    return steps;
  }
}
