# A last row such as `Total 2026` doubled every sum

**Scripts.** `csv-labelled-last-total-doubles-sum`

**Found by.** A model that tested external files.

**How it showed.** `sum(kg)` of a pivot table was 140 for 70.

**Cause.** There were two tests for totals. The one for last rows compared sums only if the row had an empty cell.

**Fix.** `CsvTotalsCheck` keeps running sums, and `CsvTotalsRow` judges every row by one rule. [The design](../csv-readings.md) has the reasons.

**Cost.** Every number of a file is added up, unless it has `skip_footer => 0` or `header => false`, or COPY wrote it. A large file with a row that may be its total is
read again, by one core.

**Test.** `CsvRandomConventionsTest`, and `CsvTwoReadingsTest.aRowWithTheSumsOfOthersIsATotalInAnyLanguage`.

**Since then.** The search for totals by their sums [has been deleted](../csv-one-reading-or-text.md), and its tests with it. `CsvRowsOfRightShapeTest` tests the present rule.
