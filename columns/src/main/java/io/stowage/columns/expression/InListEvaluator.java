package io.stowage.columns.expression;

import io.stowage.columns.compare.KeyEquality;
import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;

/** Evaluates {@code value IN (literals)} with a hash table of the literals. */
final class InListEvaluator implements ExpressionEvaluator {
  private final ExpressionEvaluator value;
  private final Vector members;
  private final long[] memberHashes;

  /** Whether the list has a NULL, which turns every miss into NULL. */
  private final boolean containsNull;

  /**
   * Each slot holds a member's row plus one, or zero if it is empty. The table is so sparse that
   * most misses hit an empty slot.
   */
  private final int[] slots;

  InListEvaluator(ExpressionEvaluator value, DataType type, List<Value> literals) {
    this.value = value;
    containsNull = literals.contains(Value.NULL);
    members =
        Vector.of(
            type.keyType(),
            literals.stream().filter(v -> !v.equals(Value.NULL)).distinct().toList());
    memberHashes = RowHashes.of(Batch.of(members.size(), members));
    slots = new int[Math.max(256, Integer.highestOneBit(members.size()) * 8)];
    for (int member = 0; member < memberHashes.length; member++) {
      int slot = wrap((int) memberHashes[member]);
      while (slots[slot] != 0) {
        slot = wrap(slot + 1);
      }
      slots[slot] = member + 1;
    }
  }

  @Override
  public Vector evaluate(EvaluationContext context) {
    Vector values = value.evaluate(context);
    long[] hashes = RowHashes.of(Batch.of(values.size(), values));
    long[] found = new long[hashes.length];
    for (int row = 0; row < found.length; row++) {
      found[row] = contains(values, row, hashes[row]) ? 1 : 0;
    }
    if (!containsNull) {
      return LongVector.of(found).withNulls(values.nulls());
    }
    boolean[] missed = new boolean[found.length];
    for (int row = 0; row < found.length; row++) {
      missed[row] = found[row] == 0;
    }
    return LongVector.of(found).withNulls(missed);
  }

  private boolean contains(Vector values, int row, long hash) {
    for (int slot = wrap((int) hash); slots[slot] != 0; slot = wrap(slot + 1)) {
      int member = slots[slot] - 1;
      if (memberHashes[member] == hash && KeyEquality.equal(values, row, members, member)) {
        return true;
      }
    }
    return false;
  }

  private int wrap(int slot) {
    return slot & (slots.length - 1);
  }
}
