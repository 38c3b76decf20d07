# A row of only NULLs was dropped from a CSV file that COPY had written

**Found by.** A model that tested the feeds.

**How it showed.** Of 200,000 rows in a single file with a header, COPY, `read_csv` and `import` each read 199,999.

**Cause.** A spreadsheet writes an empty row with the same bytes, and every file with a header was taken for a spreadsheet's.

**Fix.** Such a line is a row in every file that COPY may have written. It is passed over only where the file shows that it is not ours ([the reasons](../csv-one-reading-or-text.md#rows-of-only-nulls-in-our-own-files)). A total is still found above such rows.

**Cost.** A spreadsheet's file with line ends of LF and no other sign gets rows of NULLs, with a notice, unless it is read with `empty_rows => false`.

**Test.** `CsvRowsOfRightShapeTest`. `CsvRowOfNullsTest` reads back what COPY has written, in all three ways.
