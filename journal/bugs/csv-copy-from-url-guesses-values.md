# COPY from a URL guessed as `read_csv` does

**Found by.** A model that tested files and feeds.

**How it showed.** It dropped rows and columns, trimmed text, and read `NA` and 46085 as NULL and a date, where COPY FROM STDIN keeps or refuses them.

**Cause.** It was planned as a query of `read_csv`, with that function's guess for each option that was not given.

**Fix.** The call is marked as a COPY's. `CsvReadOptions.forCopy` gives it PostgreSQL's defaults, and values are respelled only under `decimal` or `date_order`. Three differences stay on purpose. [A quote within a value is refused](copy-inch-marks-merge-rows.md). A header's columns are matched by name. And without HEADER, a first line that names a column is refused, since a program that relied on the guess would load it as a row.

**Test.** `CopyFromUrlTest.aFileIsReadAsItIsFromAClient`

**Cost.** A COPY that relied on a guess needs the option.
