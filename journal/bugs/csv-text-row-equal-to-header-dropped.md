# A row of text that equalled its header was dropped

**Scripts.** `csv-text-row-equal-to-header-dropped`

**Found by.** A model that tested the fixes to CSV.

**How it showed.** COPY wrote three rows to a single file, one of them `name,city`, and `read_csv` gave two.

**Cause.** The file had the same bytes as two that were joined, whose headers are passed over.

**Fix.** COPY quotes one more value in such a row than in the header, as in `"name",city`, which every reader of CSV takes for the same texts. `read_csv` keeps a line that is quoted so.
A header that another program has quoted throughout is still passed over.

**What stays.** If another program wrote the row exactly as the header, nothing tells the file from joined ones, and it is read as those.
To refuse it would stop every load of joined files without numbers, which the manual promises, and no option drops only the repeated headers.

**Cost.** That one line differs from PostgreSQL's by its quotes.

**Test.** `FileNamesAndValuesTest.aRowThatEqualsTheHeaderReadsBack`.
