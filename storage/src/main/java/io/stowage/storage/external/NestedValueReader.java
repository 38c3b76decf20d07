package io.stowage.storage.external;

import io.stowage.columns.text.JsonScalarWriter;
import io.stowage.columns.vector.ArrayVectors;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.json.JsonText;
import io.stowage.model.json.JsonbWriter;
import io.stowage.model.limit.ValueBuffer;
import io.stowage.model.type.ArrayWriter;
import io.stowage.model.type.DataType;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * Reads one part of a nested Parquet column as JSON. Every value has at least one entry in each of
 * its leaves, whose definition level says how much of the path to it exists. For a list of numbers,
 * the entries (0, 3), (1, 2), (0, 1) and (0, 0) of repetition and definition are {@code [7, null]},
 * {@code []} and NULL.
 */
abstract sealed class NestedValueReader {
  final ParquetLeafCursor[] leaves;
  private final int definition;

  private NestedValueReader(int definition, Stream<ParquetLeafCursor> leaves) {
    this.definition = definition;
    this.leaves = leaves.toArray(ParquetLeafCursor[]::new);
  }

  /** Passes over the next value if it is NULL, and says whether it was. */
  final boolean skipIfNull() {
    return skipUnlessDefinedAt(definition);
  }

  final boolean skipUnlessDefinedAt(int level) {
    if (leaves[0].definition() >= level) {
      return false;
    }
    for (ParquetLeafCursor leaf : leaves) {
      leaf.advance();
    }
    return true;
  }

  final void write(ValueBuffer out) {
    if (skipIfNull()) {
      out.put("null");
    } else {
      writePresent(out);
    }
  }

  /** Writes the next value, which is not NULL, as a jsonb. Only a map's keys are not in order. */
  abstract void writePresent(ValueBuffer out);

  static void putSeparator(char mark, ValueBuffer out) {
    out.put(mark);
    out.put(' ');
  }

  /** A value without parts. */
  static final class OfScalar extends NestedValueReader {
    private final JsonScalarWriter writer;

    OfScalar(int definition, ParquetLeafCursor leaf, boolean isDouble) {
      super(definition, Stream.of(leaf));
      this.writer =
          new JsonScalarWriter(
              (isDouble && type().equals(DataType.REAL)) ? DataType.DOUBLE : type(), true);
    }

    DataType type() {
      return leaves[0].mapping.type();
    }

    @Override
    void writePresent(ValueBuffer out) {
      ParquetLeafCursor leaf = leaves[0];
      if (leaf.values().isNull(leaf.position())) {
        out.put("null");
      } else if (type().isJson()) {
        out.put(JsonText.normalized(((TextVector) leaf.values()).string(leaf.position())));
      } else {
        writer.write(leaf.values(), leaf.position(), out);
      }
      leaf.advance();
    }

    void addTo(ArrayWriter array) {
      ArrayVectors.add(leaves[0].values(), leaves[0].position(), array);
      leaves[0].advance();
    }
  }

  /** A list, or a map if its elements are {@link OfEntry entries}. */
  static final class OfRepeated extends NestedValueReader {
    final NestedValueReader element;
    private final ParquetSchemaNode repeated;

    OfRepeated(ParquetSchemaNode repeated, NestedValueReader element) {
      super(repeated.definition() - 1, Stream.of(element.leaves));
      this.repeated = repeated;
      this.element = element;
    }

    /** Whether a list that is not NULL has an element. If not, it is passed over. */
    boolean start() {
      return !skipUnlessDefinedAt(repeated.definition());
    }

    /** Whether another element follows the one that was read. */
    boolean continues() {
      return leaves[0].repetition() == repeated.repetition();
    }

    @Override
    void writePresent(ValueBuffer out) {
      out.put(element instanceof OfEntry ? '{' : '[');
      for (boolean more = start(); more; ) {
        element.write(out);
        more = continues();
        if (more) {
          putSeparator(',', out);
        }
      }
      out.put(element instanceof OfEntry ? '}' : ']');
    }
  }

  /** A key of a map, and its value. */
  static final class OfEntry extends NestedValueReader {
    private final NestedValueReader key;
    private final NestedValueReader value;
    private final ValueBuffer keyText = new ValueBuffer("a key of a map");

    OfEntry(NestedValueReader key, NestedValueReader value) {
      super(0, Stream.of(key.leaves, value.leaves).flatMap(Stream::of));
      this.key = key;
      this.value = value;
    }

    @Override
    void writePresent(ValueBuffer out) {
      keyText.clear();
      key.write(keyText);
      if (keyText.bytes()[0] == '"') {
        out.put(keyText.bytes(), 0, keyText.size());
      } else {
        JsonbWriter.quote(keyText.bytes(), 0, keyText.size(), out);
      }
      putSeparator(':', out);
      value.write(out);
    }
  }

  /** A struct. */
  static final class OfStruct extends NestedValueReader {
    private final byte[][] labels;
    private final Optional<NestedValueReader> witness;
    private final ValueBuffer discarded = new ValueBuffer("a nested value");
    private final List<Optional<NestedValueReader>> fields;

    /**
     * A field that the file lacks has no reader.
     *
     * @param witness a field that is read only to tell whether the struct is NULL, if no other is
     *     read
     */
    OfStruct(
        int definition,
        SortedMap<String, Optional<NestedValueReader>> byName,
        Optional<NestedValueReader> witness) {
      super(
          definition,
          Stream.concat(byName.values().stream(), Stream.of(witness))
              .flatMap(Optional::stream)
              .flatMap(field -> Stream.of(field.leaves)));
      this.witness = witness;
      this.fields = List.copyOf(byName.values());
      this.labels = byName.keySet().stream().map(OfStruct::labelOf).toArray(byte[][]::new);
    }

    private static byte[] labelOf(String name) {
      byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
      ValueBuffer label = new ValueBuffer("a field's name");
      JsonbWriter.quote(utf8, 0, utf8.length, label);
      putSeparator(':', label);
      return Arrays.copyOf(label.bytes(), label.size());
    }

    @Override
    void writePresent(ValueBuffer out) {
      discarded.clear();
      witness.ifPresent(field -> field.write(discarded));
      out.put('{');
      for (int i = 0; i < labels.length; i++) {
        if (i > 0) {
          putSeparator(',', out);
        }
        out.put(labels[i], 0, labels[i].length);
        if (fields.get(i).isPresent()) {
          fields.get(i).orElseThrow().write(out);
        } else {
          out.put("null");
        }
      }
      out.put('}');
    }
  }
}
