# Order lines were refused as having totals

**Scripts.** `csv-order-lines-refused-as-totals`

**Found by.** A model that tested connectors.

**How it showed.** A clean file had 2, 1, 2 and then 5 pallets, with their prices.

**Cause.** The prices added up too, which counted as a second sign.

**Fix.** A column that grows in the same ratio as one of small numbers is no further sign, unless the row is the first or among the last four.

**Test.** `CsvTwoReadingsTest.theMultiplesOfAnAccidentalSumAreNoFurtherSign`.

**Since then.** The search for totals by their sums [has been deleted](../csv-one-reading-or-text.md), and its tests with it. `CsvRowsOfRightShapeTest` tests the present rule.
