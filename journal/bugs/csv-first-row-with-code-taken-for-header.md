# A first row with a code was taken for a possible header

**Scripts.** `csv-first-row-with-code-taken-for-header`

**Found by.** A model that tested the fixes of the CSV reader.

**How it showed.** `Ann,B12` above rows with numbers was refused, even with `types => 'house TEXT'`.

**Cause.** The search for the header knew nothing of `columns` and `types`, and looked for other words in only 12 rows.

**Fix.** The declared names travel with the options, and rule out a later header that has fewer of them than the first line. A word anywhere in the column's first 100 rows does so too. Without either, the file still has the shape of a title above a header, and is refused with the option that settles it.

**Test.** `CsvTwoReadingsTest.aFirstRowWithACodeIsNoHeader`.
