package io.stowage.storage.foreign;

import java.io.IOException;
import java.util.List;

/** Splits input into rows and cells, as a dialect says. */
sealed interface LineSplitter permits CsvSplitter, EscapedSplitter {
  /** {@code names} are those of the cells, as far as they are known. */
  static LineSplitter of(RowBytes bytes, Dialect dialect, List<String> names) {
    return switch (dialect) {
      case Dialect.Csv csv -> new CsvSplitter(bytes, csv, names);
      case Dialect.Escaped escaped -> new EscapedSplitter(bytes, escaped);
    };
  }

  /** Adds the cells of the current row. Returns false if the row is the end-of-data marker. */
  boolean split(Cells cells) throws IOException;
}
