package io.stowage.storage.external;

import java.io.IOException;
import java.util.List;

/** Splits input into rows and cells, as a dialect says. */
sealed interface LineTokenizer permits CsvTokenizer, CsvFileTokenizer, CopyTextTokenizer {
  /** {@code names} are those of the cells, as far as they are known. */
  static LineTokenizer of(LineCountingInput bytes, TextFileDialect dialect, List<String> names) {
    return switch (dialect) {
      case TextFileDialect.Csv csv -> new CsvTokenizer(bytes, csv, names);
      case TextFileDialect.Escaped escaped -> new CopyTextTokenizer(bytes, escaped);
    };
  }

  /** Adds the cells of the current row. Returns false if the row is the end-of-data marker. */
  boolean split(UnparsedCells cells) throws IOException;
}
