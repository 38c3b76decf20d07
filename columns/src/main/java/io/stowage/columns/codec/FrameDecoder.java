package io.stowage.columns.codec;

import java.util.Arrays;

/** Reads what a {@link FrameEncoder} wrote. */
final class FrameDecoder {
  /**
   * Runs of this mean length are filled in one by one. Shorter ones are summed from their steps.
   */
  private static final int SHORTEST_FILLED_RUN = 48;

  private FrameDecoder() {}

  static void read(int[] codes, int count, PageInput in) {
    switch (CodeTransform.read(in)) {
      case NONE -> readFrame(codes, count, in);
      case DIFFERENCES -> {
        int start = (int) in.readNumber();
        readFrame(codes, count, in);
        accumulate(codes, count, start);
      }
      case RUNS -> readRuns(codes, count, in);
    }
  }

  private static void readFrame(int[] values, int count, PageInput in) {
    int header = in.readByte(Integer.SIZE + FrameEncoder.HAS_EXCEPTIONS);
    int width = PageInput.within(header & ~FrameEncoder.HAS_EXCEPTIONS, 0, Integer.SIZE);
    LanePacker.unpack(values, count, (int) in.readNumber(), width, in);
    if (header != width) {
      MarkedRows exceptions = MarkedRows.read(count, false, in);
      int[] highs = in.scratch().ints(exceptions.count());
      int highWidth = in.readByte(Integer.SIZE);
      LanePacker.unpack(highs, exceptions.count(), (int) in.readNumber(), highWidth, in);
      addHighBits(values, exceptions.rows(), highs, exceptions.count(), width);
    }
  }

  private static void addHighBits(int[] values, int[] rows, int[] highs, int count, int width) {
    for (int i = 0; i < count; i++) {
      values[rows[i]] += highs[i] << width;
    }
  }

  private static void readRuns(int[] codes, int count, PageInput in) {
    MarkedRows marked = MarkedRows.readStarts(count, in);
    int runs = marked.count();
    int[] starts = marked.rows();
    int[] heads = in.scratch().ints(runs);
    readFrame(heads, runs, in);
    if (runs <= count / SHORTEST_FILLED_RUN) {
      for (int run = 0; run < runs; run++) {
        Arrays.fill(codes, starts[run], run + 1 < runs ? starts[run + 1] : count, heads[run]);
      }
      return;
    }
    Arrays.fill(codes, 0, count, 0);
    for (int run = 0, previous = 0; run < runs; run++) {
      int head = heads[run];
      codes[starts[run]] = head - previous;
      previous = head;
    }
    accumulate(codes, count, 0);
  }

  /** Takes two steps at a time, which halves the additions that must wait for each other. */
  private static void accumulate(int[] values, int count, int start) {
    int sum = start;
    for (int i = 0; i < count - 1; i += 2) {
      int second = values[i + 1];
      sum += values[i] + second;
      values[i] = sum - second;
      values[i + 1] = sum;
    }
    if (count % 2 == 1) {
      values[count - 1] += sum;
    }
  }
}
