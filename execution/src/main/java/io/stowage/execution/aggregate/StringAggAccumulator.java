package io.stowage.execution.aggregate;

import io.stowage.columns.function.PackedArguments;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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

  private byte[][] entries = {};
  private int[] lengths = {};
  private long totalLength;
  private long totalCapacity;
  private int longest;

  private record Extent(int from, int to) {}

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
  void merge(Vector states, int[] groups) {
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
        throw guard.exceededBy("a group of string_agg, with its sort keys,");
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
  Vector states(int from, int to) {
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
    List<Extent> sorted = new ArrayList<>();
    for (int at = 0; at < lengths[group]; at = sorted.getLast().to()) {
      sorted.add(new Extent(at + Integer.BYTES, at + Integer.BYTES + buffer.getInt(at)));
    }
    sorted.sort((a, b) -> Arrays.compareUnsigned(bytes, a.from(), a.to(), bytes, b.from(), b.to()));
    for (int i = 0; i < sorted.size(); i++) {
      var entry = PackedArguments.StringEntry.endingAt(buffer, sorted.get(i).to());
      if (i > 0) {
        out.extend(bytes, entry.delimiterStart(), entry.delimiterEnd());
      }
      out.extend(bytes, entry.valueStart(), entry.delimiterStart());
    }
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
