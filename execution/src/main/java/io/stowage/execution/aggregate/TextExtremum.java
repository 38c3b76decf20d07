package io.stowage.execution.aggregate;

import io.stowage.columns.compare.ValueOrder;
import io.stowage.columns.vector.TextBuilder;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** MIN or MAX of text. UTF-8 sorts by code point when its bytes are compared unsigned. */
final class TextExtremum extends Accumulator {
  private static final int HEAP_BYTES_PER_GROUP = 32;

  private final boolean greatest;
  private byte[] @Nullable [] best = new byte[0][];

  /** The first bytes of each best text, which turn most rows away without a look at it. */
  private long[] heads = new long[0];

  private long totalLength;

  TextExtremum(boolean greatest) {
    this.greatest = greatest;
  }

  @Override
  public void grow(int groups) {
    if (groups > best.length) {
      best = Arrays.copyOf(best, grown(best.length, groups));
      heads = Arrays.copyOf(heads, best.length);
    }
  }

  @Override
  void addRows(Vector values, int[] groups) {
    for (int row = 0; row < values.size(); row++) {
      offerRow((TextVector) values, row, groups[row]);
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    for (int row = from; row < to; row++) {
      offerRow((TextVector) values, row, group);
    }
  }

  @Override
  public void combine(int into, int from) {
    byte[] text = best[from];
    if (text != null) {
      offer(into, text, 0, text.length);
    }
  }

  @Override
  public void reset(int from, int to) {
    for (int group = from; group < to; group++) {
      byte[] text = best[group];
      totalLength -= text == null ? 0 : text.length;
      best[group] = null;
    }
  }

  @Override
  public Vector results(int from, int to) {
    TextBuilder results = new TextBuilder(to - from);
    for (int group = from; group < to; group++) {
      byte[] text = best[group];
      if (text == null) {
        results.appendNull();
      } else {
        results.append(text, 0, text.length);
      }
    }
    return results.build();
  }

  @Override
  public long bytes() {
    return (long) HEAP_BYTES_PER_GROUP * best.length + totalLength;
  }

  @Override
  long weightBound(int groups) {
    return (long) DataType.TEXT.width() * groups + totalLength;
  }

  @Override
  long growthBound(Vector values) {
    return ((TextVector) values).totalLength();
  }

  private void offerRow(TextVector values, int row, int group) {
    if (!values.isNull(row)) {
      offer(group, values.bytes(), values.start(row), values.end(row));
    }
  }

  private void offer(int group, byte[] bytes, int from, int to) {
    long head = ValueOrder.head(bytes, from, to);
    byte[] held = best[group];
    if (held != null) {
      int order =
          head != heads[group]
              ? Long.compareUnsigned(head, heads[group])
              : ValueOrder.compare(bytes, from, to, held, 0, held.length);
      if (greatest ? order <= 0 : order >= 0) {
        return;
      }
      totalLength -= held.length;
    }
    best[group] = Arrays.copyOfRange(bytes, from, to);
    heads[group] = head;
    totalLength += to - from;
  }
}
