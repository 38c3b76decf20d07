package io.stowage.storage.external;

import dev.hardwood.metadata.ConvertedType;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import io.stowage.model.external.FieldSelection;
import io.stowage.model.json.JsonText;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A column of a Parquet file, or a part of a nested one.
 *
 * @param definition the least definition level at which it has a value
 * @param repetition the repetition level at which it, or the innermost list around it, has one more
 *     element
 * @param firstLeaf the first of the file's columns of values at or below it
 */
record ParquetSchemaNode(
    SchemaElement element,
    int definition,
    int repetition,
    List<ParquetSchemaNode> children,
    ColumnSchema firstLeaf) {
  /** The schema is a tree in preorder, whose leaves are the file's columns in their order. */
  static List<ParquetSchemaNode> topLevel(List<SchemaElement> preorder, FileSchema schema) {
    Iterator<SchemaElement> elements = preorder.listIterator(1);
    Iterator<ColumnSchema> leaves = schema.getColumns().iterator();
    List<ParquetSchemaNode> columns = new ArrayList<>();
    while (elements.hasNext()) {
      columns.add(read(elements, leaves, 0, 0, 0));
    }
    return columns;
  }

  private static ParquetSchemaNode read(
      Iterator<SchemaElement> elements,
      Iterator<ColumnSchema> leaves,
      int outerDefinition,
      int outerRepetition,
      int depth) {
    SchemaElement element = elements.next();
    int definition =
        outerDefinition + (element.repetitionType() == RepetitionType.REQUIRED ? 0 : 1);
    int repetition =
        outerRepetition + (element.repetitionType() == RepetitionType.REPEATED ? 1 : 0);
    List<ParquetSchemaNode> children = new ArrayList<>();
    while (children.size() < Objects.requireNonNullElse(element.numChildren(), 0)) {
      children.add(read(elements, leaves, definition, repetition, JsonText.deeper(depth)));
    }
    if (!element.isPrimitive() && children.isEmpty()) {
      throw new IllegalStateException("the group \"%s\" has no fields".formatted(element.name()));
    }
    return new ParquetSchemaNode(
        element,
        definition,
        repetition,
        children,
        children.isEmpty() ? leaves.next() : children.getFirst().firstLeaf);
  }

  String name() {
    return element.name();
  }

  OptionalInt fieldId() {
    return element.fieldId() == null ? OptionalInt.empty() : OptionalInt.of(element.fieldId());
  }

  boolean isRepeated() {
    return element.repetitionType() == RepetitionType.REPEATED;
  }

  boolean isFlat() {
    return children.isEmpty() && !isRepeated();
  }

  /** Whether the writer knew no type for it, because it has only NULLs. */
  boolean isUntyped() {
    return isFlat() && firstLeaf.logicalType() instanceof LogicalType.NullType;
  }

  boolean isList() {
    return wrapsRepeated()
        && (element.convertedType() == ConvertedType.LIST
            || element.logicalType() instanceof LogicalType.ListType);
  }

  boolean isMap() {
    return wrapsRepeated()
        && children.getFirst().children.size() == 2
        && (element.convertedType() == ConvertedType.MAP
            || element.convertedType() == ConvertedType.MAP_KEY_VALUE
            || element.logicalType() instanceof LogicalType.MapType);
  }

  private boolean wrapsRepeated() {
    return children.size() == 1 && children.getFirst().isRepeated();
  }

  /** The element of a list. Older writers have no node between it and the list. */
  ParquetSchemaNode listElement() {
    ParquetSchemaNode repeated = children.getFirst();
    boolean isElement =
        repeated.children.size() != 1
            || repeated.wrapsRepeated()
            || repeated.name().equals("array")
            || repeated.name().equals(name() + "_tuple");
    return isElement ? repeated : repeated.children.getFirst();
  }

  Stream<ColumnSchema> leaves() {
    return children.isEmpty()
        ? Stream.of(firstLeaf)
        : children.stream().flatMap(ParquetSchemaNode::leaves);
  }

  /** The type in which it is read. Throws if we have none. */
  DataType type(Function<ColumnSchema, ParquetColumnMapping> mappings) {
    return isFlat()
        ? mappings.apply(firstLeaf).type()
        : new NestedColumnAssembler(this, FieldSelection.WHOLE, List.of(), mappings, false).type();
  }
}
