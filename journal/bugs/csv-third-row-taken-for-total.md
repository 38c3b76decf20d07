# The third of some numbered rows was taken for a total

**Scripts.** `csv-third-row-taken-for-total`

**Found by.** A model that tested the fixes of the CSV reader.

**How it showed.** A clean file with the ids 1, 2, 3 and the quantities 1, 1, 2 was refused.

**Cause.** The id 3 counted as a second sum, and so as a sign of a total.

**Fix.** Without a word such as `Total`, a column that counts to three is no second sum. In the first column it speaks against a total, as any other id does.

**Test.** `CsvTwoReadingsTest.theNumberOfTheThirdRowIsNoSum`.

**Since then.** The search for totals by their sums [has been deleted](../csv-one-reading-or-text.md), and its tests with it. `CsvRowsOfRightShapeTest` tests the present rule.
