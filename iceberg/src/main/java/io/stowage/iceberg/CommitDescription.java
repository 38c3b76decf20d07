package io.stowage.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.model.external.Location;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/**
 * What a commit adds to a table, kept in a file beside the table's metadata until its job has
 * ended. Its lines are the table's folder, and then in Iceberg's JSON its schema, its spec, its
 * order and each data file.
 */
record CommitDescription(List<String> lines) {
  private static final int HEAD_LINES = 4;

  static CommitDescription of(Table table, Stream<DataFile> files) {
    return new CommitDescription(
        Stream.concat(
                Stream.of(
                    URLEncoder.encode(table.location(), UTF_8),
                    SchemaParser.toJson(table.schema()),
                    PartitionSpecParser.toJson(table.spec()),
                    SortOrderParser.toJson(table.sortOrder())),
                files.map(file -> ContentFileParser.toJson(file, table.spec())))
            .toList());
  }

  static Optional<CommitDescription> read(Location location, String url) {
    ObjectStore store = ObjectStore.of(location);
    return store
        .find(url)
        .map(
            found -> {
              try (ObjectReader reader = store.open(found)) {
                byte[] bytes = reader.read(0, Math.toIntExact(found.size()));
                return new CommitDescription(new String(bytes, UTF_8).lines().toList());
              }
            });
  }

  void write(Location location, String url) {
    ObjectStore store = ObjectStore.of(location);
    store.publishUnderOwnName(url, store.prepare(url, String.join("\n", lines).getBytes(UTF_8)));
  }

  String folder() {
    return URLDecoder.decode(lines.getFirst(), UTF_8);
  }

  IcebergTableCreator creator(IcebergTableName name) {
    Schema schema = SchemaParser.fromJson(lines.get(1));
    return new IcebergTableCreator(
        name,
        schema,
        PartitionSpecParser.fromJson(schema, lines.get(2)),
        SortOrderParser.fromJson(schema, lines.get(3)));
  }

  /**
   * Whether a schema has a column of the files, and has changed none but by widening it. REPLACE
   * TABLE keeps the ids of a table and of its columns, whatever their new types are.
   */
  boolean suits(Schema current) {
    List<Types.NestedField> kept =
        SchemaParser.fromJson(lines.get(1)).columns().stream()
            .filter(column -> current.findField(column.fieldId()) != null)
            .toList();
    return !kept.isEmpty()
        && kept.stream()
            .allMatch(column -> mayBecome(column.type(), current.findType(column.fieldId())));
  }

  private static boolean mayBecome(Type written, Type current) {
    return (written.isPrimitiveType() && current.isPrimitiveType())
        ? TypeUtil.isPromotionAllowed(written, current.asPrimitiveType())
        : written.typeId() == current.typeId();
  }

  List<DataFile> files(Table table) {
    return lines.stream()
        .skip(HEAD_LINES)
        .map(
            line ->
                (DataFile)
                    JsonUtil.parse(line, json -> ContentFileParser.fromJson(json, table.specs())))
        .toList();
  }
}
