package io.stowage.storage.foreign;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits input into rows and cells, as a dialect says. */
sealed interface LineSplitter permits CsvSplitter, EscapedSplitter {
  /** {@code names} are those of the cells, as far as they are known. */
  static LineSplitter of(InputStream input, Dialect dialect, List<String> names) {
    return switch (dialect) {
      case Dialect.Csv csv -> new CsvSplitter(input, csv, names);
      case Dialect.Escaped escaped -> new EscapedSplitter(input, escaped);
    };
  }

  /** The next row, or null at the end of the data. */
  @Nullable Line next() throws IOException;

  /** Where the row that was last begun starts. */
  long lineNumber();
}
