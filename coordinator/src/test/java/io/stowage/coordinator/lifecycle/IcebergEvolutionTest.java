package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes a table's columns, partitions and order at random, between appends and equality deletes,
 * and compares all its snapshots with a model. {@code -Diceberg.histories=N} tries more seeds.
 */
class IcebergEvolutionTest extends IcebergClusterTestBase {
  private static final int STEPS = 24;
  private static final int VALUES = 6;
  private static final List<Type> TYPES =
      List.of(
          Types.IntegerType.get(),
          Types.LongType.get(),
          Types.StringType.get(),
          Types.DateType.get());

  /** Each value is a small number, by field id, that stands for one of its column's type. */
  private record Row(Map<Integer, Integer> values, int spec, List<?> partition) {}

  private record Version(Schema schema, List<Row> rows) {}

  private final Map<Long, Version> snapshots = new LinkedHashMap<>();
  private final List<String> history = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();
  private final Random random = new Random(0);

  /** 14 drops a column that partitioned deletes, and 37 gives a partition an old column's name. */
  static IntStream seeds() {
    return IntStream.concat(
        IntStream.of(14, 37, 43),
        IntStream.range(100, 100 + Integer.getInteger("iceberg.histories", 0)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everySnapshotHasTheRowsOfTheModel(int seed) {
    random.setSeed(seed * 7919L);
    client.run("CREATE TABLE lake.db.t AS SELECT 0 AS a, ''::text AS b, 0 AS c WHERE false");
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(8)) {
        case 0, 1 -> append();
        case 2 -> deleteByKey();
        default -> alter(lake.table("db.t"));
      }
    }
    check("lake.db.t", new Version(lake.table("db.t").schema(), rows));
    snapshots.forEach(
        (id, version) ->
            check("read_iceberg('lake', 'db.t', snapshot_id => %d)".formatted(id), version));
  }

  private void alter(Table table) {
    String column = anyOf(table.schema().columns()).name();
    String name = anyOf(List.of("a", "b", "c", "d", "e"));
    List<PartitionField> fields = table.spec().fields();
    try {
      switch (random.nextInt(10)) {
        case 0, 1 -> table.updateSchema().addColumn(name, anyOf(TYPES)).commit();
        case 2 -> table.updateSchema().renameColumn(column, name).commit();
        case 3, 4 -> {
          if (table.schema().columns().size() > 1) {
            table.updateSchema().deleteColumn(column).commit();
          }
        }
        case 5 -> table.updateSchema().updateColumn(column, Types.LongType.get()).commit();
        case 6, 7 -> {
          boolean hasBuckets = table.spec().toString().contains("bucket[");
          table
              .updateSpec()
              .addField(
                  random.nextBoolean() || hasBuckets
                      ? Expressions.ref(column)
                      : Expressions.bucket(column, 2 << random.nextInt(2)))
              .commit();
        }
        case 8 -> fields.forEach(field -> table.updateSpec().removeField(field.name()).commit());
        default ->
            (random.nextBoolean() ? table.replaceSortOrder() : table.replaceSortOrder().asc(column))
                .commit();
      }
      history.add(table.schema().asStruct() + " " + table.spec() + " " + table.sortOrder());
    } catch (IllegalArgumentException | ValidationException _) {
      // Iceberg does not allow this change.
    }
  }

  private void append() {
    rows.addAll(insert(8));
    noteSnapshot();
  }

  /** Files are written by an INSERT that is rolled back, and are then added as delete files. */
  private void deleteByKey() {
    long before = lake.table("db.t").currentSnapshot().snapshotId();
    List<String> known = lake.files("db.t").stream().map(DataFile::location).toList();
    List<Row> keys = insert(3);
    List<DataFile> files = lake.files("db.t");
    Table table = lake.table("db.t");
    int key = anyOf(table.schema().columns()).fieldId();
    table.manageSnapshots().rollbackTo(before).commit();
    // Merging manifests would lose the partition values of dropped columns.
    table.updateProperties().set(TableProperties.MANIFEST_MERGE_ENABLED, "false").commit();
    RowDelta delta = table.newRowDelta();
    for (DataFile file : files) {
      if (!known.contains(file.location())) {
        delta.addDeletes(
            FileMetadata.deleteFileBuilder(table.spec())
                .ofEqualityDeletes(key)
                .withPath(file.location())
                .withPartition(file.partition())
                .withFileSizeInBytes(file.fileSizeInBytes())
                .withRecordCount(file.recordCount())
                .build());
      }
    }
    delta.commit();
    table.updateProperties().remove(TableProperties.MANIFEST_MERGE_ENABLED).commit();
    for (Row deleted : keys) {
      rows.removeIf(
          row ->
              Objects.equals(row.values().get(key), deleted.values().get(key))
                  && (deleted.partition().isEmpty()
                      || (row.spec() == deleted.spec()
                          && row.partition().equals(deleted.partition()))));
    }
    history.add("these are deletes by field " + key);
    noteSnapshot();
  }

  private List<Row> insert(int count) {
    Table table = lake.table("db.t");
    List<NestedField> columns = table.schema().columns();
    List<Row> added = Stream.generate(() -> randomRow(table.spec())).limit(count).toList();
    String statement =
        added.stream()
            .map(
                row ->
                    columns.stream()
                        .map(column -> literal(column, row.values().get(column.fieldId())))
                        .collect(Collectors.joining(", ", "(", ")")))
            .collect(Collectors.joining(", ", "INSERT INTO lake.db.t VALUES ", ""));
    history.add(statement);
    client.run(statement);
    return added;
  }

  private Row randomRow(PartitionSpec spec) {
    Map<Integer, Integer> values = new HashMap<>();
    for (NestedField column : spec.schema().columns()) {
      if (random.nextInt(VALUES) > 0) {
        values.put(column.fieldId(), random.nextInt(VALUES));
      }
    }
    List<Object> partition = new ArrayList<>();
    for (PartitionField field : spec.fields()) {
      Integer value = values.get(field.sourceId());
      partition.add(
          value == null || field.transform().isIdentity()
              ? value
              : bucketOf(value, field, spec.schema().findType(field.sourceId())));
    }
    return new Row(values, spec.specId(), partition);
  }

  @SuppressWarnings("unchecked") // The value has the class of the type.
  private static Object bucketOf(int value, PartitionField field, Type type) {
    Transform<Object, ?> bucket = (Transform<Object, ?>) field.transform();
    return type.typeId() == Type.TypeID.STRING
        ? bucket.bind(type).apply(Integer.toString(value))
        : bucket.bind(Types.LongType.get()).apply((long) value);
  }

  private void noteSnapshot() {
    Table table = lake.table("db.t");
    snapshots.put(
        table.currentSnapshot().snapshotId(), new Version(table.schema(), List.copyOf(rows)));
    history.add("snapshot " + table.currentSnapshot().snapshotId());
  }

  private void check(String source, Version version) {
    List<NestedField> columns = version.schema().columns();
    check("SELECT * FROM " + source, version, columns, _ -> true);
    NestedField column = anyOf(columns);
    int id = column.fieldId();
    int bound = random.nextInt(VALUES);
    String where = "SELECT * FROM %s WHERE %s ".formatted(source, column.name());
    check(where + "IS NULL", version, columns, row -> !row.values().containsKey(id));
    check(
        where + ">= " + literal(column, bound),
        version,
        columns,
        row -> row.values().getOrDefault(id, -1) >= bound);
    assertThat(
            client.run(
                "SELECT count(*) FROM (SELECT %s FROM %s GROUP BY 1) g"
                    .formatted(column.name(), source)))
        .as("groups of %s after %s", column, history)
        .isEqualTo(
            "" + version.rows().stream().map(row -> row.values().get(id)).distinct().count());
  }

  private void check(
      String query, Version version, List<NestedField> columns, Predicate<Row> filter) {
    String line =
        columns.stream()
            .map(column -> "coalesce(%s::text, 'NULL')".formatted(column.name()))
            .collect(Collectors.joining(", "));
    assertThat(client.run(query.replace("*", line)).lines())
        .as("%s after\n%s", query, String.join("\n", history))
        .containsExactlyInAnyOrderElementsOf(
            version.rows().stream()
                .filter(filter)
                .map(
                    row ->
                        columns.stream()
                            .map(it -> literal(it, row.values().get(it.fieldId())).replace("'", ""))
                            .collect(Collectors.joining("|")))
                .toList());
  }

  private static String literal(NestedField column, @Nullable Integer value) {
    if (value == null) {
      return "NULL";
    }
    return "'%s'"
        .formatted(
            column.type().typeId() == Type.TypeID.DATE ? LocalDate.ofEpochDay(value) : value);
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @Test
  void aConditionSeesNoDeletedRow() {
    client.run(
        "CREATE TABLE lake.db.t AS SELECT * FROM (VALUES (1, 10, '5'), (2, 0, 'erased'), (3, 500, '0')) v (id, n, code)");
    client.run("CREATE TABLE lake.db.keys AS SELECT 2 AS id");
    lake.deleteByKeysOf("db.t", "db.keys", 1);
    assertThat(client.run("SELECT n FROM lake.db.t WHERE 100 / n > 1")).isEqualTo("10");
    assertThat(client.run("SELECT id FROM lake.db.t WHERE code::int > 1")).isEqualTo("1");
  }

  @Test
  void aRenamedFieldOfAStructIsFoundInFilesWithoutIds() throws Exception {
    client.run("CREATE TABLE lake.db.t AS SELECT 1 AS id WITH NO DATA");
    Path file = warehouse.resolve("old.parquet");
    try (var duckDb = DriverManager.getConnection("jdbc:duckdb:");
        var statement = duckDb.createStatement()) {
      statement.execute(
          "COPY (SELECT 1 AS id, {'city': 'Leeds', 'km': 0.1::float} AS address) TO '%s'"
              .formatted(file));
    }
    var table = lake.table("db.t");
    table
        .updateSchema()
        .addColumn(
            "address",
            Types.StructType.of(
                Types.NestedField.optional(3, "city", Types.StringType.get()),
                Types.NestedField.optional(4, "km", Types.FloatType.get())))
        .commit();
    table
        .updateProperties()
        .set(
            TableProperties.DEFAULT_NAME_MAPPING,
            NameMappingParser.toJson(MappingUtil.create(table.schema())))
        .commit();
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.toString())
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(1)
                .build())
        .commit();
    table.updateSchema().renameColumn("address.city", "town").commit();
    assertThat(client.run("SELECT address ->> 'town' FROM lake.db.t")).isEqualTo("Leeds");
    assertThat(client.run("SELECT address ->> 'km' FROM lake.db.t")).isEqualTo("0.1");
    table.updateSchema().updateColumn("address.km", Types.DoubleType.get()).commit();
    assertThat(client.run("SELECT address ->> 'km' FROM lake.db.t"))
        .isEqualTo("0.10000000149011612");
  }
}
