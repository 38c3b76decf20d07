package io.stowage.columns.codec;

import java.util.List;

/** What is stored in the place of a sequence of codes. Pages hold positions in this list. */
enum CodeTransform {
  /** The codes themselves. */
  NONE,

  /** Each code's difference from the one before, as suits sorted keys and time series. */
  DIFFERENCES,

  /** Only the codes that differ from the one before, as suits the "one" side of a join. */
  RUNS;

  private static final List<CodeTransform> STORED = List.of(NONE, DIFFERENCES, RUNS);

  void write(PageOutput out) {
    out.writeByte(STORED.indexOf(this));
  }

  static CodeTransform read(PageInput in) {
    return STORED.get(in.readByte(STORED.size() - 1));
  }
}
