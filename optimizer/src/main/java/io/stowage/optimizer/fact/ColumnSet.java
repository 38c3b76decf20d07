package io.stowage.optimizer.fact;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** An immutable set of columns, by id. */
public final class ColumnSet {
  public static final ColumnSet EMPTY = new ColumnSet(new long[0]);

  /** The bits of the set. The last word is never zero, so equal sets have equal arrays. */
  private final long[] words;

  private ColumnSet(long[] words) {
    this.words = words;
  }

  /** The columns among these operands. */
  public static ColumnSet of(Collection<? extends ColumnOrLiteral> operands) {
    BitSet bits = new BitSet();
    for (ColumnOrLiteral operand : operands) {
      if (operand instanceof Column column) {
        bits.set(column.id());
      }
    }
    return new ColumnSet(bits.toLongArray());
  }

  public static ColumnSet of(Column column) {
    long[] words = new long[column.id() / Long.SIZE + 1];
    words[words.length - 1] = 1L << column.id();
    return new ColumnSet(words);
  }

  public boolean contains(Column column) {
    int word = column.id() / Long.SIZE;
    return word < words.length && (words[word] & 1L << column.id()) != 0;
  }

  public boolean containsAll(ColumnSet other) {
    if (other.words.length > words.length) {
      return false;
    }
    for (int i = 0; i < other.words.length; i++) {
      if ((other.words[i] & ~words[i]) != 0) {
        return false;
      }
    }
    return true;
  }

  public boolean intersects(ColumnSet other) {
    for (int i = Math.min(words.length, other.words.length) - 1; i >= 0; i--) {
      if ((words[i] & other.words[i]) != 0) {
        return true;
      }
    }
    return false;
  }

  public ColumnSet with(ColumnSet other) {
    if (containsAll(other)) {
      return this;
    }
    long[] union = Arrays.copyOf(words, Math.max(words.length, other.words.length));
    for (int i = 0; i < other.words.length; i++) {
      union[i] |= other.words[i];
    }
    return new ColumnSet(union);
  }

  public ColumnSet with(Column column) {
    return contains(column) ? this : with(of(column));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ColumnSet that && Arrays.equals(words, that.words);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }

  @Override
  public String toString() {
    return BitSet.valueOf(words).toString();
  }
}
