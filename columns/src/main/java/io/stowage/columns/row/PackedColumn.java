package io.stowage.columns.row;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.util.List;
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
   * @param places where each row of the parts will lie in the page
   */
  static PackedColumn plan(
      List<Vector> parts, @Nullable PackedColumn former, int[] places, BitFieldAllocator fields) {
    return switch (parts.getFirst()) {
      case LongVector _ ->
          PackedWholes.plan(
              as(LongVector.class, parts),
              former instanceof PackedWholes same ? same : null,
              fields);
      case DoubleVector _ -> PackedDoubles.plan(parts, fields);
      case Int128Vector _ -> throw new IllegalArgumentException("unscaled values are no column");
      case NumericVector _ ->
          PackedNumerics.plan(
                  as(NumericVector.class, parts),
                  former instanceof PackedNumerics same ? same.low() : null,
                  fields)
              .orElseGet(() -> HeapColumn.of(parts, places));
      case TextVector _ -> {
        List<TextVector> texts = as(TextVector.class, parts);
        yield CodedText.plan(texts, former instanceof CodedText same ? same : null, fields)
            .or(() -> InlineText.plan(texts, fields))
            .orElseGet(() -> HeapColumn.ofText(texts, places));
      }
    };
  }

  private static <V extends Vector> List<V> as(Class<V> form, List<Vector> parts) {
    return parts.stream().map(form::cast).toList();
  }

  /** Adds one of the parts that were planned for to {@code words[word][row]}. */
  void pack(Vector part, long[][] words);

  /** The {@link Vector#weight} of these rows. */
  long weight(RowRange rows, DataType type);
}
