# A title as wide as the table became its header

**Scripts.** `csv-title-taken-for-header`

**Found by.** A model that tested external files.

**How it showed.** `Exported by,Ann` named the columns, and 9 was greater than 120.

**Cause.** The first line that was wide enough won.

**Fix.** A file is refused if a later line may be the header too: it follows a blank line, or has the only word of a column of numbers.

**Cost.** A clean file whose first row has a column's only word needs `skip => 0` or `header => true`.

**Test.** `CsvTwoReadingsTest.norATitleForTheHeader`.
