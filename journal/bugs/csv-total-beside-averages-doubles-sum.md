# A total beside averages, or of terms that cancel, was read as a row

**Scripts.** `csv-total-beside-averages-doubles-sum`

**Found by.** A model that tested the fixes of the CSV reader.

**How it showed.** `,707,3.5,8` doubled a sum, and so did the balance of a ledger, and a total above a row of averages in a split file.

**Cause.** A row with more other values than sums was never a total. A part of a file wanted every number to reach its column's sum. Rounding was allowed for relative to the total, and not to its terms.

**Fix.** Averages do not speak against a total, and other values do not cancel a sum of three significant digits. One number that reaches its sum has a split file read whole, and so does a last row with a first gap below numbers of both signs. The tolerance grows with the terms.

**Cost.** More large files are read again by one core.

**Limit.** A split file whose small balance has an unknown label and no gap is still read with that row.

**Test.** `CsvTwoReadingsTest.soIsASumBesideOtherFigures`, `soIsTheBalanceOfTermsThatNearlyCancel` and `aPartOfAFileThatMayHoldItsTotalsHasItReadWhole`.

**Since then.** The search for totals by their sums [has been deleted](../csv-one-reading-or-text.md), and its tests with it. `CsvRowsOfRightShapeTest` tests the present rule.
