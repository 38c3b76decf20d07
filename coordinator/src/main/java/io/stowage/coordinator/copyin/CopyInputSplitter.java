package io.stowage.coordinator.copyin;

import io.stowage.sql.statement.CopyOptions;
import java.util.List;

/** Finds where the input of a COPY can be split between records, without parsing the records. */
sealed interface CopyInputSplitter permits TextCopyInputSplitter, BinaryCopyInputSplitter {

  /** A range of the input that holds only whole records. */
  record InputRange(long offset, int length, long firstLine) {}

  /**
   * A splitter for the format. Each range ends at the first record boundary after the given size,
   * or before a long record of text.
   */
  static CopyInputSplitter of(CopyOptions options, int rangeBytes) {
    return options.format() == CopyOptions.Format.BLOCKS
            || options.format() == CopyOptions.Format.BINARY
        ? new BinaryCopyInputSplitter(rangeBytes)
        : new TextCopyInputSplitter(options, rangeBytes);
  }

  /** Reads the next bytes of the input. */
  void scan(byte[] bytes);

  /** Ranges that cover all records. If the last record is incomplete, its parser reports that. */
  List<InputRange> finish();
}
