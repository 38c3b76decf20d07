package io.stowage.storage.format;

import io.stowage.model.layout.HashFunction;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.stage.Stage;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.ByteSource;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The layout that a file's writer verified for every row. It is stored in the file, also as
 * readable text in the footer, and a scan compares it with what the plan expects. It has neither
 * the partition count nor the layout version, because files are kept when a partition is split.
 *
 * @param file the file's id, so that one file cannot be mistaken for another
 * @param fieldIds the id of each column, or none if the ids are the positions. The routing and the
 *     order name their keys by id.
 * @param routing the routing function, its version and its key fields; empty if rows were not
 *     routed
 * @param order the sort keys, each followed by a semicolon, so that a weaker order is a prefix
 */
public record VerifiedFileLayout(
    String file,
    List<DataType> types,
    List<Long> fieldIds,
    String routing,
    String interval,
    String order) {
  /** In place of a precision, it says that the precision and the scale follow as varints. */
  private static final int LONG_PARAMETERS = Byte.MAX_VALUE;

  /** Files hold positions in this list, so it may only grow at its end. */
  private static final List<DataType.Kind> KINDS =
      List.of(
          DataType.Kind.BOOLEAN,
          DataType.Kind.SMALLINT,
          DataType.Kind.INTEGER,
          DataType.Kind.BIGINT,
          DataType.Kind.DOUBLE,
          DataType.Kind.DECIMAL,
          DataType.Kind.TEXT,
          DataType.Kind.DATE,
          DataType.Kind.TIMESTAMP,
          DataType.Kind.BYTES,
          DataType.Kind.TIMESTAMPTZ,
          DataType.Kind.REAL,
          DataType.Kind.UUID,
          DataType.Kind.BYTEA,
          DataType.Kind.TIME,
          DataType.Kind.INTERVAL,
          DataType.Kind.ARRAY);

  /**
   * The part of the stamp that all files of a table share. {@link #forFile} completes it for one
   * file.
   */
  public static VerifiedFileLayout of(Stage.FieldsAndLayout shape) {
    List<DataType> types = shape.fields().stream().map(field -> field.type().heldAs()).toList();
    String order =
        shape.layout().order().stream()
            .map(step -> "$" + idOf(step.field(), shape) + step.direction().suffix() + ";")
            .collect(Collectors.joining());
    String routing =
        shape.layout().partitioning() instanceof TablePartitioning.Partitioned spread
            ? describe(spread, shape)
            : "";
    return new VerifiedFileLayout("", types, Field.idsOf(shape.fields()), routing, "", order);
  }

  private static long idOf(int field, Stage.FieldsAndLayout shape) {
    return shape.fields().get(field).identityAt(field).id();
  }

  public VerifiedFileLayout forFile(FileId id, RoutingInterval cover) {
    return new VerifiedFileLayout(
        id.toString(),
        types,
        fieldIds,
        routing,
        "[" + describe(cover.from()) + " .. " + describe(cover.to()) + ")",
        order);
  }

  /** Whether a file with this stamp has all the properties in {@code expected}. */
  public boolean satisfies(VerifiedFileLayout expected) {
    boolean routed =
        expected.routing.isEmpty()
            || (routing.equals(expected.routing) && interval.equals(expected.interval));
    return routed && hasTypesOf(expected) && order.startsWith(expected.order);
  }

  /** The position in the file of the column with this id, or -1 if it has none. */
  public int columnOf(long fieldId) {
    if (fieldIds.isEmpty()) {
      return fieldId < types.size() ? (int) fieldId : -1;
    }
    return fieldIds.indexOf(fieldId);
  }

  /** Only the files of a table whose fields have ids may have more or fewer columns than it. */
  private boolean hasTypesOf(VerifiedFileLayout expected) {
    if (expected.fieldIds.isEmpty()) {
      // A table's first index turns the positions into ids without a new version.
      return types.equals(expected.types)
          && IntStream.range(0, fieldIds.size()).allMatch(column -> fieldIds.get(column) == column);
    }
    return IntStream.range(0, expected.types.size())
        .allMatch(
            field -> {
              int column = columnOf(expected.fieldIds.get(field));
              return column < 0 || types.get(column).equals(expected.types.get(field));
            });
  }

  private static String describe(
      TablePartitioning.Partitioned spread, Stage.FieldsAndLayout shape) {
    Routing routing = spread.scheme().routing();
    StringJoiner keys = new StringJoiner(", ", "(", ")");
    for (int k = 0; k < spread.keys().size(); k++) {
      String direction =
          routing instanceof Routing.Range range ? range.directions().get(k).suffix() : "";
      int field = spread.keys().get(k);
      DataType type =
          routing instanceof Routing.Range
              ? Routing.keyTypeWithScale(shape.fields().get(field).type())
              : routing.keyTypes().get(k);
      keys.add("$" + idOf(field, shape) + " " + describe(type) + direction);
    }
    return switch (routing) {
      case Routing.Hash(HashFunction.Native(int version), List<DataType> _) ->
          "hash v" + version + " " + keys;
      case Routing.Hash(IcebergBucketHash(int modulus), List<DataType> _) ->
          "iceberg bucket mod " + modulus + " " + keys;
      case Routing.Range _ -> "range " + keys;
    };
  }

  /** This text is stored in files. */
  private static String describe(DataType keyType) {
    if (!(keyType instanceof NumericType numeric)) {
      return keyType.toString();
    }
    return numeric.declared().isEmpty()
        ? "DECIMAL"
        : "DECIMAL(" + numeric.precision() + "," + numeric.scale() + ")";
  }

  private static String describe(Optional<RoutingPoint> end) {
    StringJoiner values = new StringJoiner(", ");
    for (Value value : end.map(RoutingPoint::values).orElse(List.of())) {
      values.add(describe(value));
    }
    return values.toString();
  }

  /** This text is stored in files, so it must not depend on how other classes print values. */
  private static String describe(Value value) {
    return switch (value) {
      case Value.Null _ -> "NULL";
      case Value.Whole(long whole) -> Long.toString(whole);
      case Value.Real(double real) -> Double.toHexString(real + 0.0);
      case Value.Exact(BigDecimal exact) -> exact.stripTrailingZeros().toPlainString();
      case Value.Binary(String hex) -> "x" + hex;
      case Value.Text(String text) -> "'" + text.replace("'", "''") + "'";
    };
  }

  void write(ByteSink out) {
    out.putVarint(types.size());
    types.forEach(type -> writeType(type, out));
    for (String text : List.of(file, routing, interval, order)) {
      out.putSized(text.getBytes(StandardCharsets.UTF_8));
    }
    fieldIds.forEach(out::putVarint);
  }

  static VerifiedFileLayout read(ByteSource in, boolean hasFieldIds) {
    DataType[] types = new DataType[in.takeCount()];
    Arrays.setAll(types, _ -> readType(in));
    String file = text(in);
    String routing = text(in);
    String interval = text(in);
    String order = text(in);
    List<Long> fieldIds =
        Stream.generate(in::takeVarint).limit(hasFieldIds ? types.length : 0).toList();
    return new VerifiedFileLayout(file, List.of(types), fieldIds, routing, interval, order);
  }

  private static void writeType(DataType type, ByteSink out) {
    out.putByte(KINDS.indexOf(type.kind()));
    if (type instanceof ArrayType(DataType element)) {
      writeType(element, out);
    } else if (type instanceof NumericType numeric && !numeric.isFixedWidth()) {
      out.putByte(LONG_PARAMETERS);
      out.putSignedVarint(type.precision());
      out.putSignedVarint(type.scale());
    } else {
      out.putByte(type.precision());
      out.putByte(type.scale());
    }
  }

  private static DataType readType(ByteSource in) {
    DataType.Kind kind = KINDS.get(in.takeByte());
    if (kind == DataType.Kind.ARRAY) {
      return new ArrayType(readType(in));
    }
    int precision = in.takeByte();
    return precision == LONG_PARAMETERS
        ? DataType.of(kind, (int) in.takeSignedVarint(), (int) in.takeSignedVarint())
        : DataType.of(kind, precision, in.takeByte());
  }

  private static String text(ByteSource in) {
    return new String(in.takeSized(), StandardCharsets.UTF_8);
  }

  @Override
  public String toString() {
    String routed = routing.isEmpty() ? "" : " routed by " + routing + " to " + interval;
    return "types "
        + types
        + (fieldIds.isEmpty() ? "" : " with ids " + fieldIds)
        + routed
        + (order.isEmpty() ? "" : " sorted by " + order);
  }
}
