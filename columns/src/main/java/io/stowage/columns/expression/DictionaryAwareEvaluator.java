package io.stowage.columns.expression;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression of one text column once for each entry of the column's dictionary, and
 * looks the rows' results up.
 *
 * <p>The lookup table is built when the dictionary has been used for as many rows as it has
 * entries, so it at most doubles the work done until then. If any entry raises an error, the rows
 * are evaluated directly instead, because it may be an entry that no row uses.
 */
final class DictionaryAwareEvaluator implements ExpressionEvaluator {
  /** Bounds the memory that the remembered results take. */
  private static final int MAX_ENTRIES = 1 << 16;

  private final int position;

  /** An empty entry stands in for NULLs, and for most types no kernel could read it. */
  private final boolean hasEmptyValue;

  /** The expression, compiled with the text column as its only input. */
  private final ExpressionEvaluator evaluator;

  /** The same over all inputs, which shares its parts with the expressions beside it. */
  private final ExpressionEvaluator direct;

  private @Nullable TextEntryBuffer dictionary;
  private long rowsUntilWorthIt;

  /** One row for each entry, and then one for NULL. */
  private @Nullable Vector results;

  private int truthBits = -1;

  DictionaryAwareEvaluator(
      int position, DataType type, ExpressionEvaluator evaluator, ExpressionEvaluator direct) {
    this.hasEmptyValue =
        Set.of(DataType.Kind.TEXT, DataType.Kind.BYTEA, DataType.Kind.BYTES, DataType.Kind.ARRAY)
            .contains(type.kind());
    this.direct = direct;
    this.position = position;
    this.evaluator = evaluator;
  }

  @Override
  public Vector evaluate(EvaluationContext context) {
    TextVector text = (TextVector) context.input().column(position);
    int[] codes = text.codes();
    Vector known = codes == null ? null : resultsFor(text.entries(), context);
    if (codes == null || known == null) {
      return direct.evaluate(context);
    }
    int size = text.size();
    int entries = known.size() - 1;
    boolean[] nulls = text.nulls();
    if (truthBits >= 0 && (nulls == null || known.isNull(entries))) {
      return LongVector.truths(
          bitsAt(codes, truthBits, size, context.arena()), nulls, size, context.arena());
    }
    int[] resultOfRow = codes;
    if (nulls != null) {
      resultOfRow = context.arena().ints(size);
      for (int row = 0; row < size; row++) {
        resultOfRow[row] = codes[row] + (nulls[row] ? 1 : 0) * (entries - codes[row]);
      }
    }
    return context.budget().charge(known.gather(resultOfRow, size, context.arena()));
  }

  /** Unlike a lookup, this runs on the processor's vector units. */
  private static int[] bitsAt(int[] positions, int bits, int size, VectorArena arena) {
    int[] found = arena.ints(size);
    for (int row = 0; row < size; row++) {
      found[row] = (bits >>> positions[row]) & 1;
    }
    return found;
  }

  /** A bit for each entry, or -1 unless they are few and all their results are 0 or 1. */
  private static int truthBitsOf(@Nullable Vector results) {
    if (!(results instanceof LongVector numbers) || numbers.size() > Integer.SIZE) {
      return -1;
    }
    int bits = 0;
    for (int entry = 0; entry < numbers.size() - 1; entry++) {
      bits |=
          numbers.isNull(entry) || numbers.get(entry) >>> 1 != 0
              ? -1
              : (int) numbers.get(entry) << entry;
    }
    return bits;
  }

  private @Nullable Vector resultsFor(TextEntryBuffer entries, EvaluationContext context) {
    if (entries != dictionary) {
      dictionary = entries;
      results = null;
      boolean small =
          entries.count() <= MAX_ENTRIES && context.budget().allowsTable(entries.count());
      rowsUntilWorthIt = small ? entries.count() : Long.MAX_VALUE;
    }
    rowsUntilWorthIt -= context.rows();
    if (rowsUntilWorthIt < 0) {
      rowsUntilWorthIt = Long.MAX_VALUE;
      results = tryEvery(entries, context);
      truthBits = truthBitsOf(results);
    }
    return results;
  }

  private @Nullable Vector tryEvery(TextEntryBuffer entries, EvaluationContext context) {
    int[] rows = SelectionVectors.copyOfAll(entries.count() + 1, VectorArena.HEAP);
    rows[entries.count()] = -1;
    TextVector every = new TextVector(entries, null, null, entries.count());
    for (int entry = 0; !hasEmptyValue && entry < entries.count(); entry++) {
      if (every.length(entry) == 0) {
        rows[entry] = -1;
      }
    }
    return context.tryBuildLookupTable(evaluator, every.gatherOrNull(rows, rows.length));
  }
}
