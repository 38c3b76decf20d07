package io.stowage.coordinator.copy;

import io.stowage.sql.statement.CopyOptions;
import java.util.List;

/** Finds where a COPY's input can be cut between records, without parsing them. */
sealed interface Cutter permits RecordCutter, BlockCutter {
  int MOST_RECORD_BYTES = 16 << 20;

  /** Whole records, at {@code offset} of the input. */
  record Stretch(long offset, int length, long firstLine) {}

  /** Stretches end at the first chance after so many bytes. */
  static Cutter of(CopyOptions options, int stretchBytes) {
    return options.format() == CopyOptions.Format.BLOCKS
        ? new BlockCutter(stretchBytes)
        : new RecordCutter(options, stretchBytes);
  }

  /** Reads the next bytes of the input. */
  void scan(byte[] bytes);

  /** All the records. If the last is unfinished, whoever parses it says so. */
  List<Stretch> finish();
}
