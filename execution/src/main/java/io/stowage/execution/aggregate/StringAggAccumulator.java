package io.stowage.execution.aggregate;

import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.function.PackedArguments;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * STRING_AGG. A group collects its {@linkplain PackedArguments entries}, each after its length, and
 * that is also its state. They are sorted only for the result, so it does not depend on the order
 * in which rows came, even without an ORDER BY. A group's entries may be as large as one row.
 */
final class StringAggAccumulator extends AggregateAccumulator {
  private static final int HEAP_BYTES_PER_GROUP = 32;
  private static final byte[] EMPTY = {};

  /** Entries that agree in so many bytes are compared whole. */
  private static final int DEEPEST_DIGIT = 24;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private byte[][] entries = {};
  private int[] lengths = {};
  private long totalLength;
  private long totalCapacity;
  private int longest;

  @Override
  public void grow(int groups) {
    int before = entries.length;
    if (groups > before) {
      entries = Arrays.copyOf(entries, grown(before, groups));
      lengths = Arrays.copyOf(lengths, entries.length);
      Arrays.fill(entries, before, entries.length, EMPTY);
    }
  }

  @Override
  void addRows(Vector values, int[] groups) {
    for (int row = 0; row < values.size(); row++) {
      addRange(values, row, row + 1, groups[row]);
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    TextVector packed = (TextVector) values;
    for (int row = from; row < to; row++) {
      if (!packed.isNull(row)) {
        claim(group, Integer.BYTES + packed.length(row))
            .putInt(packed.length(row))
            .put(packed.bytes(), packed.start(row), packed.length(row));
      }
    }
  }

  @Override
  public void combine(int into, int from) {
    claim(into, lengths[from]).put(entries[from], 0, lengths[from]);
  }

  @Override
  public void merge(Vector states, int[] groups) {
    TextVector packed = (TextVector) states;
    for (int row = 0; row < packed.size(); row++) {
      if (!packed.isNull(row)) {
        claim(groups[row], packed.length(row))
            .put(packed.bytes(), packed.start(row), packed.length(row));
      }
    }
  }

  /** Makes a group so many bytes longer, and returns them to be filled. */
  private ByteBuffer claim(int group, int bytes) {
    int start = lengths[group];
    int end = start + bytes;
    if (end > entries[group].length) {
      RowSizeAndCancellationGuard guard = RowSizeAndCancellationGuard.current();
      if (end > guard.rowBytes()) {
        throw guard.exceededBy("a group of string_agg or array_agg, with its sort keys,");
      }
      int capacity = Math.min(grown(entries[group].length, end), guard.rowBytes());
      totalCapacity += capacity - entries[group].length;
      entries[group] = Arrays.copyOf(entries[group], capacity);
    }
    lengths[group] = end;
    totalLength += bytes;
    longest = Math.max(longest, end);
    return ByteBuffer.wrap(entries[group], start, bytes);
  }

  @Override
  public void reset(int from, int to) {
    for (int group = from; group < to; group++) {
      totalLength -= lengths[group];
      totalCapacity -= entries[group].length;
      lengths[group] = 0;
      entries[group] = EMPTY;
    }
  }

  @Override
  public Vector results(int from, int to) {
    return eachGroup(from, to, this::join);
  }

  @Override
  public Vector states(int from, int to) {
    return eachGroup(from, to, (out, group) -> out.extend(entries[group], 0, lengths[group]));
  }

  private Vector eachGroup(int from, int to, ObjIntConsumer<TextVectorBuilder> write) {
    TextVectorBuilder out = new TextVectorBuilder(to - from);
    for (int group = from; group < to; group++) {
      if (lengths[group] == 0) {
        out.appendNull();
      } else {
        write.accept(out, group);
        out.endRow();
      }
    }
    return out.build();
  }

  /** Each value but the first follows its own delimiter. */
  private void join(TextVectorBuilder out, int group) {
    byte[] bytes = entries[group];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int count = 0;
    for (int at = 0; at < lengths[group]; at += Integer.BYTES + buffer.getInt(at)) {
      count++;
    }
    long[] sorted = new long[count];
    for (int i = 0, at = 0; i < count; i++, at += Integer.BYTES + buffer.getInt(at)) {
      sorted[i] = at;
    }
    sort(bytes, sorted, 0, count, 0);
    for (int i = 0; i < count; i++) {
      var entry = PackedArguments.StringEntry.endingAt(buffer, endOf(bytes, (int) sorted[i]));
      if (i > 0) {
        out.extend(bytes, entry.delimiterStart(), entry.delimiterEnd());
      }
      out.extend(bytes, entry.valueStart(), entry.delimiterStart());
    }
  }

  /**
   * Sorts entries that agree in their first {@code depth} bytes. Each word has an entry's position
   * in its lower half, and gets the entry's next four bytes in its upper half.
   */
  private static void sort(byte[] bytes, long[] words, int from, int to, int depth) {
    if (depth == DEEPEST_DIGIT) {
      List<Long> rest =
          Arrays.stream(words, from, to)
              .boxed()
              .sorted((a, b) -> compare(bytes, a.intValue(), b.intValue()))
              .toList();
      for (int i = from; i < to; i++) {
        words[i] = rest.get(i - from);
      }
      return;
    }
    for (int i = from; i < to; i++) {
      int at = (int) words[i];
      int end = endOf(bytes, at);
      long head = ValueComparators.head(bytes, Math.min(at + Integer.BYTES + depth, end), end);
      words[i] = ((head ^ Long.MIN_VALUE) & (-1L << Integer.SIZE)) | at;
    }
    Arrays.sort(words, from, to);
    for (int start = from, end = from + 1; start < to; start = end++) {
      while (end < to && (words[end] ^ words[start]) >>> Integer.SIZE == 0) {
        end++;
      }
      if (end - start > 1) {
        sort(bytes, words, start, end, depth + Integer.BYTES);
      }
    }
  }

  private static int compare(byte[] bytes, int a, int b) {
    return ValueComparators.compare(
        bytes, a + Integer.BYTES, endOf(bytes, a), bytes, b + Integer.BYTES, endOf(bytes, b));
  }

  private static int endOf(byte[] bytes, int entry) {
    return entry + Integer.BYTES + (int) INTS.get(bytes, entry);
  }

  @Override
  public long bytes() {
    return (long) HEAP_BYTES_PER_GROUP * entries.length + totalCapacity;
  }

  @Override
  int widestResult() {
    return Integer.BYTES + longest;
  }

  @Override
  long weightBound(int groups) {
    return (long) DataType.BYTES.width() * groups + totalLength;
  }

  @Override
  long growthBound(Vector values) {
    return ((TextVector) values).totalLength() + (long) Integer.BYTES * values.size();
  }
}
