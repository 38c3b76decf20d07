package io.stowage.columns.row;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How one column lies in the rows of one page. The page's values decide, and not the type alone.
 */
sealed interface PackedColumn
    permits PackedWholes, PackedDoubles, PackedNumerics, CodedText, InlineText, HeapColumn {
  /**
   * Chooses the form for a column of a page, and takes its fields.
   *
   * @param former the column's layout in the previous page, which is kept if it serves
   * @return {@link HeapColumn#UNFILLED} if the values must lie beside the rows
   */
  static PackedColumn plan(
      List<Vector> parts, @Nullable PackedColumn former, BitFieldAllocator fields) {
    return switch (parts.getFirst()) {
      case LongVector _ ->
          PackedWholes.plan(
              as(LongVector.class, parts),
              former instanceof PackedWholes same ? same : null,
              fields);
      case DoubleVector _ ->
          PackedDoubles.plan(
              parts, former instanceof PackedDoubles same ? same.bits() : null, fields);
      case Int128Vector _ -> throw new IllegalArgumentException("unscaled values are no column");
      case NumericVector _ ->
          PackedNumerics.plan(
                  as(NumericVector.class, parts),
                  former instanceof PackedNumerics same ? same.low() : null,
                  fields)
              .orElse(HeapColumn.UNFILLED);
      case TextVector _ -> {
        List<TextVector> texts = as(TextVector.class, parts);
        yield CodedText.plan(texts, former instanceof CodedText same ? same : null, fields)
            .or(
                () ->
                    InlineText.plan(
                        texts, former instanceof InlineText same ? same.lengths() : null, fields))
            .orElse(HeapColumn.UNFILLED);
      }
    };
  }

  private static <V extends Vector> List<V> as(Class<V> form, List<Vector> parts) {
    return parts.stream().map(form::cast).toList();
  }

  /**
   * Adds a vector to {@code words[word][row]}. Returns false if some value does not fit, which
   * leaves the words meaningless. The parts that were planned for always fit.
   */
  boolean pack(Vector part, long[][] words, VectorArena scratch);

  /** One vector of parts that have the same form. A heap column must have only its part's rows. */
  static Vector unpack(
      ColumnParts<PackedColumn> parts,
      Supplier<TextDictionaryMerger> dictionary,
      VectorArena arena) {
    return switch (parts.columns().getFirst()) {
      case PackedWholes _ -> PackedWholes.unpack(parts.as(PackedWholes.class), arena);
      case PackedDoubles _ -> PackedDoubles.unpack(parts.as(PackedDoubles.class), arena);
      case PackedNumerics _ -> PackedNumerics.unpack(parts.as(PackedNumerics.class), arena);
      case CodedText _ -> CodedText.unpack(parts.as(CodedText.class), dictionary.get(), arena);
      case InlineText _ -> InlineText.unpack(parts.as(InlineText.class));
      case HeapColumn _ -> Vector.concat(parts.map(part -> ((HeapColumn) part).values()).columns());
    };
  }

  /** The {@link Vector#weight} of these rows. */
  long weight(RowRange rows, DataType type);
}
