package io.stowage.storage.external;

import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.io.IOException;
import java.io.InputStream;

/** Counts off the rows that {@code skip_after_header} leaves out. They may have any width. */
final class CsvSkippedRows {
  private CsvSkippedRows() {}

  /** The layout whose rows start so many later. The text starts with the present first one. */
  static CsvLayout after(int count, CsvLayout layout, InputStream text, String url)
      throws IOException {
    LineCountingInput bytes = new LineCountingInput(text);
    CsvFileTokenizer tokenizer = new CsvFileTokenizer(bytes, layout.syntax(), layout.width() != 1);
    UnparsedCells cells = new UnparsedCells();
    try {
      for (int left = count; left > 0 && bytes.startRow() && tokenizer.split(cells); ) {
        RowSizeAndCancellationGuard.checkCancelled();
        left -= layout.passesOver(cells, tokenizer.rowHasQuotes()) ? 0 : 1;
        cells.dropOpenRow();
      }
    } catch (StowageException e) {
      throw CsvErrors.at(url, layout.rowsLine() - 1 + bytes.rowLine(), e);
    }
    return layout.withRowsAfter(bytes.offset(), bytes.line() - 1);
  }
}
