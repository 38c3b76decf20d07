# A total after another total was loaded as a row

**Found by.** A model that tested the fixes to files.

**How it showed.** A total for each currency doubled the sum.

**Cause.** [A label that a row above has too](csv-last-row-of-a-category-refused-as-total.md) counted as a value.

**Fix.** It does so only in a row that begins with a digit, as an id or a date does.

**Test.** `CsvWeakEvidenceTest.aValueThatRowsAboveHaveIsNoLabel`

**Cost.** Totals by year are still rows, as subtotals are.
