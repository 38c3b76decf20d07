package io.stowage.columns.expression;

import io.stowage.columns.compare.KeyEquality;
import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.ArrayGathers;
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
    int size = values.size();
    int[] found =
        values instanceof LongVector longs && longs.codes() != null && longs.maxCode() < size
            ? ArrayGathers.gather(find(everyValueOf(longs)), longs.codes(), size, context.arena())
            : find(values);
    boolean[] nulls = values.nulls();
    if (containsNull) {
      nulls = new boolean[size];
      for (int row = 0; row < size; row++) {
        nulls[row] = found[row] == 0 || values.isNull(row);
      }
    }
    return LongVector.truths(found, nulls, size, context.arena());
  }

  private static LongVector everyValueOf(LongVector coded) {
    int count = coded.maxCode() + 1;
    return LongVector.coded(
        SelectionVectors.all(count),
        coded.base(),
        coded.step(),
        coded.maxCode(),
        null,
        count,
        coded.arena());
  }

  private int[] find(Vector values) {
    long[] hashes = values.arena().longs(values.size());
    RowHashes.fill(Batch.of(values.size(), values), hashes);
    int[] found = values.arena().ints(values.size());
    for (int row = 0; row < values.size(); row++) {
      found[row] = contains(values, row, hashes[row]) ? 1 : 0;
    }
    return found;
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
