# `skip_after_header` and `header => true` dropped a row of data

**Scripts.** `csv-rows-below-header-miscounted`

**Found by.** A model that tested the fixes of external files.

**How it showed.** An empty row was not counted, so the next row went in its place. No more than 99 rows were skipped.

**Cause.** Both options were applied to the sample that the layout is found from. That has 100 rows at most, and none without text.

**Fix.** `CsvSkippedRows` counts in the file itself, by the reader's own rule for empty lines. A line of only delimiters needs `empty_rows` there too.
A first line of empty cells is the header, unless it has no quotes and the next line cannot be a row. If that may be either, `empty_rows` decides.

**Cost.** With `skip_after_header`, the reader of each part of a file reads the skipped rows.

**Test.** `CsvRowCountingTest`.
