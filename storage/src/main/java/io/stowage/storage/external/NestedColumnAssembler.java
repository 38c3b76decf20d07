package io.stowage.storage.external;

import dev.hardwood.schema.ColumnSchema;
import io.stowage.columns.vector.ArrayVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.external.ExternalColumn.StructField;
import io.stowage.model.external.FieldSelection;
import io.stowage.model.json.JsonSpan;
import io.stowage.model.json.JsonbWriter;
import io.stowage.model.limit.ValueBuffer;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.ArrayWriter;
import io.stowage.model.type.DataType;
import io.stowage.storage.external.NestedValueReader.OfEntry;
import io.stowage.storage.external.NestedValueReader.OfRepeated;
import io.stowage.storage.external.NestedValueReader.OfScalar;
import io.stowage.storage.external.NestedValueReader.OfStruct;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Puts the rows of a nested Parquet column together from those of its leaves that a query needs. A
 * list of scalars becomes an array of them, any other list a jsonb[], and a struct or a map a
 * jsonb.
 */
final class NestedColumnAssembler {
  private final List<StructField> declared;
  private final Function<ColumnSchema, ParquetColumnMapping> mappings;
  private final NestedValueReader root;
  private final DataType type;
  private final ArrayWriter array = new ArrayWriter();
  private final ValueBuffer json = new ValueBuffer("a nested value");
  private final ValueBuffer normalized = new ValueBuffer("a nested value");
  private boolean hasMap;

  /**
   * Throws if a leaf that is needed has a type that we lack.
   *
   * @param declared the fields that an Iceberg table's structs have now, whatever the file calls
   *     them
   * @param asJson whether even a list is to become a jsonb
   */
  NestedColumnAssembler(
      ParquetSchemaNode column,
      FieldSelection selection,
      List<StructField> declared,
      Function<ColumnSchema, ParquetColumnMapping> mappings,
      boolean asJson) {
    this.declared = declared;
    this.mappings = mappings;
    this.root = ofField(column, selection, declared.isEmpty() ? 0 : declared.getFirst().parentId());
    this.type =
        !asJson && root instanceof OfRepeated list && !(list.element instanceof OfEntry)
            ? new ArrayType(
                list.element instanceof OfScalar scalar ? scalar.type() : DataType.JSONB)
            : DataType.JSONB;
  }

  DataType type() {
    return type;
  }

  List<ColumnSchema> leaves() {
    return Stream.of(root.leaves).map(leaf -> leaf.schema).toList();
  }

  /** Starts a row group, with a reader for each of the {@link #leaves}. */
  void open(List<ParquetChunkReader> chunks) {
    for (int i = 0; i < chunks.size(); i++) {
      root.leaves[i].open(chunks.get(i));
    }
  }

  /** At least one of the rows that the group has left, and fewer than a batch if they are long. */
  Vector next(long rowsLeft) {
    int rows = (int) Math.min(rowsLeft, Batch.TARGET_ROWS);
    TextVectorBuilder out = new TextVectorBuilder(rows);
    for (long bytes = 0; out.size() < rows && bytes < Batch.TARGET_BYTES; ) {
      if (root.skipIfNull()) {
        out.appendNull();
      } else {
        ValueBuffer value =
            type instanceof ArrayType ? readArray((OfRepeated) root) : readJson(root);
        bytes += value.size();
        ArrayVectors.finishRow(value, out);
      }
      for (ParquetLeafCursor leaf : root.leaves) {
        if (leaf.repetition() != 0 || leaf.isAtEnd() != (out.size() == rowsLeft)) {
          throw leaf.damaged();
        }
      }
    }
    return out.build();
  }

  private ValueBuffer readArray(OfRepeated list) {
    for (boolean more = list.start(); more; more = list.continues()) {
      if (list.element instanceof OfScalar scalar) {
        scalar.addTo(array);
      } else if (list.element.skipIfNull()) {
        array.addNull();
      } else {
        ValueBuffer element = readJson(list.element);
        array.addString(element.bytes(), 0, element.size());
      }
    }
    return array.buffer();
  }

  private ValueBuffer readJson(NestedValueReader value) {
    json.clear();
    value.writePresent(json);
    if (!hasMap) {
      return json;
    }
    normalized.clear();
    JsonbWriter.write(
        JsonSpan.of(json.bytes(), 0, json.size()), JsonbWriter.Style.NORMAL, normalized);
    return normalized;
  }

  /** A repeated field outside any list is a list that is never NULL. */
  private NestedValueReader ofField(ParquetSchemaNode node, FieldSelection selection, int id) {
    return node.isRepeated()
        ? new OfRepeated(node, ofValue(node, selection, lastPartOf(id)))
        : ofValue(node, selection, id);
  }

  /** {@code id} is the node's among the {@link #declared} fields, if there are any. */
  private NestedValueReader ofValue(ParquetSchemaNode node, FieldSelection selection, int id) {
    if (node.children().isEmpty()) {
      return new OfScalar(
          node.definition(),
          new ParquetLeafCursor(node.firstLeaf(), mappings.apply(node.firstLeaf())),
          declared.stream().anyMatch(field -> field.id() == id && field.isDouble()));
    }
    ParquetSchemaNode first = node.children().getFirst();
    if (node.isList()) {
      return new OfRepeated(first, ofValue(node.listElement(), selection, lastPartOf(id)));
    }
    if (node.isMap()) {
      hasMap = true;
      return new OfRepeated(
          first,
          new OfEntry(
              ofValue(
                  first.children().getFirst(),
                  FieldSelection.WHOLE,
                  partsOf(id).isEmpty() ? id : partsOf(id).getFirst().id()),
              ofField(first.children().getLast(), selection.anyField(), lastPartOf(id))));
    }
    if (node.element().logicalType() != null) {
      throw ParquetColumnMapping.unsupportedType(
          node.name(), node.element().logicalType().toString());
    }
    SortedMap<String, Optional<NestedValueReader>> fields = new TreeMap<>(JsonbWriter.KEY_ORDER);
    List<StructField> all =
        declared.isEmpty()
            ? node.children().stream()
                .map(child -> new StructField(id, id, child.name(), List.of(child.name()), false))
                .toList()
            : partsOf(id);
    for (StructField field : all) {
      selection
          .field(field.name())
          .ifPresent(
              within ->
                  fields.put(
                      field.name(),
                      stored(node, field).map(child -> ofField(child, within, field.id()))));
    }
    boolean readsAny = fields.values().stream().anyMatch(Optional::isPresent);
    return new OfStruct(
        node.definition(),
        fields,
        readsAny ? Optional.empty() : Optional.of(ofField(first, FieldSelection.NONE, 0)));
  }

  private Optional<ParquetSchemaNode> stored(ParquetSchemaNode struct, StructField field) {
    return struct.children().stream()
        .filter(
            child ->
                (declared.isEmpty() || child.fieldId().isEmpty())
                    ? field.mappedNames().contains(child.name())
                    : child.fieldId().getAsInt() == field.id())
        .findFirst();
  }

  private List<StructField> partsOf(int id) {
    return declared.stream().filter(field -> field.parentId() == id).toList();
  }

  /** The id of a list's element, or of a map's value. */
  private int lastPartOf(int id) {
    return partsOf(id).isEmpty() ? id : partsOf(id).getLast().id();
  }
}
