# A header was passed over as a title

**Scripts.** `csv-header-taken-for-title`

**Found by.** A model that tested external files.

**How it showed.** The first row of a pandas Series became its names, even with `header => true`.

**Cause.** Titles were looked for whatever `header` said, and one word above numbers counted as proof of a header.

**Fix.** With `header`, the first line is the header. Without it, a line is passed over only if the next cannot be a row.

**Cost.** A title directly above a table with only one column of numbers may need `skip`.

**Test.** `CsvTwoReadingsTest.aHeaderIsNotTakenForATitle`.
