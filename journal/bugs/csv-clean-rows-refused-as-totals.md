# Clean files of small numbers with both signs were refused for subtotals

**Scripts.** `csv-clean-rows-refused-as-totals`

**Found by.** A model that tested external files.

**How it showed.** 9 of 20 files with two columns from -5 to 5 were refused, and so were ledgers with a carrier called Total Quality Logistics. Release 0.6.0 loaded them.

**Cause.** A running sum of such numbers wanders among them, and meets one again and again. Only one of [the signs of a total](../csv-readings.md#totals) allowed for that.

**Fix.** Within a file, a sum of under three digits that is no larger than earlier values of a column with both signs shows nothing, unless its row has a word for a total or a first gap.
At the end of a file that holds if other rows have the same texts. The word does not count in a longer text that two neighbouring rows share, or that recurs in rows with an id or a date.

**Cost.** A real subtotal of that kind, under an unknown label, [is read as a row](csv-small-total-read-as-row.md). A chance sum in a file's first or last rows can still have it refused.

**Test.** `CsvTwoReadingsTest.aSumThatWandersAmongSmallNumbersIsNoSubtotal`.

**Since then.** The search for totals by their sums [has been deleted](../csv-one-reading-or-text.md), and most of its tests with it. `CsvRowsOfRightShapeTest` tests the present rule.
