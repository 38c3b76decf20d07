package io.stowage.execution.aggregate;

import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** MIN or MAX of text. UTF-8 sorts by code point when its bytes are compared unsigned. */
final class TextMinMaxAccumulator extends AggregateAccumulator {
  private static final int HEAP_BYTES_PER_GROUP = 56;

  private final boolean greatest;
  private @Nullable SharedText[] best = new SharedText[0];

  /**
   * The first eight bytes of each group's best text. Most rows are rejected by comparing these
   * alone.
   */
  private long[] heads = new long[0];

  /** The length of all texts that some group holds, each counted once. */
  private long totalLength;

  private int longest;

  /**
   * A reference-counted text. Combined groups share one copy, which matters for the many
   * overlapping frames of a window.
   */
  private static final class SharedText {
    final byte[] bytes;
    int holders;

    SharedText(byte[] bytes) {
      this.bytes = bytes;
    }
  }

  TextMinMaxAccumulator(boolean greatest) {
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
    SharedText text = best[from];
    if (text != null && beats(into, heads[from], text.bytes, 0, text.bytes.length)) {
      hold(into, text, heads[from]);
    }
  }

  @Override
  public void reset(int from, int to) {
    for (int group = from; group < to; group++) {
      drop(group);
    }
  }

  @Override
  public Vector results(int from, int to) {
    TextVectorBuilder results = new TextVectorBuilder(to - from);
    for (int group = from; group < to; group++) {
      SharedText text = best[group];
      if (text == null) {
        results.appendNull();
      } else {
        results.append(text.bytes, 0, text.bytes.length);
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
    long head = ValueComparators.head(bytes, from, to);
    if (beats(group, head, bytes, from, to)) {
      hold(group, new SharedText(Arrays.copyOfRange(bytes, from, to)), head);
    }
  }

  private boolean beats(int group, long head, byte[] bytes, int from, int to) {
    SharedText held = best[group];
    if (held == null) {
      return true;
    }
    int order =
        head != heads[group]
            ? Long.compareUnsigned(head, heads[group])
            : ValueComparators.compare(bytes, from, to, held.bytes, 0, held.bytes.length);
    return greatest ? order > 0 : order < 0;
  }

  private void hold(int group, SharedText text, long head) {
    drop(group);
    best[group] = text;
    heads[group] = head;
    totalLength += text.holders++ == 0 ? text.bytes.length : 0;
    longest = Math.max(longest, text.bytes.length);
  }

  private void drop(int group) {
    SharedText text = best[group];
    best[group] = null;
    totalLength -= text != null && --text.holders == 0 ? text.bytes.length : 0;
  }

  @Override
  int widestResult() {
    return Integer.BYTES + longest;
  }
}
